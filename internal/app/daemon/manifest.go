package daemon

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

// ManifestSource provides the first manifest of a gateway or directory. Both
// fields may be empty once the state directory holds a manifest.
type ManifestSource struct {
	// ManifestPath names a signed manifest.
	ManifestPath string
	// Network is a network string, whose directories serve the manifest.
	Network string
}

// operatorIdentity is the key of a gateway or directory and a manifest that lists it.
type operatorIdentity struct {
	key       identity.NodeKey
	store     *identity.ManifestStore
	bootstrap []identity.DirectoryEntry
	// entryIndex refers to the manifest that store held when it was loaded.
	entryIndex int
}

// findEntryFunc returns the index of the manifest entry with signingKey, or -1.
type findEntryFunc func(manifest *identity.Manifest, signingKey ed25519.PublicKey) int

// loadIdentity contacts the directories only if no local manifest lists the node.
func (s ManifestSource) loadIdentity(ctx context.Context, role Role, stateDirectory string, findEntry findEntryFunc) (*operatorIdentity, error) {
	key, err := LoadOrCreateKey(stateDirectory)
	if err != nil {
		return nil, err
	}
	store, bootstrap, err := s.openStore(stateDirectory)
	if err != nil {
		return nil, err
	}
	signingKey := key.Signing.Public().(ed25519.PublicKey)
	var fetchError error
	if store.Get() == nil || findEntry(store.Get(), signingKey) < 0 {
		fetchError = discovery.FetchManifest(ctx, store, bootstrap)
	}
	if store.Get() == nil {
		return nil, errors.Join(errors.New("no directory of --network delivered the manifest"), fetchError)
	}
	entryIndex := findEntry(store.Get(), signingKey)
	if entryIndex < 0 {
		return nil, errors.Join(fmt.Errorf("manifest %d lists no %s with the key in %s; run: lirra network add-%[2]s NAME --address IP:PORT --key %[4]s",
			store.Get().Serial, role, stateDirectory, key.EncodePublic()), fetchError)
	}
	return &operatorIdentity{key, store, bootstrap, entryIndex}, nil
}

func (s ManifestSource) openStore(stateDirectory string) (*identity.ManifestStore, []identity.DirectoryEntry, error) {
	var network identity.Network
	if s.Network != "" {
		var err error
		if network, err = identity.ParseNetwork(s.Network); err != nil {
			return nil, nil, err
		}
	}
	store, err := identity.OpenManifestStore(filepath.Join(stateDirectory, identity.ManifestFileName), network.RootKey)
	if err != nil {
		return nil, nil, err
	}
	if s.ManifestPath != "" {
		signed, err := os.ReadFile(s.ManifestPath)
		if err == nil {
			err = store.Update(signed)
		}
		// The file stays in the node's configuration while newer manifests arrive over the network.
		if err != nil && !errors.Is(err, identity.ErrOutdatedManifest) {
			return nil, nil, fmt.Errorf("--manifest %s: %w", s.ManifestPath, err)
		}
	}
	if store.Get() == nil && s.Network == "" {
		return nil, nil, fmt.Errorf("--manifest or --network is required: state directory %s has no manifest", stateDirectory)
	}
	return store, network.Directories, nil
}

// selectListenAddress defaults to all interfaces and the port of the first public address.
func selectListenAddress(configured netip.AddrPort, publicAddresses []netip.AddrPort) netip.AddrPort {
	if configured.IsValid() {
		return configured
	}
	return netip.AddrPortFrom(netip.IPv6Unspecified(), publicAddresses[0].Port())
}
