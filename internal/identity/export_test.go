package identity

import "lirra.example/lirra/internal/wire"

// EncodeString frames arbitrary content with a valid checksum.
func EncodeString(prefix string, version int, content []byte) string {
	return stringKind{prefix: prefix}.encodeString(version, content)
}

// DecodeString reverses EncodeString.
func DecodeString(prefix, text string) (wire.Reader, error) {
	_, reader, err := stringKind{prefix: prefix, latestVersion: 2}.decodeString(text)
	return reader, err
}
