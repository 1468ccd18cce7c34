package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"lirra.example/lirra/internal/wire"
)

// Timestamp is a time in Unix milliseconds. As an expiry, zero means never.
type Timestamp int64

const (
	timestampSize           = 6
	maxTimestamp  Timestamp = 1<<(8*timestampSize) - 1
)

// NewTimestamp converts value, of which the zero time becomes zero.
func NewTimestamp(value time.Time) Timestamp {
	return min(max(Timestamp(value.UnixMilli()), 0), maxTimestamp)
}

// GetSuccessor returns the next timestamp, or t if its encoding holds no later one.
func (t Timestamp) GetSuccessor() Timestamp { return min(t+1, maxTimestamp) }

// Time reverses NewTimestamp.
func (t Timestamp) Time() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(t)).UTC()
}

// IssuerID is a hash of the key that signs a certificate. Zero marks a certificate
// of format 1, which the first root key has signed and which has no times.
type IssuerID uint64

// GetIssuerID returns the ID of key.
func GetIssuerID(key ed25519.PublicKey) IssuerID {
	digest := sha256.Sum256(key)
	return IssuerID(binary.BigEndian.Uint64(digest[:]) | 1)
}

// DeriveUserID scopes subject by the issuer, so that no issuer can certify another's user.
func (i IssuerID) DeriveUserID(subject uint64) wire.UserID {
	if i == 0 {
		return wire.UserID(subject)
	}
	var input [16]byte
	digest := sha256.Sum256(wire.AppendUint(wire.AppendUint(input[:0], uint64(i), 8), subject, 8))
	return wire.UserID(binary.BigEndian.Uint64(digest[:]))
}

// Certificate is an issuer's signature over a user and that user's public key.
type Certificate struct {
	Issuer IssuerID
	// Subject is the issuer's number for the user, from which User is derived.
	Subject               uint64
	User                  wire.UserID
	IssueTime, ExpiryTime Timestamp
	Signature             [ed25519.SignatureSize]byte
}

// Credential is a user's private identity.
type Credential struct {
	Key         KeyPair
	Certificate Certificate
}

func (c *Certificate) appendFields(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(c.Issuer), 8), c.Subject, 8)
	if c.Issuer == 0 {
		return buffer
	}
	return wire.AppendUint(wire.AppendUint(buffer, uint64(c.IssueTime), timestampSize), uint64(c.ExpiryTime), timestampSize)
}

// Append encodes c after buffer.
func (c *Certificate) Append(buffer []byte) []byte {
	return append(c.appendFields(buffer), c.Signature[:]...)
}

// ReadCertificate reverses Certificate.Append. The result is not verified.
func ReadCertificate(reader *wire.Reader) Certificate {
	return readCertificateOf(IssuerID(reader.ReadUint(8)), reader)
}

func readCertificateOf(issuer IssuerID, reader *wire.Reader) Certificate {
	c := Certificate{Issuer: issuer, Subject: reader.ReadUint(8)}
	if c.User = issuer.DeriveUserID(c.Subject); issuer != 0 {
		c.IssueTime, c.ExpiryTime = Timestamp(reader.ReadUint(timestampSize)), Timestamp(reader.ReadUint(timestampSize))
	}
	reader.ReadInto(c.Signature[:])
	return c
}

func (c *Certificate) buildStatement(key wire.PublicKey) []byte {
	if c.Issuer == 0 {
		return append(wire.AppendUint([]byte("lirra user certificate 1"), c.Subject, 8), key[:]...)
	}
	return append(c.appendFields([]byte("lirra user certificate 2")), key[:]...)
}

// Sign generates a user's key and certifies it with signer, which must be the key of c.Issuer. It sets User and Signature.
func (c Certificate) Sign(signer ed25519.PrivateKey, random io.Reader) (Credential, error) {
	key, err := GenerateKeyPair(random)
	if err != nil {
		return Credential{}, err
	}
	c.User, c.Signature = c.Issuer.DeriveUserID(c.Subject), [ed25519.SignatureSize]byte(ed25519.Sign(signer, c.buildStatement(key.Public)))
	return Credential{key, c}, nil
}

// IssueCredential returns a credential of format 1, in which the first root key chooses the user ID.
func IssueCredential(root ed25519.PrivateKey, user wire.UserID, random io.Reader) (Credential, error) {
	return Certificate{Subject: uint64(user)}.Sign(root, random)
}

// The reasons for which a manifest refuses a certificate.
var (
	ErrInvalidCertificate = errors.New("the invitation is not of this network, or its issuer was removed")
	ErrExpiredCertificate = errors.New("the invitation has expired")
	ErrRevokedCertificate = errors.New("the invitation is revoked")
)

// findIssuerKey returns nil unless id is that of the root key or of a listed issuer.
func (m *Manifest) findIssuerKey(id IssuerID) ed25519.PublicKey {
	if id == 0 {
		id = GetIssuerID(m.getFirstRootKey())
	}
	if id == GetIssuerID(m.RootKey) {
		return m.RootKey
	}
	for _, issuer := range m.Issuers {
		if id == GetIssuerID(issuer.Key) {
			return issuer.Key
		}
	}
	return nil
}

// VerifyCertificate is CheckCertificate, and also verifies that the issuer has signed certificate for key.
func (m *Manifest) VerifyCertificate(certificate *Certificate, key wire.PublicKey, now time.Time) error {
	if !verifySignature(m.findIssuerKey(certificate.Issuer), certificate.buildStatement(key), certificate.Signature[:]) {
		return ErrInvalidCertificate
	}
	return m.CheckCertificate(certificate, now)
}

// CheckCertificate fails if a certificate that was verified earlier is no longer valid at now.
func (m *Manifest) CheckCertificate(certificate *Certificate, now time.Time) error {
	return m.CheckInvitation(certificate, nil, now)
}

// CheckInvitation is CheckCertificate for a certificate of which digest, unless it is nil, replaces the signature.
func (m *Manifest) CheckInvitation(certificate *Certificate, digest *InvitationDigest, now time.Time) error {
	_, isRevoked := slices.BinarySearch(m.RevokedUsers, certificate.User)
	switch {
	case m.findIssuerKey(certificate.Issuer) == nil:
		return ErrInvalidCertificate
	case isRevoked || certificate.IssueTime < m.Policy.Revocations.Find(certificate.User).IssuedBefore:
		return ErrRevokedCertificate
	case certificate.ExpiryTime != 0 && NewTimestamp(now) >= certificate.ExpiryTime:
		return ErrExpiredCertificate
	case !m.isAdmitted(certificate, digest):
		return ErrInvalidCertificate
	default:
		return nil
	}
}
