package identity

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"maps"
	"math"
	"slices"
	"time"
)

// NewRecordSet returns the set from which a new network's first SignManifest starts.
func NewRecordSet(root ed25519.PublicKey) *RecordSet {
	return newPublicSet(&Manifest{RootKey: root})
}

// SignChange returns the set with change as a further record. key is the current policy key or root key.
func (s *RecordSet) SignChange(change Change, key ed25519.PrivateKey) (*RecordSet, error) {
	return s.signRecord(change, key, s.GetManifest().GetLatestSerial()+1)
}

func (s *RecordSet) signRecord(change Change, key ed25519.PrivateKey, serial uint64) (*RecordSet, error) {
	if s.base.GetEpoch() < s.firstEpoch {
		return nil, errors.New("a checkpoint has discarded the manifest's keys: run `lirra network rotate-root`")
	}
	return s.addRecords(change.encodeRecord(key, s.base.GetEpoch(), min(serial, math.MaxUint32)), 0, false)
}

// BuildSuccessor returns a copy for editing, with the next serial.
func (m *Manifest) BuildSuccessor() Manifest {
	next := *m
	next.Gateways, next.Directories, next.Issuers = slices.Clone(m.Gateways), slices.Clone(m.Directories), slices.Clone(m.Issuers)
	// A leaked key may have signed the last serial, which must not keep the operator from signing.
	next.Serial, next.RevokedUsers, next.RemovedIssuers = min(m.GetLatestSerial()+1, math.MaxUint32), nil, nil
	next.separatePolicyKey()
	return next
}

// SignManifest returns the set with next, an edited successor of its manifest, and with one record of change and that edit.
func (s *RecordSet) SignManifest(next Manifest, change Change, root ed25519.PrivateKey) (*RecordSet, error) {
	parent := s.GetManifest()
	if next.recordCommand(parent, time.Now()); change.IsCheckpoint {
		next.History.FirstRootIndex = next.getRootIndex()
	}
	signed, err := SignManifest(next, root)
	if err != nil {
		return nil, err
	}
	merged, err := s.Merge(signed, 0)
	if err != nil || merged == s {
		return nil, cmp.Or(err, ErrOutdatedManifest)
	}
	change.Manifest, change.PolicyKey = merged.base.hash, next.PolicyKey
	change.addManifestRules(&parent.Policy, parent, &next)
	return merged.signRecord(change, root, next.Serial)
}

// listCancellationsOf returns the canceled rules in the records of signer. Those records outlast a checkpoint, unlike the ones that canceled them.
func (s *RecordSet) listCancellationsOf(signer ed25519.PublicKey) map[Rule][][]byte {
	cancellations, ruleRecords := map[Rule][][]byte{}, s.GetManifest().Policy.ruleRecords
	for _, r := range s.records {
		for _, rule := range r.Rules {
			if r.hasSigner(signer) && ruleRecords[rule] == nil {
				cancellations[rule] = append(cancellations[rule], r.id[:])
			}
		}
	}
	return cancellations
}

// SignCheckpoint returns a set in which one record of root replaces all records of earlier keys, and repeats the policy of s.
// Every node that receives it discards what those keys have signed, also what s lacks, and the manifests of earlier root keys.
func (s *RecordSet) SignCheckpoint(root ed25519.PrivateKey) (*RecordSet, error) {
	policy := &s.GetManifest().Policy
	change := Change{IsCheckpoint: true, Revocations: slices.Clone(policy.Revocations), Rules: slices.Sorted(maps.Keys(policy.ruleRecords))}
	change.Revocations.RemoveExpired(time.Now())
	change.Cancellations = s.listCancellationsOf(s.base.PolicyKey)
	var digests []InvitationDigest
	for _, r := range policy.retirements {
		if r.epoch < s.base.GetEpoch() {
			change.RetiresRootKeys, digests = true, append(digests, r.Admissions.listDigests()...)
		}
	}
	change.Admissions = NewAdmissionList(digests)
	return s.SignManifest(s.GetManifest().BuildSuccessor(), change, root)
}
