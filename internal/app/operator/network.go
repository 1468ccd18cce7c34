// Package operator maintains a network's keys, signed manifest, policy and user list in
// a state directory. Nothing in it uses the network, so the root key can stay offline.
package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"lirra.example/lirra/internal/identity"
)

// Network is the operator's state directory, locked until Close. Each change needs only its own keys to be there.
type Network struct {
	directory string
	lock      *flock.Flock
	set       *identity.RecordSet
	// manifest is that of set.
	manifest *identity.Manifest
}

// CreateNetwork creates the keys and an empty manifest in directory. It replaces no key and no manifest.
func CreateNetwork(directory string) (*Network, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create state directory %q: %w", directory, err)
	}
	return lockNetwork(directory, func(n *Network) error {
		if _, err := os.Stat(n.GetManifestPath()); err == nil {
			return fmt.Errorf("state directory %s already holds a network", directory)
		}
		if err := checkLostManifest(directory); err != nil {
			return err
		}
		root, err := identity.LoadOrCreateNodeKey(n.getPath(RootKeyFileName))
		if err != nil {
			return err
		}
		n.setRecords(identity.NewRecordSet(identity.GetPublicKey(root.Signing)))
		return n.UpdateManifest(func(*identity.Manifest) error { return nil })
	})
}

// ReadNetwork returns the network in directory without its lock. The result needs no Close, and must not be changed.
func ReadNetwork(directory string) (*Network, error) {
	if err := checkManifestExists(directory); err != nil {
		return nil, err
	}
	network := &Network{directory: directory}
	if err := network.loadRecords(); err != nil {
		return nil, err
	}
	return network, nil
}

func (n *Network) loadRecords() error {
	set, err := ReadRecords(n.GetManifestPath())
	if err == nil {
		n.setRecords(set)
	}
	return err
}

func (n *Network) setRecords(set *identity.RecordSet) { n.set, n.manifest = set, set.GetManifest() }

// OpenNetwork opens the network in directory. It waits while another process has it open.
func OpenNetwork(directory string) (*Network, error) {
	if err := checkManifestExists(directory); err != nil {
		return nil, err
	}
	return lockNetwork(directory, func(n *Network) error {
		if err := n.loadRecords(); err != nil {
			return err
		}
		_ = n.convertUsersFile() // The list is also readable unconverted, and a revocation must not need that much disk space.
		return errors.Join(n.promoteKeyFiles(), n.removeSuccessorCopy())
	})
}

func checkManifestExists(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, identity.ManifestFileName)); errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(checkLostManifest(directory), fmt.Errorf("state directory %s holds no network: run `lirra network init`, or set --state-dir", directory))
	}
	return nil
}

// checkLostManifest fails if directory, which has no manifest, has a file that is created only after one.
func checkLostManifest(directory string) error {
	if identity.HasAnyFile(directory, PolicyKeyFileName, SuccessorKeyFileName, usersFileName, userDatabaseFileName) {
		return fmt.Errorf("state directory %s has a network's keys or users but no %s: copy that file from the state directory of a directory or gateway, and run `lirra network pull`",
			directory, identity.ManifestFileName)
	}
	return nil
}

func lockNetwork(directory string, load func(*Network) error) (*Network, error) {
	network := &Network{directory: directory, lock: flock.New(filepath.Join(directory, identity.OperatorLockFileName))}
	if err := network.lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock state directory %s: %w", directory, err)
	}
	if err := load(network); err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return network, nil
}

// ReadRecords reads a manifest.json, and trusts the root key that it names.
func ReadRecords(path string) (*identity.RecordSet, error) {
	set, err := identity.ReadRecordSet(path)
	if _, hasPath := errors.AsType[*fs.PathError](err); err != nil && !hasPath {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return set, err
}

// GetRecords returns the current manifest and records.
func (n *Network) GetRecords() *identity.RecordSet { return n.set }

// Close unlocks the state directory.
func (n *Network) Close() error { return n.lock.Close() }

// GetManifest returns the current manifest and its policy.
func (n *Network) GetManifest() *identity.Manifest { return n.manifest }

// GetManifestPath returns the path of the signed manifest and policy, which hold no secret.
func (n *Network) GetManifestPath() string { return n.getPath(identity.ManifestFileName) }

func (n *Network) getPath(fileName string) string { return filepath.Join(n.directory, fileName) }

var errNoPolicy = errors.New("the manifest lacks its policy, as a sender's or relay's copy does: use that of a directory or gateway")

// UpdateManifest passes a copy of the manifest with the next serial to edit, and signs and stores the result.
// It needs the root key. It converts a manifest of format 1.
func (n *Network) UpdateManifest(edit func(*identity.Manifest) error) error {
	return n.commitChange(n.signManifestChange(n.set, func(manifest *identity.Manifest, _ *identity.Change) error { return edit(manifest) }))
}

// signManifestChange returns set with the successor of its manifest and the record that edit fills.
func (n *Network) signManifestChange(set *identity.RecordSet, edit func(*identity.Manifest, *identity.Change) error) (*identity.RecordSet, error) {
	if err := n.checkPolicy(set); err != nil {
		return nil, err
	}
	next, change := set.GetManifest().BuildSuccessor(), identity.Change{}
	if err := edit(&next, &change); err != nil {
		return nil, err
	}
	root, err := n.loadKey(rootRole, &next)
	if err == nil && next.RootChain == nil {
		err = n.startRootChain(&next, root)
	}
	if err != nil {
		return nil, err
	}
	return set.SignManifest(next, change, root)
}

func (n *Network) checkPolicy(set *identity.RecordSet) error {
	if !set.HasPolicy() {
		return fmt.Errorf("%s: %w", n.GetManifestPath(), errNoPolicy)
	}
	return nil
}

// signPolicyChange returns the set with change. It needs only the policy key, unless it converts a manifest of format 1.
func (n *Network) signPolicyChange(change identity.Change) (*identity.RecordSet, error) {
	if n.manifest.RootChain == nil {
		return n.signManifestChange(n.set, func(_ *identity.Manifest, converted *identity.Change) error {
			*converted = change
			return nil
		})
	}
	key, err := n.loadKey(policyRole, n.manifest)
	if err = cmp.Or(n.checkPolicy(n.set), err); err != nil {
		return nil, err
	}
	return n.set.SignChange(change, key)
}

// DiscardReplacedKeys signs a checkpoint, unless the current keys have one: every node then discards what replaced keys have signed,
// except the revocations, bans and denials that are in force here. It needs the root key.
func (n *Network) DiscardReplacedKeys() error {
	if n.manifest.GetEpoch() == 0 {
		return errors.New("no key has been replaced: run `lirra network rotate-policy-key` or `rotate-root` first")
	} else if n.set.GetFirstEpoch() == n.manifest.GetEpoch() {
		return nil
	}
	root, err := n.loadKey(rootRole, n.manifest)
	if err = cmp.Or(n.checkPolicy(n.set), err); err != nil {
		return err
	}
	return n.commitChange(n.set.SignCheckpoint(root))
}

// commitChange is the one write that commits a change. It stores next, unless signing it has failed with signError.
func (n *Network) commitChange(next *identity.RecordSet, signError error) error {
	if signError != nil {
		return signError
	}
	err := next.WriteFile(n.GetManifestPath())
	if err != nil {
		// The write may have failed after its rename.
		if stored, _ := os.ReadFile(n.GetManifestPath()); !bytes.Equal(stored, next.Encode()) {
			return err
		}
	}
	if n.setRecords(next); err == nil {
		err = n.promoteKeyFiles()
	}
	if err != nil {
		return fmt.Errorf("the change is stored as manifest %d, but: %w", n.manifest.GetLatestSerial(), err)
	}
	return nil
}
