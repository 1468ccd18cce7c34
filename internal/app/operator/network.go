// Package operator maintains a network's root key, signed manifest and user list
// in a state directory. Nothing in it uses the network, so the root key can stay offline.
package operator

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"lirra.example/lirra/internal/identity"
)

const (
	// RootKeyFileName is the name of the root key in the operator's state directory.
	RootKeyFileName = "root.key"
	lockFileName    = "network.lock"
)

// Network is the operator's state directory, locked until Close.
type Network struct {
	directory string
	lock      *flock.Flock
	rootKey   ed25519.PrivateKey
	store     *identity.ManifestStore
}

// CreateNetwork creates a root key and an empty manifest in directory. It replaces neither.
func CreateNetwork(directory string) (*Network, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create state directory %q: %w", directory, err)
	}
	if _, err := os.Stat(filepath.Join(directory, identity.ManifestFileName)); err == nil {
		return nil, fmt.Errorf("state directory %s already holds a network", directory)
	}
	network, err := loadNetwork(directory, identity.LoadOrCreateNodeKey)
	if err != nil {
		return nil, err
	}
	if err := network.updateManifest(func(*identity.Manifest) error { return nil }); err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return network, nil
}

// OpenNetwork opens the network in directory. It waits while another process has it open.
func OpenNetwork(directory string) (*Network, error) {
	if _, err := os.Stat(filepath.Join(directory, identity.ManifestFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("state directory %s holds no network: run `lirra network init`, or set --state-dir", directory)
	}
	return loadNetwork(directory, identity.LoadNodeKey)
}

func loadNetwork(directory string, loadKey func(path string) (identity.NodeKey, error)) (*Network, error) {
	network := &Network{directory: directory, lock: flock.New(filepath.Join(directory, lockFileName))}
	if err := network.lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock state directory %s: %w", directory, err)
	}
	key, err := loadKey(filepath.Join(directory, RootKeyFileName))
	if err == nil {
		network.rootKey = key.Signing
		network.store, err = identity.OpenManifestStore(network.GetManifestPath(), key.Signing.Public().(ed25519.PublicKey))
	}
	if err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return network, nil
}

// Close unlocks the state directory.
func (n *Network) Close() error { return n.lock.Close() }

// GetManifest returns the current manifest.
func (n *Network) GetManifest() *identity.Manifest { return n.store.Get() }

// GetManifestPath returns the path of the signed manifest, which is public.
func (n *Network) GetManifestPath() string {
	return filepath.Join(n.directory, identity.ManifestFileName)
}

// updateManifest passes a copy of the manifest with the next serial to edit, and signs and stores the result.
func (n *Network) updateManifest(edit func(*identity.Manifest) error) error {
	var manifest identity.Manifest
	if current := n.store.Get(); current != nil {
		manifest = *current
		manifest.Gateways, manifest.Directories = slices.Clone(current.Gateways), slices.Clone(current.Directories)
		manifest.RevokedUsers = slices.Clone(current.RevokedUsers)
	}
	manifest.Serial++
	if err := edit(&manifest); err != nil {
		return err
	}
	signed, err := identity.SignManifest(manifest, n.rootKey)
	if err != nil {
		return err
	}
	return n.store.Update(signed)
}
