package identity

import (
	"crypto/ed25519"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"

	"lirra.example/lirra/internal/wire"
)

const (
	networkPrefix    = "lirra-network-1-"
	invitationPrefix = "lirra-invitation-1-"
	nodePrefix       = "lirra-node-1-"
	// maxBootstrapCount keeps the strings short. The manifest lists the other directories.
	maxBootstrapCount = 3
)

var stringEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// encodeString returns prefix and the base32 of a length, content and a checksum.
func encodeString(prefix string, content []byte) string {
	framed := append(binary.BigEndian.AppendUint16(nil, uint16(len(content))), content...)
	return prefix + strings.ToLower(stringEncoding.EncodeToString(binary.BigEndian.AppendUint32(framed, crc32.ChecksumIEEE(content))))
}

// decodeString reverses encodeString. It ignores case, white space and surrounding quotes.
// Its errors never repeat text, which may be secret.
func decodeString(name, prefix, text string) (wire.Reader, error) {
	text = strings.ToLower(strings.Trim(strings.Join(strings.Fields(text), ""), "\ufeff\"'`"))
	encoded, hasPrefix := strings.CutPrefix(text, prefix)
	if !hasPrefix {
		return wire.Reader{}, fmt.Errorf("the %s must start with %q", name, prefix)
	}
	// A decoding error leaves the bytes before it, whose length field tells truncation from a wrong character.
	framed, err := stringEncoding.DecodeString(strings.ToUpper(encoded))
	reader := wire.NewReader(framed)
	size := int(reader.ReadUint(2))
	if expected := len(prefix) + stringEncoding.EncodedLen(2+size+4); len(text) < expected {
		return wire.Reader{}, fmt.Errorf("the %s is truncated: it has %d characters, expected %d", name, len(text), expected)
	}
	content := reader.ReadBytes(size)
	if checksum := uint32(reader.ReadUint(4)); err != nil || reader.Err() != nil || reader.Len() > 0 || checksum != crc32.ChecksumIEEE(content) {
		return wire.Reader{}, fmt.Errorf("the %s has a wrong or extra character: its checksum does not match", name)
	}
	return wire.NewReader(content), nil
}

// Network is what a new node needs to fetch and verify the manifest. It is public.
type Network struct {
	RootKey     ed25519.PublicKey
	Directories []DirectoryEntry
}

// GetNetwork returns the network that the manifest describes.
func (m *Manifest) GetNetwork() Network {
	return Network{RootKey: m.RootKey, Directories: m.Directories[:min(len(m.Directories), maxBootstrapCount)]}
}

func (n Network) appendBinary(buffer []byte) []byte {
	buffer = append(append(buffer, n.RootKey...), byte(len(n.Directories)))
	for _, directory := range n.Directories {
		buffer = append(append(buffer, directory.SigningKey...), byte(len(directory.Addresses)))
		for _, address := range directory.Addresses {
			buffer = wire.AppendAddress(buffer, address)
		}
	}
	return buffer
}

func readNetwork(reader *wire.Reader) Network {
	network := Network{RootKey: reader.ReadBytes(ed25519.PublicKeySize)}
	for range reader.ReadUint(1) {
		directory := DirectoryEntry{SigningKey: reader.ReadBytes(ed25519.PublicKeySize)}
		for range reader.ReadUint(1) {
			directory.Addresses = append(directory.Addresses, reader.ReadAddress())
		}
		network.Directories = append(network.Directories, directory)
	}
	return network
}

// String returns the network string.
func (n Network) String() string { return encodeString(networkPrefix, n.appendBinary(nil)) }

// ParseNetwork parses a network string.
func ParseNetwork(text string) (Network, error) {
	reader, err := decodeString("network string", networkPrefix, text)
	if err != nil {
		return Network{}, err
	}
	return readNetwork(&reader), reader.Err()
}

// Invitation is a network and one user's credential. It is secret.
type Invitation struct {
	Network    Network
	Credential Credential
}

// Encode returns the invitation string.
func (i Invitation) Encode() string {
	certificate := i.Credential.Certificate
	content := wire.AppendUint(append(i.Network.appendBinary(nil), i.Credential.Key.Private[:]...), uint64(certificate.User), 8)
	return encodeString(invitationPrefix, append(content, certificate.Signature[:]...))
}

// ParseInvitation parses an invitation string.
func ParseInvitation(text string) (Invitation, error) {
	reader, err := decodeString("invitation", invitationPrefix, text)
	if err != nil {
		return Invitation{}, err
	}
	invitation := Invitation{Network: readNetwork(&reader)}
	var private [32]byte
	reader.ReadInto(private[:])
	invitation.Credential = Credential{Key: deriveKeyPair(private), Certificate: Certificate{User: wire.UserID(reader.ReadUint(8))}}
	reader.ReadInto(invitation.Credential.Certificate.Signature[:])
	return invitation, reader.Err()
}

// EncodePublic returns the node's public keys as a string for the holder of the root key.
func (k NodeKey) EncodePublic() string {
	return encodeString(nodePrefix, append(k.Exchange.Public[:], k.Signing.Public().(ed25519.PublicKey)...))
}

// ParseNodePublicKeys reverses NodeKey.EncodePublic.
func ParseNodePublicKeys(text string) (exchange wire.PublicKey, signing ed25519.PublicKey, err error) {
	reader, err := decodeString("node key string", nodePrefix, text)
	if err != nil {
		return exchange, nil, err
	}
	reader.ReadInto(exchange[:])
	return exchange, reader.ReadBytes(ed25519.PublicKeySize), reader.Err()
}
