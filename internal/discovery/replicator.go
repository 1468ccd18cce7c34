package discovery

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/identity"
)

const (
	versionPollInterval = 500 * time.Millisecond
	// downloadWaitDuration is how long a node waits for its download from one directory before it starts another.
	downloadWaitDuration = 3 * time.Second
	// keyFetchInterval limits the downloads from a directory that has another key than the listed one.
	keyFetchInterval = time.Second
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
	// versions holds, by signing key, the last answer of each directory that has ever answered. It is zero while that does not answer.
	versions map[string]identity.VersionReport
	// publishedForks holds the versions that a directory has reported as published, until a published one descends from them or no directory holds them.
	publishedForks map[identity.Version]bool
	// isRefreshed holds the signing keys of the directories that were polled since the last change of versions.
	isRefreshed map[string]bool
}

// NewReplicator returns the replicator of the node with key. The store must hold a manifest. The logger may be nil.
func NewReplicator(key ed25519.PrivateKey, store *identity.ManifestStore, logger *slog.Logger) *Replicator {
	confirmed := make(chan struct{})
	return &Replicator{
		key: key, store: store, logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), downloadSlot: make(chan struct{}, 1),
		confirmed: confirmed, confirm: sync.OnceFunc(func() { close(confirmed) }), versions: map[string]identity.VersionReport{},
		publishedForks: map[identity.Version]bool{}, isRefreshed: map[string]bool{},
	}
}

// Confirmed is closed once the store has every change of more than half of the directories. Publishing needs as
// many, so the store then has every published change, also if that has added or removed a directory.
func (r *Replicator) Confirmed() <-chan struct{} { return r.confirmed }

// IsIsolated reports whether no directory answers with the key that the manifest lists for it.
func (r *Replicator) IsIsolated() bool {
	return r.countDirectories(r.store.Get(), func(identity.Version) bool { return true }) == 0
}

// IsPolicyWithheld reports whether the manifest no longer lists this node, and most answering directories have a change that it lacks.
func (r *Replicator) IsPolicyWithheld() bool {
	manifest := r.store.Get()
	return !manifest.IsOperatorKey(identity.GetPublicKey(r.key)) &&
		2*r.countDirectories(manifest, manifest.DescendsFrom) < r.countDirectories(manifest, func(identity.Version) bool { return true })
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
	var last exchange
	var fetchTime time.Time
	for isFailing := false; ctx.Err() == nil; sleep(ctx, versionPollInterval) {
		err := r.pollDirectory(ctx, entry, &poll, &last)
		if errors.Is(err, errUnexpectedKey) && r.IsIsolated() && time.Since(fetchTime) > keyFetchInterval {
			_ = ManifestFetcher{Store: r.store}.fetchFromAddresses(ctx, entry, r.store.Get().GetRevision()) // err is logged below.
			fetchTime = time.Now()
		}
		if err != nil && !isFailing && ctx.Err() == nil {
			r.logger.Warn("cannot exchange the manifest", "directory", entry.Name, "error", err)
		}
		isFailing = err != nil
	}
}

// pollDirectory asks one directory for its version, and exchanges manifests with it if they differ.
func (r *Replicator) pollDirectory(ctx context.Context, entry identity.DirectoryEntry, poll *repeatedCall, last *exchange) error {
	report, err := parseVersionReport(poll.send(ctx, http.MethodGet, VersionPath, nil))
	if r.recordVersion(entry, report); err == nil {
		err = r.reconcile(ctx, poll.replica, report, last)
	}
	manifest := r.store.Get()
	own := manifest.GetVersion()
	ownCount := 0
	if manifest.FindDirectoryIndex(identity.GetPublicKey(r.key)) >= 0 {
		ownCount = 1
	}
	hasMajority := func(isMatch func(identity.Version) bool) bool {
		return 2*(ownCount+r.countDirectories(manifest, isMatch)) > len(manifest.Directories)
	}
	agreement := identity.Agreement{
		IsPublished:    hasMajority(func(other identity.Version) bool { return other == own }),
		HasKeyMajority: hasMajority(func(other identity.Version) bool { return other.Epoch == own.Epoch && manifest.DescendsFrom(other) }),
		IsUnanimous:    ownCount+r.countDirectories(manifest, manifest.DescendsFrom) == len(manifest.Directories),
		ForcedEpoch:    findForcedEpoch(r.listReports(manifest), len(manifest.Directories)),
	}
	agreement.IsUnanimous = r.resolveForks(manifest, agreement)
	r.store.RecordAgreement(own, agreement)
	if r.hasMajority(manifest, manifest.DescendsFrom) {
		r.confirm()
	}
	return err
}

// recordVersion takes the zero version for a directory that did not answer or has no policy.
func (r *Replicator) recordVersion(entry identity.DirectoryEntry, report identity.VersionReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, hasAnswered := r.versions[string(entry.SigningKey)]
	if report.Version != previous.Version {
		clear(r.isRefreshed)
	}
	r.isRefreshed[string(entry.SigningKey)] = true
	if hasAnswered || report.Version != (identity.Version{}) {
		r.versions[string(entry.SigningKey)] = report
	}
	if published := report.GetPublished(); published != (identity.Version{}) {
		r.publishedForks[published] = true
	}
}

// resolveForks updates publishedForks, and reports whether every fork of manifest has ended or lost a race.
// A directory that has stopped answering may hold the last copy of a change only if one has reported that change as published.
func (r *Replicator) resolveForks(manifest *identity.Manifest, agreement identity.Agreement) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(manifest.Directories), func(entry identity.DirectoryEntry) bool { return entry.SigningKey.Equal(identity.GetPublicKey(r.key)) })
	if slices.ContainsFunc(others, func(entry identity.DirectoryEntry) bool { return !r.isRefreshed[string(entry.SigningKey)] }) {
		return false // That directory may have received the fork since its answer.
	}
	maps.DeleteFunc(r.publishedForks, func(version identity.Version, _ bool) bool {
		if manifest.DescendsFrom(version) {
			return agreement.IsPublished
		}
		return agreement.IsUnanimous
	})
	return agreement.IsUnanimous || agreement.IsPublished && len(r.publishedForks) == 0 && !slices.ContainsFunc(others, func(entry identity.DirectoryEntry) bool {
		report, hasAnswered := r.versions[string(entry.SigningKey)]
		return !hasAnswered || report.Version != (identity.Version{}) && !manifest.DescendsFrom(report.Version)
	})
}

// listReports returns the answers of those directories of manifest that answer and have a policy.
func (r *Replicator) listReports(manifest *identity.Manifest) (reports []identity.VersionReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range manifest.Directories {
		if report := r.versions[string(entry.SigningKey)]; report.Version != (identity.Version{}) {
			reports = append(reports, report)
		}
	}
	return reports
}

func (r *Replicator) countDirectories(manifest *identity.Manifest, isMatch func(identity.Version) bool) (count int) {
	for _, report := range r.listReports(manifest) {
		if isMatch(report.Version) {
			count++
		}
	}
	return count
}

func (r *Replicator) hasMajority(manifest *identity.Manifest, isMatch func(identity.Version) bool) bool {
	return 2*r.countDirectories(manifest, isMatch) > len(manifest.Directories)
}

// exchangeInput holds the values that determine the result of a transfer to or from one directory.
type exchangeInput struct {
	own, reported, published, decided identity.Version
	ownRevision, reportedRevision     uint64
	forcedEpoch                       uint32
}

// exchange is a completed transfer. A fork can last for days, and repeating the transfer would be useless.
type exchange struct {
	input      exchangeInput
	err        error
	expiryTime time.Time
}

// reconcile exchanges manifests with a directory that has sent report, unless that would repeat last. It updates last.
func (r *Replicator) reconcile(ctx context.Context, replica *Replica, report identity.VersionReport, last *exchange) (err error) {
	manifest, version := r.store.Get(), report.Version
	input := exchangeInput{own: manifest.GetVersion(), reported: version, published: report.GetPublished(), ownRevision: manifest.GetRevision(), reportedRevision: replica.revision.Load()}
	if r.hasMajority(manifest, func(other identity.Version) bool { return other == version }) {
		input.decided = version
	}
	input.forcedEpoch = findForcedEpoch(r.listReports(manifest), len(manifest.Directories))
	if input == last.input && time.Now().Before(last.expiryTime) {
		return last.err
	}
	*last = exchange{}
	isDownload := input.reportedRevision > input.ownRevision || !manifest.DescendsFrom(version)
	if isDownload {
		err = r.download(ctx, replica, manifest, input)
	}
	if !isDownload && version != input.own || errors.Is(err, identity.ErrOutdatedManifest) && manifest.IsBeyondHistory(version) {
		_, err = replica.Call(ctx, http.MethodPut, ManifestPath+"?"+AsyncParameter, r.store.GetSigned())
	}
	if errors.Is(err, identity.ErrConflict) || errors.Is(err, identity.ErrOutdatedManifest) || err == nil && isDownload && r.store.Get() == manifest {
		*last = exchange{input, err, time.Now().Add(manifestPollInterval)}
	}
	return err
}

// download replaces outdated, unless a download from another directory does so first.
func (r *Replicator) download(ctx context.Context, replica *Replica, outdated *identity.Manifest, input exchangeInput) error {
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
	err = r.store.Overrule(signed, input.decided, input.forcedEpoch)
	if errors.Is(err, identity.ErrConflict) && input.reportedRevision > input.ownRevision && (input.reported == input.published || input.reported == input.decided) {
		err = r.store.Update(signed) // It is published, so it may end this node's listing or replace the root key that has listed the others.
	}
	return err
}
