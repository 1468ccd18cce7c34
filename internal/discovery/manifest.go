package discovery

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"lirra.example/lirra/internal/identity"
)

const (
	manifestPollInterval = 10 * time.Minute
	minFetchDelay        = time.Second
	maxFetchDelay        = 30 * time.Second
)

var (
	errNoDirectory    = errors.New("the network lists no directory")
	errStaleDirectory = errors.New("the directory has no newer manifest")
)

// CompressManifest returns the form in which a signed manifest is downloaded.
func CompressManifest(signed []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(signed) // Writing to a bytes.Buffer cannot fail.
	_ = writer.Close()
	return compressed.Bytes()
}

// downloadManifest returns the directory's unverified manifest, or nil unless its revision is above knownRevision.
// The policy is included if the replica's authorization is that of an operator key.
func (r *Replica) downloadManifest(ctx context.Context, knownRevision uint64) ([]byte, error) {
	compressed, err := r.Call(ctx, http.MethodPost, ManifestPath, strconv.AppendUint(nil, knownRevision, 10))
	if err != nil || len(compressed) == 0 {
		return nil, err
	}
	return DecompressManifest(compressed, r.getResponseLimit())
}

// DecompressManifest reverses CompressManifest, and returns at most maxSize bytes.
func DecompressManifest(compressed []byte, maxSize int64) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, fmt.Errorf("decompress manifest: %w", err)
	}
	return io.ReadAll(io.LimitReader(reader, maxSize))
}

// StoreDownloadedManifest verifies the result of CompressManifest, and stores it unless store has a newer manifest.
func StoreDownloadedManifest(store *identity.ManifestStore, compressed []byte) error {
	signed, err := DecompressManifest(compressed, identity.MaxPublicManifestSize)
	if err == nil {
		err = store.Update(signed)
	}
	if errors.Is(err, identity.ErrOutdatedManifest) {
		return nil
	}
	return err
}

// ManifestFetcher downloads the manifest.
type ManifestFetcher struct {
	Store     *identity.ManifestStore
	Bootstrap []identity.DirectoryEntry
	// OperatorKey, unless nil, also fetches the policy from directories that have their listed key.
	OperatorKey ed25519.PrivateKey
	// HasReplicator means that a Replicator polls the directories of Store. It then decides on their conflicting manifests.
	HasReplicator bool
	// Dial and Handshake are optional.
	Dial      DialFunc
	Handshake HandshakeFunc
}

// Fetch updates Store from the first directory that answers and is not known to be outdated. It asks
// the directories of the stored manifest in random order, then those in Bootstrap. It sends no user's credential.
func (f ManifestFetcher) Fetch(ctx context.Context) error {
	var known []identity.DirectoryEntry
	var knownRevision uint64
	if manifest := f.Store.Get(); manifest != nil {
		known, knownRevision = manifest.Directories, manifest.GetRevision()
	}
	directories, indexes := slices.Concat(known, f.Bootstrap), rand.Perm(len(known))
	for _, index := range rand.Perm(len(f.Bootstrap)) {
		indexes = append(indexes, len(known)+index)
	}
	if len(indexes) == 0 {
		return errNoDirectory
	}
	isAnnounced := f.Store.TakeAnnouncement() > knownRevision
	_, err := hedgeRequest(ctx, indexes, func(ctx context.Context, index int) (struct{}, error) {
		err := f.fetchFrom(ctx, directories[index], knownRevision, isAnnounced)
		if errors.Is(err, errUnexpectedKey) && f.fetchFromAddresses(ctx, directories[index], knownRevision) == nil {
			err = nil
		}
		return struct{}{}, err
	}, func(err error) bool {
		// An overload would spread to the other replicas, but an unauthenticated refusal must not prevent failover.
		return getRetryDelay(err) > 0 && !errors.Is(err, ErrHandshakeRefused)
	})
	return err
}

// fetchFromAddresses accepts any key, because that of directory may have been replaced. Only a newer manifest, which is signed, can show that.
func (f ManifestFetcher) fetchFromAddresses(ctx context.Context, directory identity.DirectoryEntry, knownRevision uint64) error {
	return f.fetchFrom(ctx, identity.DirectoryEntry{Addresses: directory.Addresses}, knownRevision, true)
}

func (f ManifestFetcher) fetchFrom(ctx context.Context, directory identity.DirectoryEntry, knownRevision uint64, requiresNewer bool) error {
	var authorization string
	if f.OperatorKey != nil && directory.SigningKey != nil {
		authorization = BuildOperatorAuthorization(f.OperatorKey, directory.SigningKey)
	}
	replica := NewReplica(directory, authorization, f.Dial)
	replica.handshake = f.Handshake
	defer replica.Close()
	switch signed, err := replica.downloadManifest(ctx, knownRevision); {
	case err != nil:
		return err
	case signed != nil && f.isReplicated(directory):
		return f.Store.Overrule(signed, identity.Version{}, 0)
	case signed != nil:
		return f.Store.Update(signed)
	case requiresNewer:
		return errStaleDirectory
	default:
		return nil
	}
}

// isReplicated reports whether the node's Replicator polls directory, and so knows whether a conflicting manifest there is published.
func (f ManifestFetcher) isReplicated(directory identity.DirectoryEntry) bool {
	manifest := f.Store.Get()
	return f.HasReplicator && manifest != nil && slices.ContainsFunc(manifest.Directories, func(listed identity.DirectoryEntry) bool {
		return listed.SigningKey.Equal(directory.SigningKey) && slices.Equal(listed.Addresses, directory.Addresses)
	})
}

// Poll calls Fetch at once, after each announcement or failure, and about every ten minutes, until ctx ends.
// While isUrgent, which may be nil, reports true, it does so more often. It returns once the store is written.
func (f ManifestFetcher) Poll(ctx context.Context, isUrgent func() bool, logger *slog.Logger) {
	var fetchTime time.Time
	var lastError error
	for delay, isAnnounced := minFetchDelay, false; ctx.Err() == nil; delay = min(2*delay, maxFetchDelay) {
		if isAnnounced || lastError != nil || time.Since(fetchTime) > manifestPollInterval || isUrgent != nil && isUrgent() {
			err := f.Fetch(ctx)
			if err != nil && lastError == nil && ctx.Err() == nil {
				delay = minFetchDelay
				logger.Warn("cannot fetch the manifest", "error", err)
			}
			fetchTime, lastError = time.Now(), err
		}
		isAnnounced = f.waitForFetch(ctx, getRetryDelay(lastError)+delay/2+rand.N(delay), lastError, isUrgent)
	}
	if err := f.Store.Flush(); err != nil {
		logger.Warn("cannot store the manifest", "error", err)
	}
}

// waitForFetch waits for at most delay after a Fetch that returned lastError, and reports whether an announcement ended the wait.
func (f ManifestFetcher) waitForFetch(ctx context.Context, delay time.Duration, lastError error, isUrgent func() bool) bool {
	announcements := f.Store.Announcements()
	if lastError != nil {
		announcements = nil // They must not shorten the backoff.
	}
	var checks <-chan time.Time
	// A node can serve nothing without a manifest, so it backs off only from a directory's refusal.
	if _, isRefusal := errors.AsType[*StatusError](lastError); !isRefusal && isUrgent != nil && f.Store.Get() == nil {
		checks = time.Tick(minFetchDelay / 2)
	}
	for timeout := time.After(delay); ; {
		select {
		case <-ctx.Done():
		case <-announcements:
			return true
		case <-timeout:
			f.Store.RetryWrite()
		case <-checks:
			if !isUrgent() {
				continue
			}
		}
		return false
	}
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
