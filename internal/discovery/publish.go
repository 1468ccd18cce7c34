package discovery

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
)

// The query parameters of a manifest upload.
const (
	// ForceParameter lets a key rotation replace a manifest from which it does not descend.
	ForceParameter = "force"
	// AsyncParameter asks for the response before the disk has the manifest.
	AsyncParameter = "async"
	// PublishedParameter states that more than half of the directories have stored the manifest.
	PublishedParameter = "published"
)

// minorityDelay is how long a command waits for the other directories once more than half have succeeded.
const minorityDelay = 2 * time.Second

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

// uploadManifest succeeds once the directory's disk holds signed. Only an upload with one of the directory's
// current operator keys is exempt from its limit, so a refused one is repeated with each of keys.
func uploadManifest(ctx context.Context, directory identity.DirectoryEntry, path string, signed []byte, keys []ed25519.PrivateKey) error {
	for authorization := ""; ; authorization, keys = BuildOperatorAuthorization(keys[0], directory.SigningKey), keys[1:] {
		replica := NewReplica(directory, authorization, nil)
		_, err := replica.Call(ctx, http.MethodPut, path, signed)
		replica.Close()
		if refusal, isRefusal := errors.AsType[*StatusError](err); isRefusal && refusal.Code == http.StatusConflict {
			return identity.ErrConflict
		} else if getRetryDelay(err) == 0 || len(keys) == 0 {
			return err
		}
	}
}

// checkDirectories fails unless more than half of the directories of manifest answer and, without isForced, hold its predecessors.
func checkDirectories(ctx context.Context, manifest *identity.Manifest, isForced bool) ([]error, error) {
	directories := manifest.Directories
	return askMajority(ctx, len(directories), "can accept it", func(ctx context.Context, index int) error {
		replica := NewReplica(directories[index], "", nil)
		defer replica.Close()
		report, err := parseVersionReport(replica.Call(ctx, http.MethodGet, VersionPath, nil))
		switch version := report.Version; {
		case err != nil || isForced:
			return err
		case version == identity.Version{}:
			return errors.New("the directory has not yet received the policy")
		case manifest.DescendsFrom(version) || manifest.IsBeyondHistory(version):
			return nil // The directory compares the revocations.
		case version.Serial > manifest.GetLatestSerial():
			return fmt.Errorf("%w, which has serial %d", identity.ErrOutdatedManifest, version.Serial)
		default:
			return fmt.Errorf("%w, which has serial %d", identity.ErrConflict, version.Serial)
		}
	})
}

// PublishToMajority uploads signed, which encodes manifest, and returns the result of each of its directories.
// It uploads nothing unless more than half of them hold predecessors, so a change that was once published stays.
// isForced omits that check; each directory still refuses a conflict that no key rotation outranks.
func PublishToMajority(ctx context.Context, manifest *identity.Manifest, signed []byte, isForced bool, keys ...ed25519.PrivateKey) ([]error, error) {
	directories := manifest.Directories
	checks, err := checkDirectories(ctx, manifest, isForced)
	// A restart closes the previous port, so outdated nodes need a directory that keeps its address.
	if err != nil && slices.Contains(checks, nil) && requestListedPorts(ctx, manifest, signed, checks) {
		checks, err = checkDirectories(ctx, manifest, isForced)
	}
	if err != nil {
		return checks, fmt.Errorf("manifest %d was not sent: %w", manifest.GetLatestSerial(), err)
	}
	results, err := askMajority(ctx, len(directories), "stored it", func(ctx context.Context, index int) error {
		// A slow directory is needed if one of the first majority fails to store the manifest.
		if checks[index] != nil && !errors.Is(checks[index], errLateAnswer) {
			return checks[index]
		}
		return uploadManifest(ctx, directories[index], fmt.Sprintf("%s?%s=%t", ManifestPath, ForceParameter, isForced), signed, keys)
	})
	if err != nil {
		return results, fmt.Errorf("manifest %d may or may not take effect: %w", manifest.GetLatestSerial(), err)
	}
	// A directory that misses this learns of the publication from its next poll of the others.
	_, _ = askMajority(ctx, len(directories), "know of the publication", func(ctx context.Context, index int) error {
		if results[index] != nil {
			return results[index]
		}
		return uploadManifest(ctx, directories[index], ManifestPath+"?"+PublishedParameter, signed, keys)
	})
	return results, nil
}
