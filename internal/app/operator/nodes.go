package operator

import (
	"crypto/ed25519"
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

// Node describes a gateway or directory that is to be added.
type Node struct {
	Name string
	// PublicKey is the result of identity.NodeKey.EncodePublic.
	PublicKey string
	Addresses []netip.AddrPort
}

func validateName(name string) error {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) || character == utf8.RuneError }
	if name == "" || len(name) > maxNameLength || name != strings.TrimSpace(name) || strings.ContainsFunc(name, isUnprintable) {
		return fmt.Errorf("name %q must be 1 to %d bytes of printable text without surrounding spaces", name, maxNameLength)
	}
	return nil
}

// parseKeys returns the node's public keys, unless the node is invalid or conflicts with one in manifest.
func (n Node) parseKeys(manifest *identity.Manifest) (exchangeKey wire.PublicKey, signingKey ed25519.PublicKey, err error) {
	if err := validateName(n.Name); err != nil {
		return exchangeKey, nil, err
	}
	if len(n.Addresses) == 0 || len(n.Addresses) > maxAddressCount {
		return exchangeKey, nil, fmt.Errorf("node %q has %d addresses, expected 1 to %d", n.Name, len(n.Addresses), maxAddressCount)
	}
	exchangeKey, signingKey, err = identity.ParseNodePublicKeys(n.PublicKey)
	checkConflict := func(name string, key ed25519.PublicKey, addresses []netip.AddrPort) {
		sharedIndex := slices.IndexFunc(addresses, func(address netip.AddrPort) bool { return slices.Contains(n.Addresses, address) })
		switch {
		case err != nil:
		case name == n.Name:
			err = fmt.Errorf("the manifest already lists a node named %q", name)
		case key.Equal(signingKey):
			err = fmt.Errorf("node %q already has this key; each node needs its own state directory", name)
		case sharedIndex >= 0:
			err = fmt.Errorf("node %q already has the address %s", name, addresses[sharedIndex])
		}
	}
	for _, entry := range manifest.Gateways {
		checkConflict(entry.Name, entry.SigningKey, entry.Addresses)
	}
	for _, entry := range manifest.Directories {
		checkConflict(entry.Name, entry.SigningKey, entry.Addresses)
	}
	return exchangeKey, signingKey, err
}

// AddGateway adds a gateway in region, which may be empty. Its ID is the new serial, so no ID is ever reused.
func (n *Network) AddGateway(node Node, region string) error {
	return n.updateManifest(func(manifest *identity.Manifest) error {
		exchangeKey, signingKey, err := node.parseKeys(manifest)
		manifest.Gateways = append(manifest.Gateways, identity.GatewayEntry{
			ID: wire.GatewayID(manifest.Serial), Name: node.Name, Region: strings.TrimSpace(region),
			Addresses: node.Addresses, ExchangeKey: exchangeKey, SigningKey: signingKey,
		})
		return err
	})
}

// AddDirectory adds a directory replica.
func (n *Network) AddDirectory(node Node) error {
	return n.updateManifest(func(manifest *identity.Manifest) error {
		_, signingKey, err := node.parseKeys(manifest)
		manifest.Directories = append(manifest.Directories, identity.DirectoryEntry{Name: node.Name, Addresses: node.Addresses, SigningKey: signingKey})
		return err
	})
}

// RemoveGateway removes the gateway called name.
func (n *Network) RemoveGateway(name string) error {
	return n.updateManifest(func(manifest *identity.Manifest) error {
		return removeEntry(&manifest.Gateways, "gateway", name, func(entry identity.GatewayEntry) bool { return entry.Name == name })
	})
}

// RemoveDirectory removes the directory called name.
func (n *Network) RemoveDirectory(name string) error {
	return n.updateManifest(func(manifest *identity.Manifest) error {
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
