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

// Introduction asks a relay to open its NAT toward a sender.
type Introduction struct {
	Sender netip.AddrPort
	Token  wire.AttachToken
	// Attestation, unless empty, is a directory's signature of Sender, and asks for a traversal.
	Attestation []byte
	// ProbesNearPorts limits that traversal to the ports around Sender's.
	ProbesNearPorts bool
}

// The optional fields of an Introduction.
const (
	introductionAttestation wire.OptionTag = 1
	introductionNearPorts   wire.OptionTag = 2
)

func (i Introduction) encode() []byte {
	encoded := wire.AppendBytesOption(wire.AppendUint(wire.AppendAddress(nil, i.Sender), uint64(i.Token), 8), introductionAttestation, i.Attestation)
	if i.ProbesNearPorts {
		return wire.AppendUintOption(encoded, introductionNearPorts, 1)
	}
	return encoded
}

func parseIntroduction(plaintext []byte) (Introduction, error) {
	reader := wire.NewReader(plaintext)
	i := Introduction{Sender: reader.ReadAddress(), Token: wire.AttachToken(reader.ReadUint(8))}
	for tag, value := reader.ReadOption(); tag != 0; tag, value = reader.ReadOption() {
		switch tag {
		case introductionAttestation:
			i.Attestation = value.ReadRest()
		case introductionNearPorts:
			i.ProbesNearPorts = true
		default:
		}
	}
	return i, reader.Err()
}

// Seal encrypts introduction so that only relay can read it.
func (k IntroductionKey) Seal(relay wire.PublicKey, introduction Introduction, random io.Reader) ([]byte, error) {
	aead, err := k.deriveCipher(relay[:])
	var nonce [chacha20poly1305.NonceSize]byte
	if err == nil {
		_, err = io.ReadFull(random, nonce[:])
	}
	if err != nil {
		return nil, fmt.Errorf("seal introduction: %w", err)
	}
	return aead.Seal(append(k.private.PublicKey().Bytes(), nonce[:]...), nonce[:], introduction.encode(), nil), nil
}

// Open reverses Seal.
func (k IntroductionKey) Open(sealed []byte) (Introduction, error) {
	reader := wire.NewReader(sealed)
	peer, nonce := reader.ReadBytes(len(wire.PublicKey{})), reader.ReadBytes(chacha20poly1305.NonceSize)
	if reader.Err() != nil {
		return Introduction{}, reader.Err()
	}
	var plaintext []byte
	aead, err := k.deriveCipher(peer)
	if err == nil {
		plaintext, err = aead.Open(nil, nonce, reader.ReadBytes(reader.Len()), nil)
	}
	if err != nil {
		return Introduction{}, fmt.Errorf("open introduction: %w", err)
	}
	return parseIntroduction(plaintext)
}
