package identity

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// MaxManifestSize bounds a signed manifest. It holds about 140,000 revocations.
	MaxManifestSize = 4 << 20
	// ManifestFileName is the manifest's name in a state directory.
	ManifestFileName = "manifest.json"
	manifestContext  = "lirra manifest 1"
)

// ErrOutdatedManifest reports a valid manifest whose serial is below that of the stored one.
var ErrOutdatedManifest = errors.New("manifest is older than the stored one")

type signedManifest struct {
	formatHeader
	Manifest  []byte `json:"manifest"`
	Signature []byte `json:"signature"`
}

func (m signedManifest) isSignedBy(key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, append([]byte(manifestContext), m.Manifest...), m.Signature)
}

// areValidAddresses reports whether there are 1 to 255 addresses, the most that a network string holds, and none is empty.
func areValidAddresses(addresses []netip.AddrPort) bool {
	return len(addresses) > 0 && len(addresses) <= math.MaxUint8 && !slices.Contains(addresses, netip.AddrPort{})
}

// SignManifest returns the signed encoding of manifest, with root's public key as its RootKey.
func SignManifest(manifest Manifest, root ed25519.PrivateKey) ([]byte, error) {
	manifest.RootKey = root.Public().(ed25519.PublicKey)
	manifest.RevokedUsers = slices.Compact(slices.Sorted(slices.Values(manifest.RevokedUsers)))
	content, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	signed, err := json.Marshal(signedManifest{formatHeader{formatVersion}, content, ed25519.Sign(root, append([]byte(manifestContext), content...))})
	if err == nil {
		_, err = VerifyManifest(signed, manifest.RootKey)
	}
	return signed, err
}

// VerifyManifest decodes a signed manifest. A nil root accepts the root key that
// the manifest names, which is safe only for a node's own stored copy.
func VerifyManifest(signed []byte, root ed25519.PublicKey) (*Manifest, error) {
	if len(signed) > MaxManifestSize {
		return nil, fmt.Errorf("manifest has %d bytes, more than the limit of %d", len(signed), MaxManifestSize)
	}
	var envelope signedManifest
	var manifest Manifest
	if err := decodeVersioned(signed, &envelope); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	// With a known root, unauthenticated content is never decoded: it can expand to many times its size.
	if root != nil && !envelope.isSignedBy(root) {
		return nil, errors.New("manifest belongs to another network, or its signature is invalid")
	}
	if err := json.Unmarshal(envelope.Manifest, &manifest); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	if root != nil && !root.Equal(manifest.RootKey) {
		return nil, errors.New("manifest belongs to another network: its root key differs")
	}
	if root == nil && !envelope.isSignedBy(manifest.RootKey) {
		return nil, errors.New("manifest signature is invalid")
	}
	for index, gateway := range manifest.Gateways {
		if gateway.ID == 0 || manifest.FindGateway(gateway.ID) != &manifest.Gateways[index] ||
			!areValidAddresses(gateway.Addresses) || len(gateway.SigningKey) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("gateway %q needs a unique non-zero ID, an address and a signing key", gateway.Name)
		}
	}
	for _, directory := range manifest.Directories {
		if !areValidAddresses(directory.Addresses) || len(directory.SigningKey) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("directory %q needs an address and a signing key", directory.Name)
		}
	}
	return &manifest, nil
}

type storedManifest struct {
	manifest *Manifest
	signed   []byte
}

// ManifestStore holds the newest manifest that a node has seen. It is safe for concurrent use.
type ManifestStore struct {
	path    string
	current atomic.Pointer[storedManifest]

	// mutex serializes updates and their callbacks.
	mutex     sync.Mutex
	root      ed25519.PublicKey
	callbacks []func(*Manifest)
}

// OpenManifestStore loads the manifest at path, if there is one. An empty path
// keeps the store in memory. A nil root takes the root key of the first manifest.
func OpenManifestStore(path string, root ed25519.PublicKey) (*ManifestStore, error) {
	store := &ManifestStore{root: root}
	store.current.Store(&storedManifest{})
	signed, err := os.ReadFile(path)
	if err == nil {
		err = store.Update(signed)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("stored manifest %s: %w", path, err)
	}
	store.path = path
	return store, nil
}

// NewStaticManifestStore returns an in-memory store that starts from a manifest that the caller trusts.
func NewStaticManifestStore(manifest *Manifest) *ManifestStore {
	store := &ManifestStore{root: manifest.RootKey}
	store.current.Store(&storedManifest{manifest: manifest})
	return store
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

// Update verifies signed and, if it is newer, stores it durably before anyone sees it.
func (s *ManifestStore) Update(signed []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	manifest, err := VerifyManifest(signed, s.root)
	if err != nil {
		return err
	}
	if current := s.Get(); current != nil && manifest.Serial < current.Serial {
		return fmt.Errorf("%w: serial %d, stored %d", ErrOutdatedManifest, manifest.Serial, current.Serial)
	} else if current != nil && manifest.Serial == current.Serial {
		return nil
	}
	if s.path != "" {
		if err := WriteFileAtomically(s.path, signed); err != nil {
			return err
		}
	}
	s.root = manifest.RootKey
	s.current.Store(&storedManifest{manifest, signed})
	for _, callback := range s.callbacks {
		callback(manifest)
	}
	return nil
}
