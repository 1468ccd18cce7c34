package identity

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// ErrOutdatedManifest reports a valid manifest that the stored one has replaced.
var ErrOutdatedManifest = errors.New("manifest is older than the stored one")

// Epoch is the index of a root key in its upper 16 bits, and that of a policy key in the others.
// Nothing that a leaked key has signed therefore outranks its replacement.
type Epoch uint32

// GetRootIndex returns the index of the epoch's root key in the root chain.
func (e Epoch) GetRootIndex() int { return int(e >> 16) }

// Version identifies a manifest.
type Version struct {
	Revision uint64 `json:"revision,string"`
	Hash     uint64 `json:"hash,string"`
}

// Compare orders versions.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Revision, other.Revision), cmp.Compare(v.Hash, other.Hash))
}

func (m *Manifest) getRootIndex() int { return max(m.RootChain.Len()-1, 0) }

// GetEpoch returns the epoch of the manifest's keys.
func (m *Manifest) GetEpoch() Epoch { return Epoch(m.getRootIndex())<<16 | Epoch(m.PolicyKeyIndex) }

// GetRevision returns a number that grows with each change that a sender receives, also with a concurrent one.
func (m *Manifest) GetRevision() uint64 {
	if m.publicRevision != 0 {
		return m.publicRevision
	} else if m.History == nil {
		return uint64(m.GetEpoch())<<32 | m.Serial
	}
	return uint64(m.GetEpoch())<<32 | min(m.History.Base.Revision&math.MaxUint32+uint64(len(m.History.Commands)), math.MaxUint32)
}

// GetVersion returns the version of a verified manifest.
func (m *Manifest) GetVersion() Version { return Version{m.GetRevision(), m.hash} }

// GetLatestSerial returns the serial of the last change to the manifest or its policy.
func (m *Manifest) GetLatestSerial() uint64 { return max(m.Serial, m.Policy.Serial) }

// HasPolicy reports whether the manifest came with its records. Senders and relays receive none.
func (m *Manifest) HasPolicy() bool { return m.PolicyKey == nil || m.Policy.hasManifestRecord }

// ComputeManifestDigest identifies the encoding of a public manifest.
func ComputeManifestDigest(signed []byte) string {
	return strconv.FormatUint(computeVersionHash(signed), 16)
}

// ComputeDigest is ComputeManifestDigest for the manifest's own encoding.
func (m *Manifest) ComputeDigest() string { return ComputeManifestDigest(m.signed) }

func (h *History) computeHash() uint64 {
	return computeVersionHash(fmt.Append(nil, h.Base, h.Commands))
}

func computeVersionHash(statement []byte) uint64 {
	digest := sha256.Sum256(statement)
	return binary.BigEndian.Uint64(digest[:]) | 1
}
