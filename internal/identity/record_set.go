package identity

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
)

const (
	// maxRecordBytes leaves room in MaxManifestSize for base64 and the manifest.
	maxRecordBytes = (MaxManifestSize - MaxPublicManifestSize - 1024) / 4 * 3
	// maxSnapshotCount bounds the comparisons of each snapshot with all others. A network has about one per former key and fork.
	maxSnapshotCount = 256
)

var (
	errNoManifest = errors.New("the records lack their manifest")
	// ErrUnknownSigner reports a record of a key that the network's root keys have not named.
	ErrUnknownSigner = errors.New("a record is not signed by a root key or policy key of this network")
	// ErrReplacedSigner reports a new record of a replaced key from a source that may hold that key illegitimately.
	ErrReplacedSigner = errors.New("a record has the signature of a replaced key, which only the holder of the current root.key or policy.key can publish")
)

// RecordSet is a network's manifest and its signed records (docs/publication.md). It is immutable.
//
// Invariant: the policy is a pure function of the set, and Merge is a union. No order or repetition of transfers changes the result.
type RecordSet struct {
	// base is the manifest without a policy.
	base *Manifest
	// records is in the order of compareRecords. It has none that a checkpoint discards.
	records []*record
	// checkpoints holds those of the highest epoch, which is firstEpoch.
	checkpoints []*record
	firstEpoch  Epoch
	// prefixRevocations is the result of the first prefixCount records, which saves sorting them again after an addition.
	prefixRevocations RevocationList
	prefixCount       int

	getManifest func() *Manifest
	// replaceBase returns the set with another manifest.
	replaceBase func(*Manifest) *RecordSet
	summary     Summary
	summaryOnce sync.Once
}

// newPublicSet returns a set without records. It refers to none of their code, which the relay's program therefore omits.
func newPublicSet(base *Manifest) *RecordSet {
	return &RecordSet{base: base, getManifest: func() *Manifest { return base }, replaceBase: newPublicSet}
}

func newRecordSet(base *Manifest, records []*record) *RecordSet {
	s := &RecordSet{base: base}
	var snapshots []*record
	for _, r := range records {
		if r.IsCheckpoint {
			s.firstEpoch, s.checkpoints = max(s.firstEpoch, r.epoch), append(s.checkpoints, r)
		} else if r.snapshot != nil {
			snapshots = append(snapshots, r)
		}
	}
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(r *record) bool { return r.epoch < s.firstEpoch })
	s.records = slices.DeleteFunc(records, func(r *record) bool {
		return r.epoch < s.firstEpoch && !slices.ContainsFunc(s.checkpoints, r.isPreservedBy) || r.snapshot != nil && slices.ContainsFunc(snapshots, func(other *record) bool { return other.replaces(r) && !r.replaces(other) })
	})
	slices.SortFunc(s.records, compareRecords)
	s.getManifest = sync.OnceValue(s.buildManifest)
	s.replaceBase = func(next *Manifest) *RecordSet { return newRecordSet(next, slices.Clone(s.records)) }
	return s
}

// OpenRecordSet decodes a state directory's own file. It verifies the manifest, but of the records only their checksum.
// root is the network's first root key, or nil to accept the one that content names.
func OpenRecordSet(content []byte, root ed25519.PublicKey) (*RecordSet, error) {
	opened, encodedRecords, err := openFile(content, root)
	return decodeRecordSet(opened, encodedRecords, err, true)
}

// ReadRecordSet is OpenRecordSet for the file at path, and accepts the root key that it names.
func ReadRecordSet(path string) (*RecordSet, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return nil, err
	} else if info.Mode().IsRegular() {
		if file, isCanonical := readCanonicalFile(io.NewSectionReader(input, 0, info.Size()), int(min(info.Size(), MaxManifestSize+1))); isCanonical && file.FormatVersion == recordsFormatVersion {
			opened, encodedRecords, err := file.verifyManifest(nil)
			return decodeRecordSet(opened, encodedRecords, err, true)
		}
	}
	content, err := io.ReadAll(input)
	if err != nil {
		return nil, err
	}
	return OpenRecordSet(content, nil)
}

// VerifyManifest returns the manifest of content with its policy, if it has one. Unlike OpenRecordSet, it verifies every record.
func VerifyManifest(content []byte, root ed25519.PublicKey) (*Manifest, error) {
	opened, encodedRecords, err := openFile(content, root)
	set, err := decodeRecordSet(opened, encodedRecords, err, false)
	if err != nil {
		return nil, err
	}
	return set.GetManifest(), nil
}

// decodeRecordSet takes the results of openFile.
func decodeRecordSet(opened documents, encodedRecords []byte, err error, isTrusted bool) (*RecordSet, error) {
	if err != nil {
		return nil, err
	} else if opened.manifest == nil {
		return nil, errNoManifest
	}
	set, err := newPublicSet(opened.manifest).addRecords(encodedRecords, 0, isTrusted)
	if err != nil {
		return nil, err
	}
	return set, nil
}

// GetManifest returns the manifest with the policy that the records give it.
func (s *RecordSet) GetManifest() *Manifest { return s.getManifest() }

// GetSignedManifest returns the part of the set that is public.
func (s *RecordSet) GetSignedManifest() []byte { return s.base.signed }

// GetFirstEpoch returns the epoch of the last checkpoint, or zero.
func (s *RecordSet) GetFirstEpoch() Epoch { return s.firstEpoch }

// Encode returns the content of manifest.json.
func (s *RecordSet) Encode() []byte {
	if len(s.records) == 0 {
		return s.base.signed
	}
	return encodeFile(s.base.signed, s.records)
}

// WriteFile is WriteFileAtomically for the result of Encode, which it does not hold in memory.
func (s *RecordSet) WriteFile(path string) error {
	if len(s.records) == 0 {
		return WriteFileAtomically(path, s.base.signed)
	}
	return replaceFile(path, func(file io.Writer) error { return writeFile(file, s.base.signed, s.records) }, (*os.File).Sync)
}

// Merge returns the union with content, or s itself if that adds nothing. It refuses new records and manifests with an epoch below minEpoch.
// With an error, the result still has the valid parts of content. An older manifest is no error.
func (s *RecordSet) Merge(content []byte, minEpoch Epoch) (*RecordSet, error) {
	opened, encodedRecords, err := openFile(content, s.base.getFirstRootKey())
	if err != nil {
		return s, err
	}
	return s.mergeDocuments(opened, encodedRecords, minEpoch, (*RecordSet).addRecords)
}

// addRecordsFunc is RecordSet.addRecords, or ignores the records.
type addRecordsFunc func(s *RecordSet, data []byte, minEpoch Epoch, isTrusted bool) (*RecordSet, error)

func (s *RecordSet) mergeDocuments(opened documents, encodedRecords []byte, minEpoch Epoch, addRecords addRecordsFunc) (_ *RecordSet, manifestError error) {
	if opened.manifest != nil {
		minRootIndex := minEpoch.GetRootIndex()
		if !opened.hasRecords { // Any server may have sent it.
			minRootIndex = s.base.getRootIndex()
		}
		var next *Manifest
		if next, manifestError = s.base.mergeManifest(opened.manifest, minRootIndex, len(s.records) == 0 && !opened.hasRecords); next != s.base {
			s = s.replaceBase(next)
		}
	}
	merged, err := addRecords(s, encodedRecords, minEpoch, false)
	return merged, cmp.Or(manifestError, err)
}

// signerKey identifies a policy key in the epoch for which a root key has named it.
type signerKey struct {
	epoch Epoch
	key   string
}

// recordAdmission decides which of the records of one transfer enter a set.
type recordAdmission struct {
	set         *RecordSet
	minEpoch    Epoch
	isTrusted   bool
	isDelegated map[signerKey]bool
	// checkpoints holds those of the set and of the transfer. They replace the delegations that they discard.
	checkpoints []*record
}

func (a *recordAdmission) hasRootSignature(r *record) bool {
	root := a.set.base.getRootKey(r.epoch.GetRootIndex())
	if r.isSnapshot() {
		return bytes.Equal(r.snapshot.root, root)
	}
	return bytes.Equal(r.getSigner(), root)
}

// hasReplacedSigner also covers a policy key of minEpoch that a concurrent rotation has replaced.
func (a *recordAdmission) hasReplacedSigner(r *record, isRoot bool) bool {
	if isRoot && !r.isSnapshot() {
		return r.epoch.GetRootIndex() < a.minEpoch.GetRootIndex()
	}
	return r.epoch < a.minEpoch || !isRoot && r.epoch == a.minEpoch && r.epoch == a.set.base.GetEpoch() && !bytes.Equal(r.getSigner(), a.set.base.PolicyKey)
}

// checkRecord decodes r, and reports whether it enters the set. Only ErrUnknownSigner and ErrReplacedSigner cost no verification.
func (a *recordAdmission) checkRecord(r *record) (bool, error) {
	if r.isSnapshot() {
		if err := r.decodeSnapshot(a.set.base.getFirstRootKey()); err != nil {
			return false, err
		} else if slices.ContainsFunc(a.set.records, func(other *record) bool { return other.snapshot != nil && other.replaces(r) && !r.replaces(other) }) {
			return false, nil
		}
	}
	switch isRoot, isPreserved := a.hasRootSignature(r), slices.ContainsFunc(a.checkpoints, r.isPreservedBy); {
	case r.epoch < a.set.firstEpoch && !isPreserved:
		return false, nil
	case !isRoot && !isPreserved && (r.isSnapshot() || !a.isDelegated[signerKey{r.epoch, string(r.getSigner())}]):
		return false, ErrUnknownSigner
	case a.minEpoch > 0 && a.hasReplacedSigner(r, isRoot):
		return false, ErrReplacedSigner
	case r.isSnapshot():
		return true, nil
	case !a.isTrusted && !r.verifySignature():
		return false, fmt.Errorf("the signature of record %d is invalid", r.serial)
	default:
		err := r.decodeChange(isRoot)
		return err == nil, err
	}
}

func (a *recordAdmission) addDelegation(r *record) {
	if r.PolicyKey != nil {
		a.isDelegated[signerKey{r.epoch, string(r.PolicyKey)}] = true
	}
	if r.IsCheckpoint && r.epoch >= a.set.firstEpoch {
		a.checkpoints = append(a.checkpoints, r)
	}
}

// addRecords stops at the first forged record, so a peer without a key causes at most one failed verification.
func (s *RecordSet) addRecords(data []byte, minEpoch Epoch, isTrusted bool) (_ *RecordSet, refusal error) {
	admission := recordAdmission{set: s, minEpoch: minEpoch, isTrusted: isTrusted, isDelegated: map[signerKey]bool{}}
	isSeen := map[recordID]bool{}
	for _, r := range s.records {
		admission.addDelegation(r)
	}
	var rootRecords []*record
	policyRecords := make([]*record, 0, len(data)/minRecordSize)
	for len(data) > 0 {
		r := &record{}
		rest, err := r.readHeader(data)
		if data = rest; err != nil {
			return s, err
		} else if _, isStored := slices.BinarySearchFunc(s.records, r, compareRecords); isStored || isSeen[r.id] {
			continue
		} else if !isTrusted {
			isSeen[r.id] = true
		}
		if r.isSnapshot() || admission.hasRootSignature(r) {
			rootRecords = append(rootRecords, r)
		} else {
			policyRecords = append(policyRecords, r)
		}
	}
	if count := countSnapshots(s.records) + countSnapshots(rootRecords); count > maxSnapshotCount && countSnapshots(rootRecords) > 0 {
		return s, fmt.Errorf("the records would have %d policies of earlier releases, more than the limit of %d", count, maxSnapshotCount)
	}
	candidates := slices.Insert(policyRecords, 0, rootRecords...)
	added := candidates[:0]
	for _, r := range candidates {
		if !isTrusted { // A record must not keep the rest of its transfer in memory.
			r.encoded = bytes.Clone(r.encoded)
		}
		isAdded, err := admission.checkRecord(r)
		if refusal = cmp.Or(refusal, err); isAdded {
			added = append(added, r)
			admission.addDelegation(r)
		} else if err != nil && !errors.Is(err, ErrUnknownSigner) && !errors.Is(err, ErrReplacedSigner) {
			return s, err
		}
	}
	if len(added) == 0 {
		return s, refusal
	}
	merged := newRecordSet(s.base, slices.Concat(s.records, added))
	if size := countRecordBytes(merged.records); size > maxRecordBytes {
		return s, fmt.Errorf("the records would have %d bytes, more than the limit of %d: `lirra network rotate-policy-key` and `publish --force` compact them", size, maxRecordBytes)
	}
	if count := len(s.records); count > 0 && len(merged.records) == count+len(added) && merged.records[count-1] == s.records[count-1] {
		merged.prefixRevocations, merged.prefixCount = s.GetManifest().Policy.Revocations, count
	}
	return merged, refusal
}

func countSnapshots(records []*record) (count int) {
	for _, r := range records {
		if r.isSnapshot() {
			count++
		}
	}
	return count
}

func countRecordBytes(records []*record) (size int) {
	for _, r := range records {
		size += len(r.encoded)
	}
	return size
}
