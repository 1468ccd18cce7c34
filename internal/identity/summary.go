package identity

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// maxPrefixCount exceeds the number of prefixes in the summary of a full set.
const maxPrefixCount = 16

// Summary describes a RecordSet in under a kilobyte, from which another node finds the records that the set may lack.
type Summary struct {
	Manifest Version `json:"manifest"`
	// HasPolicy is false if the set has only the public manifest, as on a node that has lost its disk.
	HasPolicy bool `json:"has_policy"`
	// FirstEpoch is that of the set's last checkpoint.
	FirstEpoch Epoch `json:"first_epoch,omitempty"`
	// Prefixes holds digests of all records but the newest 0, 1, 4, 16 and so on, shortest first.
	Prefixes []RecordPrefix `json:"prefixes"`
}

// RecordPrefix is the digest of a set's oldest records.
type RecordPrefix struct {
	RecordCount int    `json:"count"`
	Digest      []byte `json:"digest"`
}

// Equal reports whether both summaries describe the same set.
func (s Summary) Equal(other Summary) bool {
	return s.Manifest == other.Manifest && slices.EqualFunc(s.Prefixes, other.Prefixes, RecordPrefix.isEqual)
}

func (p RecordPrefix) isEqual(other RecordPrefix) bool {
	return p.RecordCount == other.RecordCount && bytes.Equal(p.Digest, other.Digest)
}

// HasPolicy is false if the set has only the public manifest.
func (s *RecordSet) HasPolicy() bool { return s.base.PolicyKey == nil || len(s.records) > 0 }

// GetSummary returns the summary of s.
func (s *RecordSet) GetSummary() Summary {
	s.summaryOnce.Do(func() { s.summary = s.buildSummary() })
	return s.summary
}

func (s *RecordSet) buildSummary() Summary {
	var prefixes []RecordPrefix
	for omittedCount := 0; omittedCount < len(s.records); omittedCount = max(4*omittedCount, 1) {
		prefixes = append(prefixes, RecordPrefix{RecordCount: len(s.records) - omittedCount})
	}
	slices.Reverse(prefixes)
	return Summary{s.base.GetVersion(), s.HasPolicy(), s.firstEpoch, s.computeDigests(prefixes)}
}

// computeDigests returns the prefixes of s with the record counts of requested, up to the first that is too high or not ascending.
func (s *RecordSet) computeDigests(requested []RecordPrefix) (prefixes []RecordPrefix) {
	hash, hashedCount := sha256.New(), 0
	for _, prefix := range requested[:min(len(requested), maxPrefixCount)] {
		if prefix.RecordCount <= hashedCount || prefix.RecordCount > len(s.records) {
			break
		}
		for ; hashedCount < prefix.RecordCount; hashedCount++ {
			hash.Write(s.records[hashedCount].id[:])
		}
		prefixes = append(prefixes, RecordPrefix{hashedCount, hash.Sum(nil)[:16]})
	}
	return prefixes
}

// EncodeMissing returns the argument of Merge with which the set that peer describes becomes a superset of s.
// It holds the records after the longest common prefix, and the manifest unless peer has the same.
func (s *RecordSet) EncodeMissing(peer Summary) []byte {
	commonCount, signed := 0, s.base.signed
	for index, prefix := range s.computeDigests(peer.Prefixes) {
		if prefix.isEqual(peer.Prefixes[index]) {
			commonCount = prefix.RecordCount
		}
	}
	if peer.Manifest == s.base.GetVersion() {
		signed = nil
	}
	return encodeFile(signed, s.records[commonCount:])
}
