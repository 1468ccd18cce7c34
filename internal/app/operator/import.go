package operator

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
)

// ReplacedManifestFileName keeps the manifest and records of which Import has discarded a part.
const ReplacedManifestFileName = "manifest.replaced.json"

// Import adds the manifests and records of contents. It reports whether that has ended a local revocation, ban or denial, through a
// checkpoint or the loss of an unpublished root key. With the root key, it signs concurrent manifests as one. If Import fails, the state directory is unchanged.
func (n *Network) Import(contents ...[]byte) (hasDiscardedRecords bool, _ error) {
	merged, err := n.selectRootChain(contents)
	if err != nil {
		return false, err
	}
	for _, content := range contents {
		if merged, err = merged.Merge(content, 0); err != nil && !errors.Is(err, identity.ErrOtherSuccessor) {
			return false, err
		}
	}
	if !merged.HasPolicy() {
		return false, errNoPolicy
	}
	if _, keyError := n.loadKey(rootRole, merged.GetManifest()); keyError == nil && merged.GetManifest().IsMerged() {
		if merged, err = n.signManifestChange(merged, func(next *identity.Manifest, _ *identity.Change) error {
			next.KeepUnpublishedRotation(n.manifest, mergeManifests(contents))
			return nil
		}); err != nil {
			return false, err
		}
	}
	if merged == n.set {
		return false, nil
	} else if merged.GetFirstEpoch() > n.set.GetFirstEpoch() || !bytes.HasPrefix(merged.GetManifest().RootChain, n.manifest.RootChain) {
		if err := n.set.WriteFile(n.getPath(ReplacedManifestFileName)); err != nil {
			return false, err
		}
		hasDiscardedRecords = lacksRestrictionsOf(&merged.GetManifest().Policy, &n.manifest.Policy)
	}
	return hasDiscardedRecords, n.commitChange(merged, nil)
}

// mergeManifests returns the union of the manifests in contents, which selectRootChain has verified.
func mergeManifests(contents [][]byte) *identity.Manifest {
	union, _ := identity.OpenRecordSet(identity.StripPolicy(contents[0]), nil)
	for _, content := range contents[1:] {
		union, _ = union.Merge(identity.StripPolicy(content), 0) // Another root chain is an error, and the result still has the rest.
	}
	return union.GetManifest()
}

// selectRootChain returns the local set. If most of contents name another successor of a root key, it returns the local changes of their keys
// under their root chain, because nodes accept no other.
func (n *Network) selectRootChain(contents [][]byte) (*identity.RecordSet, error) {
	otherCount := 0
	for _, content := range contents {
		public := identity.StripPolicy(content)
		set, err := identity.OpenRecordSet(public, n.manifest.GetNetwork().RootKey)
		if err != nil {
			return nil, err
		} else if !set.HasPolicy() && bytes.Equal(bytes.TrimSpace(content), public) {
			return nil, errNoPolicy
		} else if set.GetManifest().RootChain.ConflictsWith(n.manifest.RootChain) {
			if otherCount++; 2*otherCount > len(contents) {
				set, _ = set.Merge(content, 0)
				set, _ = set.Merge(n.set.Encode(), 0) // It reports the local chain, and the records of its further keys.
				return set, nil
			}
		}
	}
	return n.set, nil
}

func lacksRestrictionsOf(policy, other *identity.Policy) bool {
	rules, lost := slices.Sorted(slices.Values(policy.ListRules())), other.Revocations.Subtract(policy.Revocations)
	lost.RemoveExpired(time.Now())
	return len(lost) > 0 || slices.ContainsFunc(other.ListRules(), func(rule identity.Rule) bool {
		_, found := slices.BinarySearch(rules, rule)
		return !found
	})
}
