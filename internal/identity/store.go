package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
)

const (
	// ManifestFileName is the name of the manifest, with its policy, in a state directory.
	ManifestFileName = "manifest.json"
	// OperatorLockFileName exists in the state directory in which the operator signs changes.
	OperatorLockFileName = "network.lock"
)

type storedManifest struct {
	manifest *Manifest
	signed   []byte
}

// ManifestStore holds the newest manifest that a node has seen. It applies an update at once and writes it in
// the background, so that a full or slow disk delays no revocation and no failover. It is safe for concurrent use.
type ManifestStore struct {
	backgroundFile
	current atomic.Pointer[storedManifest]
	// announcedRevision is the highest that a directory has announced since the last TakeAnnouncement.
	announcedRevision atomic.Uint64
	announcements     chan struct{}

	// mutex serializes updates and their callbacks.
	mutex     sync.Mutex
	network   Network
	callbacks []func(*Manifest)
}

func newManifestStore(network Network, manifest *Manifest) *ManifestStore {
	store := &ManifestStore{network: network, announcements: make(chan struct{}, 1)}
	store.current.Store(&storedManifest{manifest: manifest})
	return store
}

// OpenStore loads the manifest at path, if there is one. An empty path keeps
// the store in memory. The zero Network trusts the first manifest.
func (n Network) OpenStore(path string) (*ManifestStore, error) {
	store := newManifestStore(n, nil)
	if path == "" {
		return store, nil
	}
	if err := store.loadFile(path); err != nil {
		return nil, fmt.Errorf("stored manifest %s: %w", path, err)
	}
	if _, err := os.Stat(filepath.Join(filepath.Dir(path), OperatorLockFileName)); err == nil {
		// The file may hold unpublished revocations.
		store.writeError = fmt.Errorf("%s belongs to `lirra network`, so this node does not update it: give the node its own state directory", path)
	} else {
		store.path = path
	}
	return store, nil
}

func (s *ManifestStore) loadFile(path string) error {
	signed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A manifest is outdated here if the network string is from after a rotation of the root key.
	if err = s.Update(signed); err == nil || errors.Is(err, ErrOutdatedManifest) {
		return nil
	}
	switch _, corruption := VerifyManifest(signed, nil); {
	case corruption == nil:
		return fmt.Errorf("%w; each network needs its own state directory", err)
	case s.network.RootKey == nil || errors.Is(corruption, errUnknownFormat):
		return err
	default:
		return nil // The network's directories replace a corrupt file.
	}
}

// OpenManifestStore is Network.OpenStore for a network of which only the first root key, or nothing, is known.
func OpenManifestStore(path string, root ed25519.PublicKey) (*ManifestStore, error) {
	return Network{RootKey: root}.OpenStore(path)
}

// NewStaticManifestStore returns an in-memory store that starts from a manifest that the caller trusts.
func NewStaticManifestStore(manifest *Manifest) *ManifestStore {
	return newManifestStore(Network{}, manifest)
}

// Get returns the current manifest, or nil.
func (s *ManifestStore) Get() *Manifest { return s.current.Load().manifest }

// GetSigned returns the signed encoding of the current manifest, or nil.
func (s *ManifestStore) GetSigned() []byte { return s.current.Load().signed }

// Subscribe calls callback with the current manifest, if any, and with each later one.
func (s *ManifestStore) Subscribe(callback func(*Manifest)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callbacks = append(s.callbacks, callback)
	if manifest := s.Get(); manifest != nil {
		callback(manifest)
	}
}

// ListWarnings reports a failing disk, and a release that is newer than ownVersion.
func (s *ManifestStore) ListWarnings(release Release, ownVersion string) (warnings []string) {
	if err := s.GetStorageError(); err != nil {
		warnings = append(warnings, err.Error())
	}
	if notice := release.DescribeUpgrade(ownVersion); notice != "" {
		warnings = append(warnings, notice)
	}
	return warnings
}

// Announce records that a directory has the manifest with revision. It never blocks.
func (s *ManifestStore) Announce(revision uint64) {
	if revision > max(s.Get().GetRevision(), s.announcedRevision.Load()) {
		s.announcedRevision.Store(revision)
		select {
		case s.announcements <- struct{}{}:
		default:
		}
	}
}

// Announcements receives a value after Announce with a newer revision.
func (s *ManifestStore) Announcements() <-chan struct{} { return s.announcements }

// TakeAnnouncement returns and forgets the announced revision, or zero.
func (s *ManifestStore) TakeAnnouncement() uint64 { return s.announcedRevision.Swap(0) }

func (s *ManifestStore) getTrustedNetwork() Network {
	if current := s.Get(); current != nil {
		return current.GetNetwork()
	}
	return s.network
}

// Update verifies signed and applies it if it succeeds the current manifest. See ErrOutdatedManifest and ErrConflict.
func (s *ManifestStore) Update(signed []byte) error { return s.Overrule(signed, Version{}) }

// Overrule is Update, except that a manifest with the version decided also replaces one that it conflicts with.
func (s *ManifestStore) Overrule(signed []byte, decided Version) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	trusted := s.getTrustedNetwork()
	next, err := VerifyManifest(signed, trusted.RootKey)
	if err == nil {
		err = next.RootChain.checkPrefix(trusted.ChainPrefix)
	}
	if err != nil {
		return err
	}
	if current := s.Get(); current != nil {
		switch err := current.checkSuccessor(next); {
		case errors.Is(err, ErrConflict) && next.GetVersion() == decided:
		case err != nil:
			return err
		case next.GetRevision() > current.GetRevision() && !next.HasPolicy():
			// The known revocations stay in force until the policy arrives.
			next.Policy, next.RevokedUsers = current.Policy, current.RevokedUsers
		case next.RootChain == nil && next.Serial == current.Serial && !reflect.DeepEqual(next, current):
			return fmt.Errorf("%w: both have serial %d", ErrConflict, next.Serial) // Format 1 has no hash.
		case !next.HasPolicy() || next.GetVersion() == current.GetVersion():
			return nil
		}
	}
	s.scheduleWrite(signed)
	s.current.Store(&storedManifest{next, signed})
	for _, callback := range s.callbacks {
		callback(next)
	}
	return nil
}
