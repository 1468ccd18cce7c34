package identity

import (
	"crypto/ed25519"
	"io"

	"lirra.example/lirra/internal/wire"
)

// Certificate is the root key's signature over a user ID and that user's public key.
type Certificate struct {
	User      wire.UserID
	Signature [ed25519.SignatureSize]byte
}

// Credential is a user's private identity.
type Credential struct {
	Key         KeyPair
	Certificate Certificate
}

func buildCertificateStatement(user wire.UserID, key wire.PublicKey) []byte {
	return append(wire.AppendUint([]byte("lirra user certificate 1"), uint64(user), 8), key[:]...)
}

// IssueCredential generates a key for user and certifies it with root.
func IssueCredential(root ed25519.PrivateKey, user wire.UserID, random io.Reader) (Credential, error) {
	key, err := GenerateKeyPair(random)
	if err != nil {
		return Credential{}, err
	}
	signature := ed25519.Sign(root, buildCertificateStatement(user, key.Public))
	return Credential{Key: key, Certificate: Certificate{User: user, Signature: [ed25519.SignatureSize]byte(signature)}}, nil
}

// Verify reports whether root issued the certificate for key.
func (c Certificate) Verify(root ed25519.PublicKey, key wire.PublicKey) bool {
	return ed25519.Verify(root, buildCertificateStatement(c.User, key), c.Signature[:])
}
