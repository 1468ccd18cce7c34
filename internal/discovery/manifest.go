package discovery

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
)

const manifestPollInterval = 10 * time.Minute

var errNoDirectory = errors.New("the network lists no directory")

// FetchManifest updates store from the first directory that answers. It asks the
// directories of the stored manifest in random order, then those in bootstrap.
func FetchManifest(ctx context.Context, store *identity.ManifestStore, bootstrap []identity.DirectoryEntry) error {
	var known []identity.DirectoryEntry
	if manifest := store.Get(); manifest != nil {
		known = manifest.Directories
	}
	directories, indexes := slices.Concat(known, bootstrap), rand.Perm(len(known))
	for _, index := range rand.Perm(len(bootstrap)) {
		indexes = append(indexes, len(known)+index)
	}
	if len(indexes) == 0 {
		return errNoDirectory
	}
	_, err := hedgeRequest(ctx, indexes, func(ctx context.Context, index int) (struct{}, error) {
		replica := NewReplica(directories[index], "", nil)
		defer replica.Close()
		return struct{}{}, replica.fetchManifest(ctx, store)
	}, func(error) bool { return false })
	return err
}

// PollManifest calls FetchManifest at once and then about every ten minutes, until
// ctx ends. While isUrgent, which may be nil, reports true, it does so more often.
func PollManifest(ctx context.Context, store *identity.ManifestStore, bootstrap []identity.DirectoryEntry, isUrgent func() bool, logger *slog.Logger) {
	var fetchedAt time.Time
	for delay := time.Second; ; delay = min(2*delay, 30*time.Second) {
		if store.Get() == nil || time.Since(fetchedAt) > manifestPollInterval || isUrgent != nil && isUrgent() {
			fetchedAt = time.Now()
			if err := FetchManifest(ctx, store, bootstrap); err != nil && ctx.Err() == nil {
				logger.Warn("cannot fetch the manifest", "error", err)
			}
		}
		if !sleep(ctx, delay/2+rand.N(delay)) {
			return
		}
	}
}

// PublishManifest uploads a signed manifest to one directory.
func PublishManifest(ctx context.Context, directory identity.DirectoryEntry, signed []byte) error {
	replica := NewReplica(directory, "", nil)
	defer replica.Close()
	_, err := replica.Call(ctx, http.MethodPut, ManifestPath, signed)
	return err
}

// sleep waits for duration and reports whether ctx is still live.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
