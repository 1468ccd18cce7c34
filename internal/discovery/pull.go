package discovery

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"reflect"
	"slices"

	"lirra.example/lirra/internal/identity"
)

// FetchMissingRecords returns, from more than half of the directories, the manifest of each and the records that local lacks.
// It starts with the directories of local, and follows a newer list. One of keys must be the published root key, policy key or an issuing key.
func FetchMissingRecords(ctx context.Context, local *identity.RecordSet, keys []ed25519.PrivateKey) ([][]byte, error) {
	known := local.GetSummary()
	known.Manifest = identity.Version{}
	store := identity.NewStaticManifestStore(local.GetManifest())
	var contents [][]byte
	for {
		manifest := store.Get()
		answers, err := downloadFromMajority(ctx, manifest.Directories, known, keys)
		for _, content := range answers {
			_ = store.Update(identity.StripPolicy(content)) // It only finds the newest list; the caller verifies the contents.
		}
		if len(answers) == 0 && (errors.Is(err, errUnexpectedKey) || errors.Is(err, errNoAcceptedKey)) {
			store.Announce(manifest.GetRevision() + 1) // The directories' keys may have been replaced.
			_ = ManifestFetcher{Store: store}.Fetch(ctx)
		}
		if !reflect.DeepEqual(store.Get().Directories, manifest.Directories) {
			if err == nil {
				contents = append(contents, answers...)
			}
			continue
		} else if err != nil && contents == nil {
			return nil, err
		}
		// If the newer list has no majority left, the operator needs the earlier answers to repair it.
		return append(contents, answers...), nil
	}
}

var errNoAcceptedKey = errors.New("the directory accepts no key of the state directory: pass a copy of its manifest.json with --manifest")

// downloadFromMajority also returns the answers if it fails because they are no majority.
func downloadFromMajority(ctx context.Context, directories []identity.DirectoryEntry, known identity.Summary, keys []ed25519.PrivateKey) ([][]byte, error) {
	answers := make([][]byte, len(directories))
	results, err := askMajority(ctx, len(directories), "sent their manifest", func(ctx context.Context, index int) (err error) {
		for _, key := range keys {
			replica := NewReplica(directories[index], BuildOperatorAuthorization(key, directories[index].SigningKey), nil)
			answers[index], err = replica.downloadRecords(ctx, known)
			replica.Close()
			if refusal, isRefusal := errors.AsType[*StatusError](err); !isRefusal || refusal.Code != http.StatusForbidden {
				return err
			}
		}
		return errNoAcceptedKey
	})
	if err != nil {
		err = errors.Join(append([]error{err}, results...)...)
	}
	return slices.DeleteFunc(answers, func(content []byte) bool { return content == nil }), err
}
