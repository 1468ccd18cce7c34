package identity

import (
	"crypto/ed25519"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"lirra.example/lirra/internal/wire"
)

// maxBootstrapCount keeps the strings short. The manifest lists the other directories.
const maxBootstrapCount = 3

// stringKind describes the strings that start with one prefix, which a format version follows.
type stringKind struct {
	name, prefix  string
	latestVersion int
}

var (
	networkKind    = stringKind{"network string", "lirra-network-", 2}
	invitationKind = stringKind{"invitation", "lirra-invitation-", 3}
	nodeKind       = stringKind{"node key string", "lirra-node-", 1}
)

var stringEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// encodeString returns the prefix, version and the base32 of a length, content and a checksum.
func (k stringKind) encodeString(version int, content []byte) string {
	framed := append(binary.BigEndian.AppendUint16(nil, uint16(len(content))), content...)
	return k.prefix + strconv.Itoa(version) + "-" + strings.ToLower(stringEncoding.EncodeToString(binary.BigEndian.AppendUint32(framed, crc32.ChecksumIEEE(content))))
}

// cleanPastedText removes what mail programs, messengers and word processors add to a string.
func cleanPastedText(text string) string {
	text = strings.Map(func(character rune) rune {
		switch {
		case unicode.In(character, unicode.White_Space, unicode.Cf, unicode.Variation_Selector) || character == '>':
			return -1
		case unicode.Is(unicode.Dash, character):
			return '-'
		default:
			return unicode.ToLower(character)
		}
	}, text)
	return strings.TrimFunc(text, func(character rune) bool { return unicode.IsPunct(character) || unicode.IsSymbol(character) })
}

// decodeString reverses encodeString. Its errors never repeat text, which may be secret.
func (k stringKind) decodeString(text string) (version int, _ wire.Reader, _ error) {
	text = cleanPastedText(text)
	// A label may precede the string, as the name does in a row of `invite --from-file`.
	text = text[max(strings.Index(text, k.prefix), 0):]
	rest, hasPrefix := strings.CutPrefix(text, k.prefix)
	versionText, encoded, _ := strings.Cut(rest, "-")
	version, err := strconv.Atoi(versionText)
	if !hasPrefix || err != nil {
		return 0, wire.Reader{}, k.buildPrefixError(text)
	}
	if version < 1 || version > k.latestVersion {
		return 0, wire.Reader{}, fmt.Errorf("the %s has version %d, but this release reads only versions up to %d", k.name, version, k.latestVersion)
	}
	// A decoding error leaves the bytes before it, whose length field tells truncation from a wrong character.
	framed, err := stringEncoding.DecodeString(strings.ToUpper(encoded))
	reader := wire.NewReader(framed)
	size := int(reader.ReadUint(2))
	if expected := len(text) - len(encoded) + stringEncoding.EncodedLen(2+size+4); len(text) < expected {
		return 0, wire.Reader{}, fmt.Errorf("the %s is truncated: it has %d characters, expected %d", k.name, len(text), expected)
	}
	content := reader.ReadBytes(size)
	if checksum := uint32(reader.ReadUint(4)); err != nil || reader.Err() != nil || reader.Len() > 0 || checksum != crc32.ChecksumIEEE(content) {
		return 0, wire.Reader{}, fmt.Errorf("the %s has a wrong or extra character: its checksum does not match", k.name)
	}
	return version, wire.NewReader(content), nil
}

func (k stringKind) buildPrefixError(text string) error {
	prefixes := make([]string, k.latestVersion)
	for index := range prefixes {
		prefixes[index] = fmt.Sprintf("%s%d-", k.prefix, index+1)
	}
	err := fmt.Errorf("the %s must start with %s", k.name, strings.Join(prefixes, " or "))
	for _, other := range []stringKind{networkKind, invitationKind, nodeKind} {
		if other != k && strings.Contains(text, other.prefix) {
			return fmt.Errorf("%w, but the %s was given instead", err, other.name)
		}
	}
	return err
}

// Network is what a new node needs to fetch and verify the manifest. It is public.
type Network struct {
	// RootKey is the first root key, which identifies the network.
	RootKey     ed25519.PublicKey
	ChainPrefix ChainPrefix
	Directories []DirectoryEntry
}

// GetNetwork returns the network that the manifest describes.
func (m *Manifest) GetNetwork() Network {
	return Network{m.getFirstRootKey(), m.RootChain.getPrefix(), m.Directories[:min(len(m.Directories), maxBootstrapCount)]}
}

func (n Network) encode(version int) []byte {
	buffer := append([]byte(slices.Clone(n.RootKey)), byte(len(n.Directories)))
	for _, directory := range n.Directories {
		buffer = append(append(buffer, directory.SigningKey...), byte(len(directory.Addresses)))
		for _, address := range directory.Addresses {
			buffer = wire.AppendAddress(buffer, address)
		}
	}
	if version > 1 {
		buffer = append(append(buffer, byte(n.ChainPrefix.Length)), n.ChainPrefix.Digest[:]...)
	}
	return buffer
}

func readNetwork(version int, reader *wire.Reader) Network {
	network := Network{RootKey: reader.ReadBytes(ed25519.PublicKeySize)}
	for range reader.ReadUint(1) {
		directory := DirectoryEntry{SigningKey: reader.ReadBytes(ed25519.PublicKeySize)}
		for range reader.ReadUint(1) {
			directory.Addresses = append(directory.Addresses, reader.ReadAddress())
		}
		network.Directories = append(network.Directories, directory)
	}
	if version > 1 {
		network.ChainPrefix.Length = int(reader.ReadUint(1))
		reader.ReadInto(network.ChainPrefix.Digest[:])
	}
	return network
}

// selectVersion returns the lowest format version that holds n.
func (n Network) selectVersion() int {
	if n.ChainPrefix == (ChainPrefix{}) {
		return 1
	}
	return 2
}

// String returns the network string.
func (n Network) String() string {
	return networkKind.encodeString(n.selectVersion(), n.encode(n.selectVersion()))
}

// ParseNetwork parses a network string.
func ParseNetwork(text string) (Network, error) {
	version, reader, err := networkKind.decodeString(text)
	if err != nil {
		return Network{}, err
	}
	return readNetwork(version, &reader), reader.Err()
}

// Invitation is a network and one user's credential. It is secret.
type Invitation struct {
	Network    Network
	Credential Credential
	// Relays may be empty.
	Relays RelayList
}

// Encode returns the invitation string, followed by any relay lists.
func (i Invitation) Encode() string {
	text := i.encodeCredential()
	for _, list := range slices.Backward(slices.Collect(slices.Chunk(i.Relays, MaxRelayListLength))) {
		text += "-" + list.String()
	}
	return text
}

func (i Invitation) encodeCredential() string {
	version, certificate := i.Network.selectVersion(), &i.Credential.Certificate
	// A release that reads only version 2 would report an appended relay list as a wrong character.
	needsVersion3 := len(i.Relays) > 0 || slices.ContainsFunc(i.Network.Directories, func(directory DirectoryEntry) bool { return len(directory.Carriers) > 0 })
	if version == 1 && certificate.Issuer == 0 && !needsVersion3 {
		content := wire.AppendUint(append(i.Network.encode(1), i.Credential.Key.Private[:]...), certificate.Subject, 8)
		return invitationKind.encodeString(1, append(content, certificate.Signature[:]...))
	}
	content := certificate.Append(append(i.Network.encode(2), i.Credential.Key.Private[:]...))
	if !needsVersion3 {
		return invitationKind.encodeString(2, content)
	}
	for _, directory := range i.Network.Directories {
		content = append(content, byte(len(directory.Carriers)))
		for _, carrier := range directory.Carriers {
			content = wire.AppendShortBytes(content, carrier)
		}
	}
	return invitationKind.encodeString(3, content)
}

// ParseInvitation parses an invitation string and the relay lists around it.
func ParseInvitation(text string) (Invitation, error) {
	text, relays, err := cutRelayLists(text)
	if err != nil {
		return Invitation{}, err
	}
	version, reader, err := invitationKind.decodeString(text)
	if err != nil {
		return Invitation{}, err
	}
	invitation := Invitation{Network: readNetwork(version, &reader), Relays: relays}
	var private [32]byte
	reader.ReadInto(private[:])
	if invitation.Credential.Key = deriveKeyPair(private); version == 1 {
		invitation.Credential.Certificate = readCertificateOf(0, &reader)
	} else {
		invitation.Credential.Certificate = ReadCertificate(&reader)
	}
	for index := 0; version >= 3 && index < len(invitation.Network.Directories); index++ {
		directory := &invitation.Network.Directories[index]
		for range reader.ReadUint(1) {
			directory.Carriers = append(directory.Carriers, string(reader.ReadShortBytes()))
		}
	}
	return invitation, reader.Err()
}

// EncodePublic returns the node's public keys as a string for the holder of the root key.
func (k NodeKey) EncodePublic() string {
	return nodeKind.encodeString(1, append(k.Exchange.Public[:], k.Signing.Public().(ed25519.PublicKey)...))
}

// ParseNodePublicKeys reverses NodeKey.EncodePublic.
func ParseNodePublicKeys(text string) (exchange wire.PublicKey, signing ed25519.PublicKey, err error) {
	_, reader, err := nodeKind.decodeString(text)
	if err != nil {
		return exchange, nil, err
	}
	reader.ReadInto(exchange[:])
	return exchange, reader.ReadBytes(ed25519.PublicKeySize), reader.Err()
}
