package identity

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
)

const (
	versionHashSize = 8
	// maxHistoryLength bounds the predecessors that a policy names. Older ones are judged by their revocations.
	maxHistoryLength = 1 << 14
	// maxMergedCount bounds Policy.Merged.
	maxMergedCount = 256
)

var (
	// ErrOutdatedManifest reports a valid manifest that the stored one has replaced.
	ErrOutdatedManifest = errors.New("manifest is older than the stored one")
	// ErrConflict reports a valid manifest that lacks a change of the stored one, as after the restore of a backup.
	ErrConflict = errors.New("manifest does not descend from the stored one")
)

// Version identifies one change of a network: a manifest together with its policy.
// A manifest whose policy is absent has the zero Version.
type Version struct {
	// Epoch grows with each rotation of the root key or the policy key.
	Epoch  uint32 `json:"epoch"`
	Serial uint64 `json:"serial"`
	Hash   uint64 `json:"hash,string"`
}

// VersionReport is a directory's answer to a request for its version.
type VersionReport struct {
	Version
	// Published is the last version that the directory knows to be published, or zero. Release eb34efd omits it.
	Published *Version `json:"published,omitempty"`
	// ForcedEpoch is the highest epoch that `publish --force` is known to have sent.
	ForcedEpoch uint32 `json:"forced_epoch,omitempty"`
}

// GetPublished returns Published, or without it the directory's version, which may be published.
func (r VersionReport) GetPublished() Version { return *cmp.Or(r.Published, &r.Version) }

// getEpoch puts the root chain first, so that nothing signed with a leaked key outranks its replacement.
func (m *Manifest) getEpoch() uint32 {
	return uint32(max(m.RootChain.Len()-1, 0))<<16 | uint32(m.PolicyKeyIndex)
}

// GetRevision orders the manifests of a network, without regard to their policies.
func (m *Manifest) GetRevision() uint64 { return uint64(m.getEpoch())<<32 | m.Serial }

// GetLatestSerial returns the serial of the last change to the manifest or its policy.
func (m *Manifest) GetLatestSerial() uint64 { return max(m.Serial, m.Policy.Serial) }

// HasPolicy reports whether the manifest came with its revocations. Senders and relays receive none.
func (m *Manifest) HasPolicy() bool { return m.PolicyKey == nil || m.policyHash != 0 }

// GetVersion returns the version of a verified manifest.
func (m *Manifest) GetVersion() Version {
	if !m.HasPolicy() {
		return Version{}
	}
	return Version{m.getEpoch(), m.GetLatestSerial(), m.policyHash}
}

func computeVersionHash(policyContent []byte) uint64 {
	digest := sha256.Sum256(policyContent)
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// DescendsFrom reports whether version is that of the manifest or of one of its predecessors.
// Format 1 has no hashes, so each of its lower serials counts as a predecessor.
func (m *Manifest) DescendsFrom(version Version) bool {
	own := m.GetVersion()
	if m.HasPolicy() && version.Epoch <= own.Epoch && slices.Contains(m.Policy.Merged, version) {
		return true
	}
	if version.Serial >= own.Serial || version.Epoch > own.Epoch {
		return version == own
	}
	return m.getHistoryHash(version.Serial) == version.Hash
}

// getHistoryHash returns the hash of the manifest or predecessor with serial, which must not exceed the latest one. It is zero beyond the history.
func (m *Manifest) getHistoryHash(serial uint64) uint64 {
	switch distance, history := m.GetLatestSerial()-serial, m.Policy.History; {
	case distance == 0:
		return m.policyHash
	case distance > uint64(len(history)/versionHashSize):
		return 0
	default:
		return binary.BigEndian.Uint64(history[len(history)-int(distance)*versionHashSize:])
	}
}

// findCommonSerial returns the serial of the last version that is in the histories of both manifests, or zero. It ignores Policy.Merged.
func (m *Manifest) findCommonSerial(other *Manifest) uint64 {
	for serial := min(m.GetLatestSerial(), other.GetLatestSerial()); serial > 0; serial-- {
		if hash, otherHash := m.getHistoryHash(serial), other.getHistoryHash(serial); hash == 0 || otherHash == 0 {
			break
		} else if hash == otherHash {
			return serial
		}
	}
	return 0
}

// IsBeyondHistory reports whether version is older than the manifest's history, which then cannot show whether it is a predecessor.
func (m *Manifest) IsBeyondHistory(version Version) bool {
	own := m.GetVersion()
	return version.Epoch <= own.Epoch && version.Serial < own.Serial && own.Serial-version.Serial > uint64(len(m.Policy.History)/versionHashSize)
}

// Succeeds reports whether the manifest descends from other and has no lower revision.
// Beyond the history, it takes the presence of other's revocations for descent.
func (m *Manifest) Succeeds(other *Manifest) bool {
	version := other.GetVersion()
	return m.GetRevision() >= other.GetRevision() && (m.DescendsFrom(version) || m.RootChain != nil && m.IsBeyondHistory(version) && m.HasRevocationsOf(other))
}

// HasRevocationsOf reports whether the manifest revokes every unexpired certificate that other revokes.
func (m *Manifest) HasRevocationsOf(other *Manifest) bool {
	return len(m.listMissingRevocations(other)) == 0
}

// listMissingRevocations returns the revocations of unexpired certificates, and the removals of issuers, that other has and m lacks.
func (m *Manifest) listMissingRevocations(other *Manifest) RevocationList {
	missing := other.RemoveRestorations(other.ListRevocations().Subtract(m.ListRevocations()))
	missing.Add(m.ListUnrecordedRemovals(other)...)
	return missing
}

// HasChangesOf reports whether the manifest succeeds other and has its revocations.
func (m *Manifest) HasChangesOf(other *Manifest) bool {
	return m.Succeeds(other) && m.HasRevocationsOf(other)
}

// Extends is HasChangesOf, but false if other is a merged fork or beyond the history, so that only its revocations are certain.
func (m *Manifest) Extends(other *Manifest) bool {
	return m.HasChangesOf(other) && m.DescendsFrom(other.GetVersion()) && !slices.Contains(m.Policy.Merged, other.GetVersion())
}

// MergeFork adds the revocations of fork to the policy, which succeeds that of base, and makes it descend from fork.
func (p *Policy) MergeFork(base, fork *Manifest) {
	p.Revocations.Add(append(fork.RemoveRestorations(fork.ListRevocations()), base.ListUnrecordedRemovals(fork)...)...)
	for _, version := range append(slices.Clip(fork.Policy.Merged), fork.GetVersion()) {
		if !slices.Contains(p.Merged, version) {
			p.Merged = append(slices.Clip(p.Merged[max(len(p.Merged)+1-maxMergedCount, 0):]), version)
		}
	}
}

// checkSuccessor fails unless next may replace the manifest.
func (m *Manifest) checkSuccessor(next *Manifest) error {
	cause := ErrConflict
	switch {
	case next.GetRevision() >= m.GetRevision() && !next.HasPolicy() || next.Succeeds(m):
		return nil
	case !m.HasPolicy() || next.getEpoch() < m.getEpoch() || !next.HasPolicy() || m.DescendsFrom(next.GetVersion()):
		cause = ErrOutdatedManifest
	}
	return m.describeRefusal(cause, next)
}

func (m *Manifest) describeRefusal(cause error, next *Manifest) error {
	return fmt.Errorf("%w: serial %d, stored %d", cause, next.GetLatestSerial(), m.GetLatestSerial())
}

// BuildSuccessor returns a copy for editing, whose policy has the next serial and descends from the manifest.
// It moves the revocations of format 1 into that policy.
func (m *Manifest) BuildSuccessor() Manifest {
	next := *m
	next.Gateways, next.Directories, next.Issuers = slices.Clone(m.Gateways), slices.Clone(m.Directories), slices.Clone(m.Issuers)
	next.Policy.Revocations, next.RevokedUsers = m.ListRevocations(), nil
	next.Policy.Normalize()
	next.Policy.RemovedGateways = maps.Collect(maps.All(m.Policy.RemovedGateways))
	next.Policy.PreviousPorts = maps.Collect(maps.All(m.Policy.PreviousPorts))
	next.RemovedIssuers = slices.Clone(m.RemovedIssuers)
	history := binary.BigEndian.AppendUint64(slices.Clip(m.Policy.History), m.policyHash)
	next.Policy.Serial, next.Policy.History = m.GetLatestSerial()+1, history[max(len(history)-maxHistoryLength*versionHashSize, 0):]
	return next
}

// ListRevocations returns a copy of the revocations, in whichever format the manifest holds them.
func (m *Manifest) ListRevocations() RevocationList {
	var permanent []Revocation
	for _, user := range m.RevokedUsers {
		permanent = append(permanent, Revocation{User: user, IssuedBefore: maxTimestamp})
	}
	revocations := m.Policy.Revocations
	revocations.Add(permanent...)
	return revocations
}
