package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

const (
	// ManifestFileName is the name of the manifest, with its policy, in a state directory.
	ManifestFileName = "manifest.json"
	// OperatorLockFileName exists in the state directory in which the operator signs changes.
	OperatorLockFileName = "network.lock"
	// RootKeyFileName is the name of the key that signs the manifest.
	RootKeyFileName = "root.key"
	// PolicyKeyFileName is the name of the key that signs the policy.
	PolicyKeyFileName = "policy.key"
	// IssuerKeyFileName is the name of a key that signs invitations.
	IssuerKeyFileName = "issuer.key"
	// NodeKeyFileName is the name of the key of a gateway or directory.
	NodeKeyFileName = "node.key"
)

// ManifestStore holds the union of the manifests and records that a node has seen. It applies an update at once and writes it in
// the background, so that a full or slow disk delays no revocation and no failover. It is safe for concurrent use.
type ManifestStore struct {
	backgroundFile
	addRecords addRecordsFunc
	// loadError reports an unreadable file of an earlier release.
	loadError error
	// current is nil until the first update.
	current atomic.Pointer[RecordSet]
	// announcedRevision is the highest that a directory has announced since the last TakeAnnouncement.
	announcedRevision atomic.Uint64
	announcements     chan struct{}

	// mutex serializes updates and their callbacks.
	mutex     sync.Mutex
	network   Network
	callbacks []func(*Manifest)
	// deferredFiles holds stored content that the first manifest is merged with.
	deferredFiles [][]byte
}

func newManifestStore(network Network, addRecords addRecordsFunc) *ManifestStore {
	return &ManifestStore{network: network, addRecords: addRecords, announcements: make(chan struct{}, 1)}
}

// OpenStore loads the manifest at path, if there is one. An empty path keeps
// the store in memory. The zero Network trusts the first manifest.
func (n Network) OpenStore(path string) (*ManifestStore, error) {
	store := newManifestStore(n, (*RecordSet).addRecords)
	if path != "" {
		store.deferredFiles, store.loadError = readRetainedSnapshots(filepath.Dir(path))
	}
	return store.openPath(path)
}

// OpenPublicStore is OpenStore for a sender or relay. The store ignores all records, and so never replaces the file of a gateway or directory.
func (n Network) OpenPublicStore(path string) (*ManifestStore, error) {
	store, err := newManifestStore(n, func(s *RecordSet, _ []byte, _ Epoch, _ bool) (*RecordSet, error) { return s, nil }).openPath(path)
	if err == nil && HasAnyFile(filepath.Dir(path), NodeKeyFileName) {
		store.path = ""
	}
	return store, err
}

func (s *ManifestStore) openPath(path string) (*ManifestStore, error) {
	if path == "" {
		return s, nil
	}
	if err := s.loadFile(path); err != nil {
		return nil, fmt.Errorf("stored manifest %s: %w", path, err)
	}
	if isOperatorDirectory(filepath.Dir(path)) {
		// The file may hold unpublished revocations.
		s.writeError = fmt.Errorf("%s belongs to `lirra network`, so this node does not update it: give the node its own state directory", path)
	} else {
		s.path = path
	}
	return s, nil
}

// isOperatorDirectory ignores the lock file that a misdirected `lirra network` command leaves beside a node's key.
func isOperatorDirectory(directory string) bool {
	return HasAnyFile(directory, OperatorLockFileName) && (!HasAnyFile(directory, NodeKeyFileName) || HasAnyFile(directory, RootKeyFileName, PolicyKeyFileName, IssuerKeyFileName))
}

func (s *ManifestStore) loadFile(path string) error {
	signed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var set *RecordSet
	opened, encodedRecords, corruption := openFile(signed, nil)
	if corruption == nil && opened.manifest == nil {
		corruption = errNoManifest
	} else if corruption == nil {
		set, corruption = s.addRecords(newPublicSet(opened.manifest), encodedRecords, 0, true)
	}
	if err = corruption; err == nil {
		err = s.checkNetwork(set.base)
	}
	switch {
	case err == nil:
		s.setCurrent(s.mergeDeferredFiles(set))
		return nil
	case errors.Is(err, ErrOutdatedManifest): // The network string is from after a rotation of the root key.
		s.deferredFiles = append(s.deferredFiles, signed)
		return nil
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
	store := newManifestStore(Network{}, (*RecordSet).addRecords)
	store.current.Store(newPublicSet(manifest))
	return store
}

// GetRecordsWarning reports a stored file whose revocations are not in force, or a root rotation that senders do not follow. Otherwise it is nil.
func (s *ManifestStore) GetRecordsWarning() error {
	if s.loadError == nil && s.Get().HasUnconfirmedChanges() {
		return errors.New("a rotation of the root key lacks changes of the previous key, so senders and relays do not follow it: " +
			"with the root key, run `lirra network pull` and `publish`, or after a leak `publish --force`")
	}
	return s.loadError
}

// GetRecords returns the current set, or nil.
func (s *ManifestStore) GetRecords() *RecordSet { return s.current.Load() }

// Get returns the current manifest, or nil.
func (s *ManifestStore) Get() *Manifest {
	if set := s.current.Load(); set != nil {
		return set.GetManifest()
	}
	return nil
}

// GetSigned returns the encoding of the current manifest and records, or nil.
func (s *ManifestStore) GetSigned() []byte {
	if set := s.current.Load(); set != nil {
		return set.Encode()
	}
	return nil
}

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

// checkNetwork fails unless manifest continues the root chain of the network string.
func (s *ManifestStore) checkNetwork(manifest *Manifest) error {
	if s.network.RootKey != nil && !s.network.RootKey.Equal(manifest.getFirstRootKey()) {
		return errOtherNetwork
	} else if manifest.RootChain == nil && s.network.ChainPrefix.Length == 1 {
		return nil // The conversion of format 1 keeps the root key, and may be unpublished.
	}
	return manifest.RootChain.checkPrefix(s.network.ChainPrefix)
}

// Update merges content into the store. If its manifest is older than the stored one, the result is ErrOutdatedManifest, and its records still apply.
func (s *ManifestStore) Update(content []byte) error { return s.Merge(content, true) }

// Merge is Update, but without acceptsReplacedKeys it refuses the new records of keys that the stored manifest has replaced.
func (s *ManifestStore) Merge(content []byte, acceptsReplacedKeys bool) error {
	root := s.network.RootKey
	if manifest := s.Get(); manifest != nil {
		root = manifest.getFirstRootKey()
	}
	opened, encodedRecords, err := openFile(content, root) // Decoding a large upload needs no lock.
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.current.Load()
	base := previous
	if opened.manifest != nil {
		if base != nil && !base.base.getFirstRootKey().Equal(opened.manifest.getFirstRootKey()) {
			return errOtherNetwork
		} else if base == nil || base.base.RootChain == nil {
			if err := s.checkNetwork(opened.manifest); err != nil {
				return err
			}
		}
		if base == nil {
			first, err := (*Manifest)(nil).mergeManifest(opened.manifest, s.network.ChainPrefix.Length-1, !opened.hasRecords)
			if first == nil {
				return err
			}
			base = newPublicSet(first)
		}
	} else if base == nil {
		return errNoManifest
	}
	var minEpoch Epoch
	if !acceptsReplacedKeys {
		minEpoch = base.base.GetEpoch()
	}
	next, err := base.mergeDocuments(opened, encodedRecords, minEpoch, s.addRecords)
	if next != previous {
		next = s.mergeDeferredFiles(next)
		s.scheduleWriteFunc(func() error { return next.WriteFile(s.path) })
		s.setCurrent(next) // It follows the scheduling, so that Flush covers every set that GetRecords has returned.
	}
	if err == nil && previous != nil && opened.manifest != nil && next.base == previous.base && !opened.manifest.Includes(next.base) {
		return fmt.Errorf("%w: serial %d, stored %d", ErrOutdatedManifest, opened.manifest.Serial, next.base.Serial)
	}
	return err
}

func (s *ManifestStore) mergeDeferredFiles(set *RecordSet) *RecordSet {
	for _, content := range s.deferredFiles {
		// Its manifest has lost a vote, so it counts only if its records need its root chain. The result has every record that is valid in this network.
		opened, encodedRecords, _ := openFile(content, set.base.getFirstRootKey())
		var err error
		if set, err = s.addRecords(set, encodedRecords, 0, false); errors.Is(err, ErrUnknownSigner) {
			set, _ = set.mergeDocuments(opened, encodedRecords, 0, s.addRecords)
		}
	}
	s.deferredFiles = nil
	return set
}

func (s *ManifestStore) setCurrent(set *RecordSet) {
	manifest := set.GetManifest()
	s.current.Store(set)
	for _, callback := range s.callbacks {
		callback(manifest)
	}
}
