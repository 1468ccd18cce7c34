package identity

import (
	"crypto/ed25519"

	"lirra.example/lirra/internal/wire"
)

// EncodeRecord signs change in the first epoch.
func EncodeRecord(change Change, key ed25519.PrivateKey) []byte {
	return change.encodeRecord(key, 0, 1)
}

// EncodeRawRecord signs arbitrary sections in the first epoch.
func EncodeRawRecord(key ed25519.PrivateKey, revocations, details, admissions []byte) []byte {
	return signSections(key, 0, 1, revocations, details, admissions)
}

// EncodeString frames arbitrary content with a valid checksum.
func EncodeString(prefix string, version int, content []byte) string {
	return stringKind{prefix: prefix}.encodeString(version, content)
}

// DecodeString reverses EncodeString.
func DecodeString(prefix, text string) (wire.Reader, error) {
	_, reader, err := stringKind{prefix: prefix, latestVersion: 2}.decodeString(text)
	return reader, err
}
