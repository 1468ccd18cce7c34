package identity

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
)

// maxHeadCount bounds the verifications of one download. Each machine or backup that changes the manifest without a `pull` adds one head.
const maxHeadCount = 64

var errTooManyHeads = fmt.Errorf("the concurrent manifests exceed the limit of %d, or of %d bytes: run `lirra network pull` with the root key", maxHeadCount, MaxPublicManifestSize)

// getHeads returns the signed manifests from which m results. None includes another, and normally there is one.
func (m *Manifest) getHeads() []*Manifest {
	if m.heads == nil {
		return []*Manifest{m}
	}
	return m.heads
}

// IsMerged reports whether m results from several concurrent manifests.
func (m *Manifest) IsMerged() bool { return m.heads != nil }

// HasUnconfirmedChanges reports whether m has changes of a replaced root key that the current one has not signed.
func (m *Manifest) HasUnconfirmedChanges() bool {
	return findFirstRootIndex(m.getHeads()) < m.getRootIndex()
}

// HasIneffectiveRotation reports whether m has replaced its policy key, but does not outrank the key of a concurrent replacement in other.
func (m *Manifest) HasIneffectiveRotation(other *Manifest) bool {
	_, isKnown := slices.BinarySearch(other.getHistory().Commands, m.getPolicyKeyStamp())
	return m.getPolicyKeyStamp() != 0 && !isKnown && other.PolicyKey != nil && !m.PolicyKey.Equal(other.PolicyKey) && m.getRootIndex() == other.getRootIndex() && m.PolicyKeyIndex <= other.PolicyKeyIndex
}

func (m *Manifest) getPolicyKeyStamp() stamp { return m.getHistory().Stamps[policyKeyStamp] }

// separatePolicyKey gives the policy key an epoch of its own if a concurrent one has the same, so that a checkpoint can discard that.
func (m *Manifest) separatePolicyKey() {
	isTied := func(head *Manifest) bool {
		return head.GetEpoch() == m.GetEpoch() && !head.PolicyKey.Equal(m.PolicyKey)
	}
	if slices.ContainsFunc(m.heads, isTied) {
		m.raisePolicyKey(m.PolicyKey)
	}
}

func (m *Manifest) raisePolicyKey(key ed25519.PublicKey) {
	if m.PolicyKeyIndex < math.MaxUint16 {
		m.PolicyKey, m.PolicyKeyIndex = key, m.PolicyKeyIndex+1
	}
}

// KeepUnpublishedRotation gives m, a successor of both arguments, the policy key of own if that is the later one and published lacks it.
// A key that the directories have known and replaced must not return whatever its stamp, because it may have leaked.
func (m *Manifest) KeepUnpublishedRotation(own, published *Manifest) {
	if own.HasIneffectiveRotation(published) && own.getPolicyKeyStamp() > published.getPolicyKeyStamp() && !m.PolicyKey.Equal(own.PolicyKey) {
		m.raisePolicyKey(own.PolicyKey)
	}
}

func findFirstRootIndex(heads []*Manifest) int {
	first := maxRootCount
	for _, head := range heads {
		first = min(first, head.getRootIndex())
	}
	return first
}

// selectHeads returns those of heads whose root keys have an index from first to last.
func selectHeads(heads []*Manifest, first, last int) (selected []*Manifest) {
	for _, head := range heads {
		if index := head.getRootIndex(); first <= index && index <= last {
			selected = append(selected, head)
		}
	}
	return selected
}

// compareHeads puts the newest keys first, and a manifest before all that it includes.
func compareHeads(a, b *Manifest) int {
	return cmp.Or(cmp.Compare(b.RootChain.Len(), a.RootChain.Len()), cmp.Compare(b.GetEpoch(), a.GetEpoch()),
		cmp.Compare(b.getPolicyKeyStamp(), a.getPolicyKeyStamp()), b.GetVersion().Compare(a.GetVersion()), bytes.Compare(b.signed, a.signed))
}

// mergeHeads returns the union of candidates, which are verified manifests of one network. It keeps the root chain of the first, or
// extends it. A manifest whose chain names another successor gives ErrOtherSuccessor, and counts if the kept chain has its root key:
// that key may sign any change, but must not choose its successor twice.
func mergeHeads(candidates []*Manifest) (_ *Manifest, chainError error) {
	trusted := candidates[0]
	for _, candidate := range candidates {
		if candidate.RootChain.ConflictsWith(trusted.RootChain) {
			chainError = ErrOtherSuccessor
		} else if len(candidate.RootChain) > len(trusted.RootChain) {
			trusted = candidate
		}
	}
	candidates = slices.Clone(candidates)
	slices.SortFunc(candidates, compareHeads)
	var heads []*Manifest
	var chainHead *Manifest
	for _, candidate := range candidates {
		isNeeded := candidate.RootKey.Equal(trusted.getRootKey(candidate.getRootIndex()))
		for _, head := range heads {
			isNeeded = isNeeded && !head.Includes(candidate) && candidate.getRootIndex() >= head.getHistory().FirstRootIndex
		}
		if chainHead == nil && bytes.Equal(candidate.RootChain, trusted.RootChain) {
			chainHead, isNeeded = candidate, true
		}
		if isNeeded {
			heads = append(heads, candidate)
		}
	}
	if len(heads) == 1 {
		return heads[0], chainError
	}
	merged := *heads[0]
	merged.RootChain, merged.History, merged.heads = trusted.RootChain, mergeHistories(heads), []*Manifest{chainHead}
	var e envelope
	_ = json.Unmarshal(chainHead.signed, &e) // It has format 2, because one manifest of format 1 always includes the other.
	for _, head := range heads {
		if head != chainHead {
			merged.heads, e.Concurrent = append(merged.heads, head), append(e.Concurrent, head.signed)
		}
	}
	merged.mergeEntries(heads)
	merged.signed, _ = json.Marshal(e) // Its contents were decoded before.
	if merged.hash = merged.History.computeHash(); merged.HasUnconfirmedChanges() {
		public, _ := mergeHeads(selectHeads(heads, 0, findFirstRootIndex(heads))) // An error leaves it nil only if the size is refused below.
		merged.publicRevision = cmp.Or(public, &merged).GetRevision()
	}
	if len(merged.signed) > MaxPublicManifestSize || len(heads) > maxHeadCount {
		return nil, errTooManyHeads
	}
	return &merged, chainError
}

// mergeManifest returns the union with the heads of other whose root keys have at least minRootIndex, or m if they add nothing. m may be nil.
//
// A sender or relay passes isPublic. It cannot tell whether a replaced key has signed before or after its replacement, so it uses one
// root key's manifests: those of the first key that other still has, until the operator has confirmed their changes with a later one.
func (m *Manifest) mergeManifest(other *Manifest, minRootIndex int, isPublic bool) (*Manifest, error) {
	added := selectHeads(other.getHeads(), minRootIndex, maxRootCount)
	if len(added) == 0 {
		return m, nil
	} else if isPublic {
		added = selectHeads(added, minRootIndex, findFirstRootIndex(added))
	}
	if m != nil {
		added = slices.Concat(m.getHeads(), added)
	}
	merged, err := mergeHeads(added)
	if errors.Is(err, ErrOtherSuccessor) && !merged.RootChain.ConflictsWith(other.RootChain) {
		err = nil // Both sides have kept the same chain against that head.
	}
	if merged != nil && isPublic {
		merged, _ = mergeHeads(selectHeads(merged.getHeads(), merged.getRootIndex(), maxRootCount)) // A part of the heads causes no further error.
	}
	if merged == nil || m != nil && m.signed != nil && bytes.Equal(merged.signed, m.signed) {
		return m, err
	}
	return merged, err
}
