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
	summaryPollInterval = 500 * time.Millisecond
	// downloadWaitDuration is how long a node waits for its download from one directory before it starts another.
	downloadWaitDuration = 3 * time.Second
	// refusedExchangeInterval separates the repetitions of an exchange that either side has refused.
	refusedExchangeInterval = 5 * time.Second
	// keyFetchInterval limits the downloads from a directory that has another key than the listed one.
	keyFetchInterval = time.Second
)

// directoryStatus is the result of the last poll of a directory.
type directoryStatus int

const (
	// directorySilent also describes a directory that has no policy.
	directorySilent directoryStatus = iota
	directoryAhead
	directoryMerged
)

// Replicator keeps the records of a gateway or directory equal to those of all directories: it fetches what it lacks, and sends what they lack.
type Replicator struct {
	key    ed25519.PrivateKey
	store  *identity.ManifestStore
	logger *slog.Logger
	// downloadSlot holds a value during a download.
	downloadSlot chan struct{}
	confirmed    chan struct{}
	confirm      func()

	mutex sync.Mutex
	// statuses has the directories' signing keys as its keys.
	statuses map[string]directoryStatus
}

// NewReplicator returns the replicator of the node with key. The store must hold a manifest. The logger may be nil.
func NewReplicator(key ed25519.PrivateKey, store *identity.ManifestStore, logger *slog.Logger) *Replicator {
	confirmed := make(chan struct{})
	return &Replicator{
		key: key, store: store, logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), downloadSlot: make(chan struct{}, 1),
		confirmed: confirmed, confirm: sync.OnceFunc(func() { close(confirmed) }), statuses: map[string]directoryStatus{},
	}
}

// Confirmed is closed once the store has every record of more than half of the directories. Publishing needs as
// many, so the store then has every published change, also if that has added or removed a directory.
func (r *Replicator) Confirmed() <-chan struct{} { return r.confirmed }

// IsIsolated reports whether no directory answers with the key that the manifest lists for it.
func (r *Replicator) IsIsolated() bool {
	counts := r.countDirectories(r.store.Get())
	return counts[directoryAhead]+counts[directoryMerged] == 0
}

// IsPolicyWithheld reports whether the manifest no longer lists this node, and most answering directories have a change that it lacks.
func (r *Replicator) IsPolicyWithheld() bool {
	manifest := r.store.Get()
	counts := r.countDirectories(manifest)
	return !manifest.IsOperatorKey(identity.GetPublicKey(r.key)) && counts[directoryAhead] > counts[directoryMerged]
}

func (r *Replicator) countDirectories(manifest *identity.Manifest) (counts [directoryMerged + 1]int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range manifest.Directories {
		counts[r.statuses[string(entry.SigningKey)]]++
	}
	return counts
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
		isCurrent = sleep(ctx, summaryPollInterval) && reflect.DeepEqual(r.store.Get().Directories, directories)
	}
}

// directoryPoll is the state of the repeated exchange with one directory.
type directoryPoll struct {
	repeatedCall
	entry identity.DirectoryEntry
	// keyFetchTime is that of the last download from a server with another key.
	keyFetchTime time.Time
	// refusal is the error of the last exchange, between own and reported, which is not repeated before retryTime.
	refusal       error
	own, reported identity.Summary
	retryTime     time.Time
}

func (r *Replicator) newDirectoryPoll(entry identity.DirectoryEntry) *directoryPoll {
	return &directoryPoll{entry: entry, repeatedCall: repeatedCall{replica: NewReplica(entry, BuildOperatorAuthorization(r.key, entry.SigningKey), nil)}}
}

func (r *Replicator) followDirectory(ctx context.Context, entry identity.DirectoryEntry) {
	poll := r.newDirectoryPoll(entry)
	defer poll.replica.Close()
	for isFailing := false; ctx.Err() == nil; sleep(ctx, summaryPollInterval) {
		err := r.pollDirectory(ctx, poll)
		if err != nil && !isFailing && ctx.Err() == nil {
			r.logger.Warn("cannot exchange the manifest", "directory", entry.Name, "error", err)
		}
		isFailing = err != nil
	}
}

// pollDirectory asks one directory for its summary, and exchanges records with it if that differs from the node's.
func (r *Replicator) pollDirectory(ctx context.Context, poll *directoryPoll) error {
	reported, err := parseRecordSummary(poll.send(ctx, http.MethodGet, SummaryPath, nil))
	own, status := r.store.GetRecords().GetSummary(), directoryMerged
	switch {
	case err != nil || reported.Equal(own):
	case reported.Equal(poll.reported) && own.Equal(poll.own) && time.Now().Before(poll.retryTime):
		return poll.refusal
	default:
		if err = r.mergeFrom(ctx, poll, reported); err != nil {
			status = directoryAhead
		}
	}
	if !reported.HasPolicy {
		status = directorySilent
	}
	r.recordStatus(poll.entry, status)
	if set := r.store.GetRecords(); reported.Manifest != (identity.Version{}) && !reported.Equal(set.GetSummary()) {
		_, uploadError := poll.replica.Call(ctx, http.MethodPut, RecordsPath+"?"+AsyncParameter, set.EncodeMissing(reported))
		if err = cmp.Or(err, uploadError); isFinalRefusal(err) {
			poll.refusal, poll.own, poll.reported, poll.retryTime = err, own, reported, time.Now().Add(refusedExchangeInterval)
		}
	} else if errors.Is(err, errUnexpectedKey) && r.IsIsolated() && time.Since(poll.keyFetchTime) > keyFetchInterval {
		_ = ManifestFetcher{Store: r.store}.fetchFromAddresses(ctx, poll.entry) // The caller logs err.
		poll.keyFetchTime = time.Now()
	}
	return err
}

// isFinalRefusal reports whether the same exchange would fail with err again.
func isFinalRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*StatusError](err)
	return isRefusal && refusal.RetryAfter == 0 || errors.Is(err, identity.ErrOtherSuccessor) || errors.Is(err, identity.ErrUnknownSigner)
}

func (r *Replicator) recordStatus(entry identity.DirectoryEntry, status directoryStatus) {
	r.mutex.Lock()
	r.statuses[string(entry.SigningKey)] = status
	r.mutex.Unlock()
	if manifest := r.store.Get(); 2*r.countDirectories(manifest)[directoryMerged] > len(manifest.Directories) {
		r.confirm()
	}
}

// mergeFrom succeeds once the store has the set that reported describes. A download from another directory may bring it first.
func (r *Replicator) mergeFrom(ctx context.Context, poll *directoryPoll, reported identity.Summary) error {
	select {
	case r.downloadSlot <- struct{}{}:
		defer func() { <-r.downloadSlot }()
	case <-time.After(downloadWaitDuration):
	}
	own := r.store.GetRecords().GetSummary()
	if own.Equal(reported) {
		return nil
	}
	content, err := poll.replica.downloadRecords(ctx, own)
	if err == nil {
		err = r.store.Update(content)
	} else if isFinalRefusal(err) && reported.Manifest != own.Manifest {
		// A removed node receives no records, and learns of its removal from the public manifest.
		_ = ManifestFetcher{Store: r.store}.fetchFrom(ctx, poll.entry, false) // err names the cause.
	}
	if errors.Is(err, identity.ErrOutdatedManifest) {
		return nil
	}
	return err
}
