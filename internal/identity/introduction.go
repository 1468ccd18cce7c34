package identity

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"io"
	"net/netip"

	"golang.org/x/crypto/chacha20poly1305"

	"lirra.example/lirra/internal/wire"
)

// IntroductionKey seals and opens introductions with one scalar multiplication each.
// A relay uses its identity key, and a sender a random key for the life of its process.
type IntroductionKey struct{ private *ecdh.PrivateKey }

// NewIntroductionKey returns the key for an X25519 private key.
func NewIntroductionKey(private [32]byte) IntroductionKey {
	key, _ := ecdh.X25519().NewPrivateKey(private[:]) // Every 32-byte value is valid.
	return IntroductionKey{key}
}

func (k IntroductionKey) deriveCipher(peer []byte) (cipher.AEAD, error) {
	public, err := ecdh.X25519().NewPublicKey(peer)
	if err != nil {
		return nil, err
	}
	secret, err := k.private.ECDH(public)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, "lirra introduction 1", chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	return chacha20poly1305.New(key)
}

// Seal encrypts a sender's address and token so that only relay can read them.
func (k IntroductionKey) Seal(relay wire.PublicKey, sender netip.AddrPort, token wire.AttachToken, random io.Reader) ([]byte, error) {
	aead, err := k.deriveCipher(relay[:])
	var nonce [chacha20poly1305.NonceSize]byte
	if err == nil {
		_, err = io.ReadFull(random, nonce[:])
	}
	if err != nil {
		return nil, fmt.Errorf("seal introduction: %w", err)
	}
	plaintext := wire.AppendUint(wire.AppendAddress(nil, sender), uint64(token), 8)
	return aead.Seal(append(k.private.PublicKey().Bytes(), nonce[:]...), nonce[:], plaintext, nil), nil
}

// Open reverses Seal.
func (k IntroductionKey) Open(sealed []byte) (netip.AddrPort, wire.AttachToken, error) {
	reader := wire.NewReader(sealed)
	peer, nonce := reader.ReadBytes(len(wire.PublicKey{})), reader.ReadBytes(chacha20poly1305.NonceSize)
	if reader.Err() != nil {
		return netip.AddrPort{}, 0, reader.Err()
	}
	var plaintext []byte
	aead, err := k.deriveCipher(peer)
	if err == nil {
		plaintext, err = aead.Open(nil, nonce, reader.ReadBytes(reader.Len()), nil)
	}
	if err != nil {
		return netip.AddrPort{}, 0, fmt.Errorf("open introduction: %w", err)
	}
	reader = wire.NewReader(plaintext)
	return reader.ReadAddress(), wire.AttachToken(reader.ReadUint(8)), reader.Err()
}
