package identity

import (
	"cmp"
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
	// RootKeyFileName is the name of the key that signs the manifest.
	RootKeyFileName = "root.key"
	// PolicyKeyFileName is the name of the key that signs the policy.
	PolicyKeyFileName = "policy.key"
	// IssuerKeyFileName is the name of a key that signs invitations.
	IssuerKeyFileName = "issuer.key"
	// NodeKeyFileName is the name of the key of a gateway or directory.
	NodeKeyFileName = "node.key"
)

type storedManifest struct {
	manifest  *Manifest
	signed    []byte
	forkError error
}

// ManifestStore holds the newest manifest that a node has seen. It applies an update at once and writes it in
// the background, so that a full or slow disk delays no revocation and no failover. It is safe for concurrent use.
type ManifestStore struct {
	backgroundFile
	hasNodeKeyFile bool
	current        atomic.Pointer[storedManifest]
	// report holds the result of nodePolicy.buildReport, or nil. It is stored before current.
	report atomic.Pointer[VersionReport]
	// announcedRevision is the highest that a directory has announced since the last TakeAnnouncement.
	announcedRevision atomic.Uint64
	announcements     chan struct{}

	// mutex serializes updates and their callbacks.
	mutex     sync.Mutex
	network   Network
	callbacks []func(*Manifest)
	// node and nodeFiles are nil on senders and relays.
	node      *nodePolicy
	nodeFiles *nodeFiles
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
	if isOperatorDirectory(filepath.Dir(path)) {
		// The file may hold unpublished revocations.
		store.writeError = fmt.Errorf("%s belongs to `lirra network`, so this node does not update it: give the node its own state directory", path)
	} else {
		store.path, store.hasNodeKeyFile = path, HasAnyFile(filepath.Dir(path), NodeKeyFileName)
	}
	return store, nil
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

// SetNodeKey makes the store that of the gateway or directory with key, which keeps its revocations in a fork. Call it before any update.
func (s *ManifestStore) SetNodeKey(key ed25519.PublicKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.node, s.nodeFiles = &nodePolicy{key: key}, newNodeFiles(&s.backgroundFile)
	if stored := *s.current.Load(); stored.manifest != nil {
		s.node = newNodePolicy(key, s.nodeFiles.loadState(stored))
		s.applyNodePolicy()
	}
}

// Flush waits until the latest content is durable, or its write has failed.
func (s *ManifestStore) Flush() error {
	if s.nodeFiles != nil {
		_ = s.nodeFiles.publishedFile.Flush() // The node works without that file.
	}
	return s.backgroundFile.Flush()
}

// GetForkError describes a fork that the operator must end, or returns nil.
func (s *ManifestStore) GetForkError() error { return s.current.Load().forkError }

// Get returns the current manifest, or nil.
func (s *ManifestStore) Get() *Manifest { return s.current.Load().manifest }

// GetVersionReport returns the version of the current manifest, and what the node knows of the publications.
func (s *ManifestStore) GetVersionReport() VersionReport {
	version := s.Get().GetVersion()
	report := *cmp.Or(s.report.Load(), &VersionReport{})
	report.Version = version
	return report
}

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

// getTrustedNetwork keeps the root chain of the network string while the current manifest has format 1.
func (s *ManifestStore) getTrustedNetwork() Network {
	switch current := s.Get(); {
	case current == nil:
		return s.network
	case current.RootChain == nil:
		return Network{RootKey: current.RootKey, ChainPrefix: s.network.ChainPrefix}
	default:
		return current.GetNetwork()
	}
}

// Update verifies signed and applies it if it succeeds the current manifest. See ErrOutdatedManifest and ErrConflict.
func (s *ManifestStore) Update(signed []byte) error {
	return s.applyUpdate(signed, Version{}, updateSource{})
}

// Overrule is Update, except that a manifest with the version decided also replaces one that it conflicts with.
// A version is decided if more than half of the directories hold it, or if `publish --force` sends it.
// A node accepts a manifest without a policy, or a conflicting root rotation that is neither decided nor forced, only from Update.
// A node discards published revocations only if their epoch is below forcedEpoch.
func (s *ManifestStore) Overrule(signed []byte, decided Version, forcedEpoch uint32) error {
	return s.applyUpdate(signed, decided, updateSource{isReplicated: true, forcedEpoch: forcedEpoch})
}

func (s *ManifestStore) applyUpdate(signed []byte, decided Version, source updateSource) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	trusted := s.getTrustedNetwork()
	next, err := VerifyManifest(signed, trusted.RootKey)
	if err != nil {
		return err
	}
	update, current := storedManifest{manifest: next, signed: signed}, s.Get()
	source.isDecided = next.HasPolicy() && next.GetVersion() == decided
	if next.RootChain == nil && trusted.ChainPrefix.Length == 1 && (current == nil || current.RootChain == nil) {
		trusted.ChainPrefix = ChainPrefix{} // The conversion of format 1 keeps the root key, and may be unpublished.
	}
	if current != nil && s.node != nil {
		return s.updateNode(update, source, cmp.Or(s.node.checkChain(next, trusted.ChainPrefix, source), s.node.checkUpdate(next, source)))
	} else if err := next.RootChain.checkPrefix(trusted.ChainPrefix); err != nil {
		return err
	}
	if s.node != nil {
		s.node = newNodePolicy(s.node.key, s.nodeFiles.createState(update))
		s.applyNodePolicy()
		return nil
	} else if current != nil {
		switch err := current.checkSuccessor(next); {
		case errors.Is(err, ErrConflict) && source.isDecided:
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
	// `lirra connect` takes no lock, and the file of a gateway or directory holds its revocations.
	if next.HasPolicy() || !s.hasNodeKeyFile {
		s.scheduleWrite(signed)
	}
	s.setCurrent(update)
	return nil
}

// updateNode applies the result of nodePolicy.checkUpdate, and returns that of Overrule.
func (s *ManifestStore) updateNode(update storedManifest, source updateSource, refusal error) error {
	switch {
	case errors.Is(refusal, errUnchanged):
		return nil
	case refusal == nil:
		s.node.acceptUpdate(update, source)
		s.applyNodePolicy()
	case s.node.recordRefusal(update, refusal, source):
		s.applyNodePolicy()
	}
	return refusal
}

// RecordAgreement applies the directories' agreement with version. It has no effect unless that is the current one.
func (s *ManifestStore) RecordAgreement(version Version, agreement Agreement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.node == nil || s.Get().GetVersion() != version || !s.Get().HasPolicy() {
		return
	}
	if s.node.recordAgreement(agreement) {
		s.applyNodePolicy()
	} else {
		s.storeNodeState()
	}
}

func (s *ManifestStore) storeNodeState() {
	s.nodeFiles.storeState(s.node.nodeState)
	s.report.Store(s.node.buildReport())
}

func (s *ManifestStore) applyNodePolicy() {
	s.storeNodeState()
	s.setCurrent(s.node.buildEnforced(s.nodeFiles))
}

func (s *ManifestStore) setCurrent(current storedManifest) {
	s.current.Store(&current)
	for _, callback := range s.callbacks {
		callback(current.manifest)
	}
}
