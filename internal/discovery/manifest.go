package discovery

import (
	"bytes"
	"compress/gzip"
	"context"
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

// downloadManifest returns the directory's unverified manifest, or nil unless its revision is above that of known, which may be nil.
func (r *Replica) downloadManifest(ctx context.Context, known *identity.RecordSet) ([]byte, error) {
	path, revision := ManifestPath, uint64(0)
	if known != nil {
		path, revision = path+"?"+BaseParameter+"="+known.GetManifest().ComputeDigest(), known.GetManifest().GetRevision()
	}
	compressed, err := r.Call(ctx, http.MethodPost, path, strconv.AppendUint(nil, revision, 10))
	if err != nil || len(compressed) == 0 {
		return nil, err
	}
	return decodeDownload(compressed, known)
}

// decodeDownload reverses ManifestDownloads.GetDownload. known may be nil.
func decodeDownload(compressed []byte, known *identity.RecordSet) ([]byte, error) {
	content, err := DecompressManifest(compressed, identity.MaxPublicManifestSize)
	if err != nil || known == nil {
		return content, err
	}
	return applyDelta(known.GetSignedManifest(), content)
}

// DecompressManifest reverses CompressManifest, and returns at most maxSize bytes.
func DecompressManifest(compressed []byte, maxSize int64) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, fmt.Errorf("decompress manifest: %w", err)
	}
	return io.ReadAll(io.LimitReader(reader, maxSize))
}

// StoreDownloadedManifest verifies the result of ManifestDownloads.GetDownload, and merges it into store.
func StoreDownloadedManifest(store *identity.ManifestStore, compressed []byte) error {
	signed, err := decodeDownload(compressed, store.GetRecords())
	if err == nil {
		err = store.Update(identity.StripPolicy(signed))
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
	// Dial and Handshake are optional.
	Dial      DialFunc
	Handshake HandshakeFunc
	// GetConfirmationTime, unless nil, returns when another request last showed that Store is current. That saves Poll a connection.
	GetConfirmationTime func() time.Time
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
		err := f.fetchFrom(ctx, directories[index], isAnnounced)
		if errors.Is(err, errUnexpectedKey) && f.fetchFromAddresses(ctx, directories[index]) == nil {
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
func (f ManifestFetcher) fetchFromAddresses(ctx context.Context, directory identity.DirectoryEntry) error {
	return f.fetchFrom(ctx, identity.DirectoryEntry{Addresses: directory.Addresses}, true)
}

func (f ManifestFetcher) fetchFrom(ctx context.Context, directory identity.DirectoryEntry, requiresNewer bool) error {
	replica := NewReplica(directory, "", f.Dial)
	replica.handshake = f.Handshake
	defer replica.Close()
	switch signed, err := replica.downloadManifest(ctx, f.Store.GetRecords()); {
	case err != nil:
		return err
	case signed != nil:
		return f.Store.Update(identity.StripPolicy(signed)) // The server may be unauthenticated, and hold a replaced key.
	case requiresNewer:
		return errStaleDirectory
	default:
		return nil
	}
}

// Poll calls Fetch at once, after each announcement or failure, and about every ten minutes, until ctx ends.
// While isUrgent, which may be nil, reports true, it does so more often. It returns once the store is written.
// A confirmation counts as a Fetch, and the first one gets about a second to arrive.
func (f ManifestFetcher) Poll(ctx context.Context, isUrgent func() bool, logger *slog.Logger) {
	var fetchTime time.Time
	var lastError error
	isAnnounced := f.GetConfirmationTime != nil && f.Store.Get() != nil && f.waitForFetch(ctx, minFetchDelay, nil, nil)
	for delay := minFetchDelay; ctx.Err() == nil; delay = min(2*delay, maxFetchDelay) {
		if f.GetConfirmationTime != nil && f.GetConfirmationTime().After(fetchTime) {
			fetchTime = f.GetConfirmationTime()
		}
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
