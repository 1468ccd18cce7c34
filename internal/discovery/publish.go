package discovery

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
)

// minorityDelay is how long a command waits for the other directories once more than half have succeeded.
const minorityDelay = 2 * time.Second

// ErrConflict reports that the operator must fetch the directories' changes before a publication.
var ErrConflict = errors.New("the directories have a change that this machine lacks")

var errLateAnswer = fmt.Errorf("no answer within %v of the majority's", minorityDelay)

// askMajority calls ask for each of count directories at once. It returns
// their errors, and an error of its own unless more than half succeeded.
func askMajority(ctx context.Context, count int, action string, ask func(ctx context.Context, index int) error) ([]error, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	results, finished := make([]error, count), make(chan int)
	for index := range count {
		go func() {
			results[index] = ask(ctx, index)
			finished <- index
		}()
	}
	successCount := 0
	for range count {
		if results[<-finished] != nil {
			continue
		}
		if successCount++; successCount == count/2+1 {
			defer time.AfterFunc(minorityDelay, func() { cancel(errLateAnswer) }).Stop()
		}
	}
	if successCount <= count/2 {
		return results, fmt.Errorf("%d of %d directories %s, but more than half must", successCount, count, action)
	}
	return results, nil
}

// uploadRecords succeeds once the directory's disk holds set. A directory takes large
// uploads and the records of replaced keys only with a current operator key, so a refused upload is repeated with each of keys.
func uploadRecords(ctx context.Context, directory identity.DirectoryEntry, set *identity.RecordSet, summary identity.Summary, keys []ed25519.PrivateKey) error {
	content := set.EncodeMissing(summary)
	for index := 0; ; index++ {
		var authorization string
		if index < len(keys) {
			authorization = BuildOperatorAuthorization(keys[index], directory.SigningKey)
		}
		replica := NewReplica(directory, authorization, nil)
		stored, err := parseRecordSummary(replica.Call(ctx, http.MethodPut, RecordsPath, content))
		// A directory that has restarted from an older disk since its summary needs more than content.
		if err == nil && !stored.Equal(set.GetSummary()) {
			stored, err = parseRecordSummary(replica.Call(ctx, http.MethodPut, RecordsPath, set.EncodeMissing(stored)))
		}
		if err == nil && stored.FirstEpoch > set.GetFirstEpoch() {
			err = fmt.Errorf("%w: `publish --force` on another machine has discarded the changes of this one's keys", ErrConflict)
		}
		replica.Close()
		if refusal, isRefusal := errors.AsType[*StatusError](err); !isRefusal || refusal.Code != http.StatusForbidden && refusal.RetryAfter == 0 || index >= len(keys)-1 {
			return err
		}
	}
}

// directoryCheck is a directory's state before a publication.
type directoryCheck struct {
	summary identity.Summary
	// manifest is the directory's signed manifest, unless that is the one to be published.
	manifest []byte
}

// checkDirectory fails for a rotation that would not take effect there, or would silently keep a change of the replaced root key.
func checkDirectory(ctx context.Context, entry identity.DirectoryEntry, set *identity.RecordSet) (check directoryCheck, err error) {
	replica, own := NewReplica(entry, "", nil), set.GetManifest()
	defer replica.Close()
	if check.summary, err = parseRecordSummary(replica.Call(ctx, http.MethodGet, SummaryPath, nil)); err != nil || check.summary.Manifest == own.GetVersion() {
		return check, err
	}
	signed, err := replica.downloadManifest(ctx, nil)
	if err != nil {
		return check, err
	}
	theirs, err := identity.VerifyManifest(signed, own.GetNetwork().RootKey)
	if err != nil {
		return check, err
	}
	switch rootIndex := theirs.GetEpoch().GetRootIndex(); {
	case own.RootChain.ConflictsWith(theirs.RootChain):
		return check, fmt.Errorf("%w: %w", ErrConflict, identity.ErrOtherSuccessor)
	case own.HasIneffectiveRotation(theirs):
		return check, fmt.Errorf("%w: another machine has also replaced the policy key; if that key has leaked, repeat `rotate-policy-key` instead of `pull`", ErrConflict)
	case rootIndex < own.GetEpoch().GetRootIndex() && rootIndex >= set.GetFirstEpoch().GetRootIndex() && !own.Includes(theirs):
		return check, fmt.Errorf("%w: the replaced root key has signed manifest %d; if that key has leaked, use --force", ErrConflict, theirs.Serial)
	}
	check.manifest = signed
	return check, nil
}

// PublishToMajority sends each directory what it lacks of set, and succeeds once more than half of them have stored the union.
// It returns the union with their manifests, which lists them, and the result of each. It sends nothing unless more than half can accept it.
func PublishToMajority(ctx context.Context, set *identity.RecordSet, keys ...ed25519.PrivateKey) (*identity.Manifest, []error, error) {
	manifest, serial := set.GetManifest(), set.GetManifest().GetLatestSerial()
	checks, newest := make([]directoryCheck, len(manifest.Directories)), set
	checkDirectories := func() ([]error, error) {
		return askMajority(ctx, len(checks), "can accept it", func(ctx context.Context, index int) (err error) {
			checks[index], err = checkDirectory(ctx, manifest.Directories[index], set)
			return err
		})
	}
	failures, err := checkDirectories()
	// A restart closes the previous port, so outdated nodes need a directory that keeps its address.
	if err != nil && slices.Contains(failures, nil) && requestListedPorts(ctx, manifest, set.GetSignedManifest(), failures) {
		failures, err = checkDirectories()
	}
	for _, check := range checks {
		if check.manifest != nil {
			newest, _ = newest.Merge(check.manifest, 0) // An invalid manifest leaves the set unchanged.
		}
	}
	if !reflect.DeepEqual(newest.GetManifest().Directories, manifest.Directories) {
		return PublishToMajority(ctx, newest, keys...) // Starting gateways ask a majority of the newer list.
	} else if err != nil {
		return manifest, failures, fmt.Errorf("manifest %d was not sent: %w", serial, err)
	}
	results, err := askMajority(ctx, len(checks), "stored it", func(ctx context.Context, index int) error {
		// A slow directory is needed if one of the first majority fails to store the records.
		if failures[index] != nil && !errors.Is(failures[index], errLateAnswer) {
			return failures[index]
		}
		return uploadRecords(ctx, manifest.Directories[index], set, checks[index].summary, keys)
	})
	if err != nil {
		err = fmt.Errorf("manifest %d may or may not take effect: %w", serial, err)
	}
	return newest.GetManifest(), results, err
}
