package operator

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	maxNameLength   = 128
	maxAddressCount = 8
)

// Node describes a gateway or directory that is to be added. In an update, empty fields keep their values.
type Node struct {
	Name string
	// PublicKey is the result of identity.NodeKey.EncodePublic.
	PublicKey string
	Addresses []netip.AddrPort
	Region    *string
}

// ValidateName checks the name of a node, issuer or user.
func ValidateName(name string) error {
	// Persian and Indic names need the joiners.
	isUnprintable := func(character rune) bool {
		return !unicode.IsGraphic(character) && !unicode.Is(unicode.Join_Control, character) || character == utf8.RuneError
	}
	if name == "" || len(name) > maxNameLength || name != strings.TrimSpace(name) || strings.ContainsFunc(name, isUnprintable) {
		return fmt.Errorf("name %.200q must be 1 to %d bytes of printable text without surrounding spaces", name, maxNameLength)
	}
	return nil
}

// nodeFields points to the fields of a manifest entry.
type nodeFields struct {
	name, region *string
	addresses    *[]netip.AddrPort
	exchangeKey  *wire.PublicKey
	signingKey   *ed25519.PublicKey
}

func listGatewayFields(manifest *identity.Manifest) (entries []nodeFields) {
	for index := range manifest.Gateways {
		entry := &manifest.Gateways[index]
		entries = append(entries, nodeFields{&entry.Name, &entry.Region, &entry.Addresses, &entry.ExchangeKey, &entry.SigningKey})
	}
	return entries
}

func listDirectoryFields(manifest *identity.Manifest) (entries []nodeFields) {
	for index := range manifest.Directories {
		entry := &manifest.Directories[index]
		entries = append(entries, nodeFields{&entry.Name, &entry.Region, &entry.Addresses, new(wire.PublicKey), &entry.SigningKey})
	}
	return entries
}

// updateEntry copies the node to the last of entries that has its name. It fails if the result conflicts with another node of manifest.
func (n Node) updateEntry(manifest *identity.Manifest, role string, entries []nodeFields) (err error) {
	var entry nodeFields
	for _, candidate := range entries {
		if *candidate.name == n.Name {
			entry = candidate
		}
	}
	if entry.name == nil {
		return fmt.Errorf("the manifest lists no %s named %q", role, n.Name)
	}
	if n.Region != nil {
		// A comma separates a user's routes.
		if *entry.region = strings.TrimSpace(*n.Region); *entry.region != "" && ValidateName(*entry.region) != nil || strings.Contains(*entry.region, ",") {
			return fmt.Errorf("region %.200q must be at most %d bytes of printable text without a comma", *entry.region, maxNameLength)
		} else if strings.EqualFold(*entry.region, identity.ReservedRegion) {
			return fmt.Errorf("region %q is reserved: a user's route to it bypasses the network", *entry.region)
		}
	}
	if len(n.Addresses) > 0 {
		*entry.addresses = n.Addresses
	}
	if n.PublicKey != "" || *entry.signingKey == nil {
		*entry.exchangeKey, *entry.signingKey, err = identity.ParseNodePublicKeys(n.PublicKey)
	}
	return cmp.Or(ValidateName(n.Name), err, entry.checkConflicts(manifest))
}

func (f nodeFields) checkConflicts(manifest *identity.Manifest) error {
	if count := len(*f.addresses); count == 0 || count > maxAddressCount {
		return fmt.Errorf("node %q has %d addresses, expected 1 to %d", *f.name, count, maxAddressCount)
	}
	for _, other := range slices.Concat(listGatewayFields(manifest), listDirectoryFields(manifest)) {
		sharedIndex := slices.IndexFunc(*other.addresses, func(address netip.AddrPort) bool { return slices.Contains(*f.addresses, address) })
		switch {
		case other.name == f.name:
		case *other.name == *f.name:
			return fmt.Errorf("the manifest already lists a node named %q", *f.name)
		case other.signingKey.Equal(*f.signingKey):
			return fmt.Errorf("node %q already has this key; each node needs its own state directory", *other.name)
		case sharedIndex >= 0:
			return fmt.Errorf("node %q already has the address %s", *other.name, (*other.addresses)[sharedIndex])
		}
	}
	return nil
}

// AddGateway adds a gateway. Its ID derives from its key, so that two machines give different gateways different IDs. A key that had an ID
// gets it back: a relay with an old manifest would register there under that ID, and refuse the users of another.
func (n *Network) AddGateway(node Node) error {
	return n.UpdateManifest(func(manifest *identity.Manifest) error {
		manifest.Gateways = append(manifest.Gateways, identity.GatewayEntry{Name: node.Name})
		added, err := &manifest.Gateways[len(manifest.Gateways)-1], node.updateEntry(manifest, "gateway", listGatewayFields(manifest))
		id := manifest.Policy.RemovedGateways[string(added.SigningKey)]
		for digest := sha256.Sum256(added.SigningKey); manifest.FindGateway(id) != nil; digest = sha256.Sum256(digest[:]) {
			id = wire.GatewayID(binary.BigEndian.Uint32(digest[:]) >> 1)
		}
		added.ID = id
		return err
	})
}

// UpdateGateway changes the gateway with the node's name, which keeps its ID.
func (n *Network) UpdateGateway(node Node) error {
	return n.UpdateManifest(func(manifest *identity.Manifest) error {
		return node.updateEntry(manifest, "gateway", listGatewayFields(manifest))
	})
}

// AddDirectory adds a directory replica.
func (n *Network) AddDirectory(node Node) error {
	return n.UpdateManifest(func(manifest *identity.Manifest) error {
		manifest.Directories = append(manifest.Directories, identity.DirectoryEntry{Name: node.Name})
		return node.updateEntry(manifest, "directory", listDirectoryFields(manifest))
	})
}

// UpdateDirectory changes the directory with the node's name.
func (n *Network) UpdateDirectory(node Node) error {
	return n.UpdateManifest(func(manifest *identity.Manifest) error {
		return node.updateEntry(manifest, "directory", listDirectoryFields(manifest))
	})
}

// RemoveGateway removes the gateway called name.
func (n *Network) RemoveGateway(name string) error {
	return n.UpdateManifest(func(manifest *identity.Manifest) error {
		return removeEntry(&manifest.Gateways, "gateway", name, func(entry identity.GatewayEntry) bool { return entry.Name == name })
	})
}

// RemoveDirectory removes the directory called name.
func (n *Network) RemoveDirectory(name string) error {
	return n.UpdateManifest(func(manifest *identity.Manifest) error {
		return removeEntry(&manifest.Directories, "directory", name, func(entry identity.DirectoryEntry) bool { return entry.Name == name })
	})
}

func removeEntry[T any](entries *[]T, role, name string, isMatch func(T) bool) error {
	if !slices.ContainsFunc(*entries, isMatch) {
		return fmt.Errorf("the manifest lists no %s named %q", role, name)
	}
	*entries = slices.DeleteFunc(*entries, isMatch)
	return nil
}
