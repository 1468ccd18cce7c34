package discovery

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net/http"
	"reflect"
	"sync"
	"time"

	"lirra.example/lirra/internal/identity"
)

const (
	versionPollInterval = 500 * time.Millisecond
	// downloadWaitDuration is how long a node waits for its download from one directory before it starts another.
	downloadWaitDuration = 3 * time.Second
)

// Replicator keeps the manifest and policy of a gateway or directory equal to those of all directories:
// it fetches newer ones, passes its own to directories that lack them, and follows the majority in a conflict.
type Replicator struct {
	key    ed25519.PrivateKey
	store  *identity.ManifestStore
	logger *slog.Logger
	// downloadSlot holds a value during a download.
	downloadSlot chan struct{}
	confirmed    chan struct{}
	confirm      func()

	mutex sync.Mutex
	// versions holds, by signing key, the last answer of each directory that answers.
	versions map[string]identity.Version
}

// NewReplicator returns the replicator of the node with key. The store must hold a manifest. The logger may be nil.
func NewReplicator(key ed25519.PrivateKey, store *identity.ManifestStore, logger *slog.Logger) *Replicator {
	confirmed := make(chan struct{})
	return &Replicator{
		key: key, store: store, logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), downloadSlot: make(chan struct{}, 1),
		confirmed: confirmed, confirm: sync.OnceFunc(func() { close(confirmed) }), versions: map[string]identity.Version{},
	}
}

// Confirmed is closed once the store has every change of at least half of the directories.
// Publishing needs more than half, so the store then has every published change.
func (r *Replicator) Confirmed() <-chan struct{} { return r.confirmed }

// IsIsolated reports whether no directory answers with the key that the manifest lists for it.
func (r *Replicator) IsIsolated() bool {
	return r.countDirectories(r.store.Get(), func(identity.Version) bool { return true }) == 0
}

// Run replicates until ctx ends.
func (r *Replicator) Run(ctx context.Context) {
	for ctx.Err() == nil {
		r.followDirectories(ctx, r.store.Get().Directories)
	}
}

// followDirectories returns when the manifest lists other directories.
func (r *Replicator) followDirectories(ctx context.Context, directories []identity.DirectoryEntry) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, entry := range directories {
		if !entry.SigningKey.Equal(identity.GetPublicKey(r.key)) {
			group.Go(func() { r.followDirectory(ctx, entry) })
		}
	}
	for isCurrent := true; isCurrent; {
		isCurrent = sleep(ctx, versionPollInterval) && reflect.DeepEqual(r.store.Get().Directories, directories)
	}
}

func (r *Replicator) followDirectory(ctx context.Context, entry identity.DirectoryEntry) {
	poll := repeatedCall{replica: NewReplica(entry, BuildOperatorAuthorization(r.key, entry.SigningKey), nil)}
	defer poll.replica.Close()
	for isFailing := false; ctx.Err() == nil; sleep(ctx, versionPollInterval) {
		version, err := parseVersion(poll.send(ctx, http.MethodGet, VersionPath, nil))
		if r.recordVersion(entry, version); err == nil {
			err = r.reconcile(ctx, poll.replica, version)
		}
		if manifest := r.store.Get(); 2*r.countDirectories(manifest, manifest.DescendsFrom) >= max(len(manifest.Directories), 1) {
			r.confirm()
		}
		if err != nil && !isFailing && ctx.Err() == nil {
			r.logger.Warn("cannot exchange the manifest", "directory", entry.Name, "error", err)
		}
		if isFailing = err != nil; errors.Is(err, identity.ErrConflict) || errors.Is(err, identity.ErrOutdatedManifest) {
			sleep(ctx, downloadWaitDuration) // The next download would be as useless.
		}
	}
}

// recordVersion takes the zero version for a directory that did not answer or has no policy.
func (r *Replicator) recordVersion(entry identity.DirectoryEntry, version identity.Version) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.versions[string(entry.SigningKey)] = version
}

func (r *Replicator) countDirectories(manifest *identity.Manifest, isMatch func(identity.Version) bool) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range manifest.Directories {
		if version := r.versions[string(entry.SigningKey)]; version != (identity.Version{}) && isMatch(version) {
			count++
		}
	}
	return count
}

// reconcile exchanges manifests with a directory that has reported version.
func (r *Replicator) reconcile(ctx context.Context, replica *Replica, version identity.Version) error {
	manifest := r.store.Get()
	own := manifest.GetVersion()
	isMajority := 2*r.countDirectories(manifest, func(other identity.Version) bool { return other == version }) > len(manifest.Directories)
	switch hasManifest := replica.revision.Load() <= manifest.GetRevision(); {
	case hasManifest && !manifest.IsOperatorKey(identity.GetPublicKey(r.key)):
		return nil // A removed node receives no policy.
	case hasManifest && manifest.DescendsFrom(version):
		if version == own {
			return nil
		}
		_, err := replica.Call(ctx, http.MethodPut, ManifestPath+"?"+AsyncParameter, r.store.GetSigned())
		return err
	case isMajority:
		return r.download(ctx, replica, manifest, version)
	default:
		return r.download(ctx, replica, manifest, identity.Version{})
	}
}

// download replaces outdated, unless a download from another directory does so first.
func (r *Replicator) download(ctx context.Context, replica *Replica, outdated *identity.Manifest, decided identity.Version) error {
	select {
	case r.downloadSlot <- struct{}{}:
		defer func() { <-r.downloadSlot }()
	case <-time.After(downloadWaitDuration):
	}
	if r.store.Get() != outdated {
		return nil
	}
	signed, err := replica.downloadManifest(ctx, 0)
	if err != nil {
		return err
	}
	return r.store.Overrule(signed, decided)
}
