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
	"time"

	"github.com/gofrs/flock"

	"lirra.example/lirra/internal/identity"
)

// Expired revocations are removed only above minPrunedCount, half of what a manifest
// holds, because one signature with a clock that is ahead would remove valid ones.
const minPrunedCount = 300_000

// signedManifest is a verified manifest with its encoding.
type signedManifest struct {
	manifest *identity.Manifest
	signed   []byte
}

// Network is the operator's state directory, locked until Close. Each change needs only its own keys to be there.
type Network struct {
	directory string
	lock      *flock.Flock
	signedManifest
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
		n.manifest = &identity.Manifest{RootKey: identity.GetPublicKey(root.Signing)}
		return n.UpdateManifest(func(*identity.Manifest) error { return nil })
	})
}

// ReadNetwork returns the network in directory without its lock. The result needs no Close, and must not be changed.
func ReadNetwork(directory string) (*Network, error) {
	if err := checkManifestExists(directory); err != nil {
		return nil, err
	}
	manifest, signed, err := ReadManifest(filepath.Join(directory, identity.ManifestFileName))
	if err != nil {
		return nil, err
	}
	return &Network{directory: directory, signedManifest: signedManifest{manifest, signed}}, nil
}

// OpenNetwork opens the network in directory. It waits while another process has it open.
func OpenNetwork(directory string) (*Network, error) {
	if err := checkManifestExists(directory); err != nil {
		return nil, err
	}
	return lockNetwork(directory, func(n *Network) (err error) {
		if n.manifest, n.signed, err = ReadManifest(n.GetManifestPath()); err != nil {
			return err
		}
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
	if identity.HasAnyFile(directory, PolicyKeyFileName, SuccessorKeyFileName, usersFileName) {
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

// ReadManifest reads a signed manifest, and trusts the root key that it names.
func ReadManifest(path string) (*identity.Manifest, []byte, error) {
	signed, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	manifest, err := identity.VerifyManifest(signed, nil)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, signed, nil
}

// Close unlocks the state directory.
func (n *Network) Close() error { return n.lock.Close() }

// GetManifest returns the current manifest and its policy.
func (n *Network) GetManifest() *identity.Manifest { return n.manifest }

// GetManifestPath returns the path of the signed manifest and policy, which hold no secret.
func (n *Network) GetManifestPath() string { return n.getPath(identity.ManifestFileName) }

func (n *Network) getPath(fileName string) string { return filepath.Join(n.directory, fileName) }

var errNoPolicy = errors.New("the manifest lacks its policy, as a sender's or relay's copy does: use that of a directory or gateway")

// UpdateManifest passes a copy of the manifest with the next serial to edit, and signs and stores the result.
// It needs the root key and the policy key. It converts a manifest of format 1.
func (n *Network) UpdateManifest(edit func(*identity.Manifest) error) error {
	return n.commitChange(n.signManifestChange(n.manifest, edit))
}

func (n *Network) signManifestChange(parent *identity.Manifest, edit func(*identity.Manifest) error) (signedManifest, error) {
	next := parent.BuildSuccessor()
	next.Serial = next.Policy.Serial
	if err := edit(&next); err != nil {
		return signedManifest{}, err
	}
	next.ApplyIssuerRemovals()
	next.SetFirstSerials(parent)
	root, err := n.loadKey(rootRole, &next)
	if err == nil && next.RootChain == nil {
		err = n.startRootChain(&next, root)
	}
	if err != nil {
		return signedManifest{}, err
	}
	signed, err := identity.SignManifest(next, root)
	if err != nil {
		return signedManifest{}, err
	}
	return n.signPolicy(parent, &next, signed)
}

// updatePolicy is UpdateManifest for a change that needs only the policy key.
func (n *Network) updatePolicy(edit func(*identity.Policy) error) error {
	return n.commitChange(n.signPolicyChange(n.signedManifest, edit))
}

func (n *Network) signPolicyChange(parent signedManifest, edit func(*identity.Policy) error) (signedManifest, error) {
	next := parent.manifest.BuildSuccessor()
	if err := edit(&next.Policy); err != nil {
		return signedManifest{}, err
	}
	// A gateway of release eb34efd learns of an issuer's removal only from the manifest.
	if _, err := n.loadKey(rootRole, &next); next.RootChain == nil || err == nil && len(next.ListIssuers()) < len(next.Issuers) {
		return n.signManifestChange(parent.manifest, func(manifest *identity.Manifest) error {
			manifest.Policy = next.Policy
			return nil
		})
	}
	return n.signPolicy(parent.manifest, &next, parent.signed)
}

// signPolicy signs the policy of next, whose manifest envelope holds, and logs the change.
func (n *Network) signPolicy(parent, next *identity.Manifest, envelope []byte) (signedManifest, error) {
	if !parent.HasPolicy() {
		return signedManifest{}, fmt.Errorf("%s: %w", n.GetManifestPath(), errNoPolicy)
	}
	key, err := n.loadKey(policyRole, next)
	if err != nil {
		return signedManifest{}, err
	}
	if len(next.Policy.Revocations) > minPrunedCount {
		next.Policy.Revocations.RemoveExpired(time.Now())
	}
	next.Policy.PostdatedTimes = listPostdatedTimes(&parent.Policy, &next.Policy, time.Now())
	signed, err := identity.SignPolicy(envelope, next.Policy, key)
	if err != nil {
		return signedManifest{}, err
	}
	decoded, err := identity.VerifyManifest(signed, nil)
	if err != nil {
		return signedManifest{}, err
	} else if !decoded.HasRevocationsOf(parent) {
		return signedManifest{}, fmt.Errorf("policy %d lacks a revocation of its predecessor", next.Policy.Serial)
	}
	return signedManifest{decoded, signed}, n.recordChange(parent, decoded)
}

// commitChange stores next, unless signing it has failed with signError.
func (n *Network) commitChange(next signedManifest, signError error) error {
	if signError != nil {
		return signError
	}
	return n.storeManifest(next)
}

// storeManifest is the one write that commits a change.
func (n *Network) storeManifest(next signedManifest) error {
	err := identity.WriteFileAtomically(n.GetManifestPath(), next.signed)
	if err != nil {
		// The write may have failed after its rename.
		if stored, _ := os.ReadFile(n.GetManifestPath()); !bytes.Equal(stored, next.signed) {
			return err
		}
	}
	if n.signedManifest = next; err == nil {
		err = n.promoteKeyFiles()
	}
	if err != nil {
		return fmt.Errorf("the change is stored as manifest %d, but: %w", next.manifest.GetLatestSerial(), err)
	}
	return nil
}
