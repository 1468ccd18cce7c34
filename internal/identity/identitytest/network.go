// Package identitytest builds deterministic keys, manifests and credentials for tests.
package identitytest

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"strconv"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// RequireValue returns value, and panics if err is not nil.
func RequireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Network holds the private keys of a network with gateways 1 and 2 and two directories.
type Network struct {
	Random                *rand.ChaCha8
	Root                  identity.NodeKey
	Gateways, Directories [2]identity.NodeKey
	Manifest              identity.Manifest
}

// NewNetwork derives a network from seed. Its manifest has serial 1 and documentation addresses.
func NewNetwork(seed byte) *Network {
	n := &Network{Random: rand.NewChaCha8([32]byte{seed})}
	generateKey := func(key *identity.NodeKey) ed25519.PublicKey {
		*key = RequireValue(identity.GenerateNodeKey(n.Random))
		return key.Signing.Public().(ed25519.PublicKey)
	}
	n.Manifest = identity.Manifest{Serial: 1, RootKey: generateKey(&n.Root)}
	for index := range 2 {
		number := strconv.Itoa(index + 1)
		addresses := []netip.AddrPort{netip.MustParseAddrPort("192.0.2." + number + ":443"), netip.MustParseAddrPort("[2001:db8::" + number + "]:443")}
		signingKey := generateKey(&n.Gateways[index])
		n.Manifest.Gateways = append(n.Manifest.Gateways, identity.GatewayEntry{
			ID: wire.GatewayID(index + 1), Name: "gateway-" + number, Region: "region-" + number, Addresses: addresses,
			ExchangeKey: n.Gateways[index].Exchange.Public, SigningKey: signingKey,
		})
		n.Manifest.Directories = append(n.Manifest.Directories, identity.DirectoryEntry{
			Name: "directory-" + number, Addresses: addresses, SigningKey: generateKey(&n.Directories[index]),
		})
	}
	return n
}

// SignManifest returns the signed manifest with the given serial and revocations.
func (n *Network) SignManifest(serial uint64, revoked ...wire.UserID) []byte {
	manifest := n.Manifest
	manifest.Serial, manifest.RevokedUsers = serial, revoked
	return RequireValue(identity.SignManifest(manifest, n.Root.Signing))
}

// NewStore returns an in-memory store that holds the manifest with the given serial.
func (n *Network) NewStore(serial uint64) *identity.ManifestStore {
	store := RequireValue(identity.OpenManifestStore("", n.Manifest.RootKey))
	return RequireValue(store, store.Update(n.SignManifest(serial)))
}

// IssueCredential returns a new credential of user.
func (n *Network) IssueCredential(user wire.UserID) identity.Credential {
	return RequireValue(identity.IssueCredential(n.Root.Signing, user, n.Random))
}
