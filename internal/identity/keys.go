// Package identity holds keys, credentials and the signed manifest.
package identity

import (
	"crypto/ed25519"
	"fmt"
	"io"

	"golang.org/x/crypto/curve25519"

	"lirra.example/lirra/internal/wire"
)

// KeyPair is an X25519 key pair.
type KeyPair struct {
	Private [32]byte
	Public  wire.PublicKey
}

// GenerateKeyPair draws a key pair from random.
func GenerateKeyPair(random io.Reader) (KeyPair, error) {
	var private [32]byte
	if _, err := io.ReadFull(random, private[:]); err != nil {
		return KeyPair{}, fmt.Errorf("generate exchange key: %w", err)
	}
	return deriveKeyPair(private), nil
}

func deriveKeyPair(private [32]byte) KeyPair {
	pair := KeyPair{Private: private}
	curve25519.ScalarBaseMult((*[32]byte)(&pair.Public), &pair.Private)
	return pair
}

// NodeKey is the private identity of a gateway or directory.
type NodeKey struct {
	Exchange KeyPair
	Signing  ed25519.PrivateKey
	// Predecessor is set only in a next-root.key from a rotation. It is the root key that has committed to this one.
	Predecessor ed25519.PrivateKey
}

// GenerateNodeKey draws a node key from random.
func GenerateNodeKey(random io.Reader) (NodeKey, error) {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return NodeKey{}, fmt.Errorf("generate signing key: %w", err)
	}
	exchange, err := GenerateKeyPair(random)
	return NodeKey{Exchange: exchange, Signing: ed25519.NewKeyFromSeed(seed)}, err
}

// GetPublicKey returns the public part of key.
func GetPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// verifySignature is ed25519.Verify without its panic for a key of the wrong size.
func verifySignature(key ed25519.PublicKey, statement, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, statement, signature)
}
