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

// DirectoryState is what the directories hold. Each element is a signed manifest with its policy.
type DirectoryState struct {
	// Published has every published change. It is nil if no single manifest is known to have them.
	Published []byte
	// Forks holds the manifests with changes that Published lacks.
	Forks [][]byte
}

type manifestAnswer struct {
	*identity.Manifest
	signed       []byte
	directoryKey ed25519.PublicKey
	// report was requested after signed, so it includes a `publish --force` of that manifest.
	report identity.VersionReport
}

var errUndecidedRotation = errors.New("the answering directories have conflicting policies with different keys, and the others decide " +
	"whether `publish --force` has discarded one: repeat the command when they answer, or repeat `publish --force`")

// FetchDirectoryState downloads the manifests of more than half of the directories. It starts with the directories
// of local, and follows a newer list. One of keys must be the published root key, policy key or an issuing key.
func FetchDirectoryState(ctx context.Context, local *identity.Manifest, keys []ed25519.PrivateKey) (DirectoryState, error) {
	answers, err := downloadAnswers(ctx, local, keys)
	if err != nil {
		if len(answers) == 0 && !errors.Is(err, errUnexpectedKey) {
			return DirectoryState{}, err
		}
		// Their keys or addresses may have been replaced.
		store := identity.NewStaticManifestStore(local)
		store.Announce(local.GetRevision() + 1)
		if (ManifestFetcher{Store: store}).Fetch(ctx) != nil || reflect.DeepEqual(store.Get().Directories, local.Directories) {
			return DirectoryState{}, err
		}
		return FetchDirectoryState(ctx, store.Get(), keys)
	}
	published, forks, err := classifyAnswers(answers, len(local.Directories))
	if published.Manifest != nil && published.GetRevision() > local.GetRevision() && !reflect.DeepEqual(published.Directories, local.Directories) {
		// Later changes needed only a majority of the newer list. If that has none left, the operator needs this result to repair it.
		if state, err := FetchDirectoryState(ctx, published.Manifest, keys); err == nil {
			return state, nil
		}
	}
	return DirectoryState{published.signed, forks}, err
}

// downloadAnswers also returns the answers if it fails because they are no majority.
func downloadAnswers(ctx context.Context, local *identity.Manifest, keys []ed25519.PrivateKey) ([]manifestAnswer, error) {
	directories, root := local.Directories, local.GetNetwork().RootKey
	answers := make([]manifestAnswer, len(directories))
	results, err := askMajority(ctx, len(directories), "sent their manifest", func(ctx context.Context, index int) error {
		for _, key := range keys {
			if answer, err := downloadAnswer(ctx, directories[index], key, root); err != nil || answer.HasPolicy() {
				answers[index] = answer
				return err
			}
		}
		return errors.New("the directory accepts no key of the state directory: pass a copy of its manifest.json with --manifest")
	})
	if err != nil {
		err = errors.Join(append([]error{err}, results...)...)
	}
	return slices.DeleteFunc(answers, func(answer manifestAnswer) bool { return answer.Manifest == nil }), err
}

// downloadAnswer authorizes itself with key. root is the network's first root key.
func downloadAnswer(ctx context.Context, directory identity.DirectoryEntry, key ed25519.PrivateKey, root ed25519.PublicKey) (answer manifestAnswer, err error) {
	replica := NewReplica(directory, BuildOperatorAuthorization(key, directory.SigningKey), nil)
	defer replica.Close()
	answer.directoryKey = directory.SigningKey
	if answer.signed, err = replica.downloadManifest(ctx, 0); err == nil {
		answer.report, err = parseVersionReport(replica.Call(ctx, http.MethodGet, VersionPath, nil))
	}
	if err == nil {
		answer.Manifest, err = identity.VerifyManifest(answer.signed, root)
	}
	return answer, err
}

// isPublishedAtOwnList reports whether more than half of the directories that a lists hold it, and it has every version that
// answers report as published. The list of the state directory may be an unpublished one.
func (a manifestAnswer) isPublishedAtOwnList(answers []manifestAnswer) bool {
	holderCount := 0
	for _, other := range answers {
		if published := other.report.GetPublished(); published != (identity.Version{}) && !a.DescendsFrom(published) {
			return false
		} else if other.GetVersion() == a.GetVersion() && a.FindDirectoryIndex(other.directoryKey) >= 0 {
			holderCount++
		}
	}
	return 2*holderCount > len(a.Directories)
}

// classifyAnswers returns the fields of DirectoryState for the answers of directoryCount directories.
func classifyAnswers(answers []manifestAnswer, directoryCount int) (published manifestAnswer, forks [][]byte, _ error) {
	// countMajority reports whether the matching answers are a majority, and whether they are one with the missing answers.
	countMajority := func(isMatch func(*identity.Manifest) bool) (isCertain, isPossible bool) {
		count := 0
		for _, answer := range answers {
			if isMatch(answer.Manifest) {
				count++
			}
		}
		return 2*count > directoryCount, 2*(count+directoryCount-len(answers)) > directoryCount
	}
	// A merge continues the first of equally long forks, and a directory of release eb34efd accepts only a continuation of its own.
	if index := slices.IndexFunc(answers, func(answer manifestAnswer) bool { return answer.report.Published == nil }); index > 0 {
		answers[0], answers[index] = answers[index], answers[0]
	}
	var newest []manifestAnswer
	var reports []identity.VersionReport
	for _, answer := range answers {
		reports = append(reports, answer.report)
		if !slices.ContainsFunc(newest, func(other manifestAnswer) bool { return other.HasChangesOf(answer.Manifest) }) {
			newest = append(slices.DeleteFunc(newest, func(other manifestAnswer) bool { return answer.HasChangesOf(other.Manifest) }), answer)
		}
	}
	publishedIndex, publishableCount, forcedEpoch := -1, 0, findForcedEpoch(reports, directoryCount)
	for _, answer := range newest {
		isDiscarded, mayBeDiscarded := countMajority(func(other *identity.Manifest) bool {
			return min(other.GetVersion().Epoch, forcedEpoch) > answer.GetVersion().Epoch
		})
		if isDiscarded {
			continue
		} else if mayBeDiscarded {
			return manifestAnswer{}, nil, errUndecidedRotation
		}
		// A publication in progress succeeds if a majority holds it or its predecessors.
		hasMajority, mayHaveMajority := countMajority(answer.Succeeds)
		if answer.isPublishedAtOwnList(answers) {
			hasMajority, mayHaveMajority = true, true
		}
		if hasMajority {
			published, publishedIndex = answer, len(forks)
		}
		if forks = append(forks, answer.signed); mayHaveMajority {
			publishableCount++
		}
	}
	if publishedIndex < 0 || publishableCount > 1 {
		return manifestAnswer{}, forks, nil
	}
	return published, slices.Delete(forks, publishedIndex, publishedIndex+1), nil
}
