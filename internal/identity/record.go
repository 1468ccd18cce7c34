package identity

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"lirra.example/lirra/internal/wire"
)

const (
	recordContext = "lirra record 3"

	recordKindSnapshot = 0
	recordKindChange   = 1
	// recordHeaderSize is that of a record's kind and length.
	recordHeaderSize = 5
	// minRecordSize is that of an empty change.
	minRecordSize = recordHeaderSize + ed25519.SignatureSize + ed25519.PublicKeySize + 24
)

type recordID [16]byte

// Change is what one command adds to the policy.
type Change struct {
	Revocations RevocationList `json:"-"`
	Rules       []Rule         `json:"rules,omitempty"`
	// Cancellations names the records whose copy of a rule ends. A concurrent or later copy stays in force.
	Cancellations map[Rule][][]byte `json:"cancellations,omitempty"`

	// The other fields count only in a record of a root key.

	// Manifest is the hash in the Version of the manifest that the command has signed.
	Manifest  uint64            `json:"manifest,string,omitempty"`
	PolicyKey ed25519.PublicKey `json:"policy_key,omitempty"`
	// RetiresRootKeys limits all earlier root keys to the invitations in Admissions.
	RetiresRootKeys bool          `json:"retires_root_keys,omitempty"`
	Admissions      AdmissionList `json:"-"`
	// IsCheckpoint discards all records of earlier epochs, except those of PolicyKey.
	IsCheckpoint bool `json:"checkpoint,omitempty"`
}

// record is a signed Change, or a snapshot: a manifest of format 1 or 2 with its policy. It is immutable.
type record struct {
	// Change is shared by all records that have only revocations, which keeps a large set small. Its own Revocations is unused.
	*Change
	revocations RevocationList
	id          recordID
	encoded     []byte
	epoch       Epoch
	serial      uint32
	// signingTime is in Unix nanoseconds, and zero for a snapshot.
	signingTime int64
	snapshot    *snapshot
}

var emptyChange Change

func compareRecords(a, b *record) int {
	if a.signingTime != b.signingTime {
		return cmp.Compare(a.signingTime, b.signingTime)
	}
	return bytes.Compare(a.id[:], b.id[:])
}

func appendSection(buffer, content []byte) []byte {
	return append(wire.AppendUint(buffer, uint64(len(content)), 4), content...)
}

func readSection(reader *wire.Reader) []byte { return reader.ReadBytes(int(reader.ReadUint(4))) }

func buildRecordStatement(content []byte) []byte {
	digest := sha256.Sum256(content)
	return append([]byte(recordContext), digest[:]...)
}

// encodeRecord returns change as a record with the signature of key.
func (c Change) encodeRecord(key ed25519.PrivateKey, epoch Epoch, serial uint64) []byte {
	details, _ := json.Marshal(c) // No field's encoding can fail.
	if string(details) == "{}" {
		details = nil
	}
	return signSections(key, epoch, serial, c.Revocations.appendPacked(nil), details, c.Admissions)
}

func signSections(key ed25519.PrivateKey, epoch Epoch, serial uint64, revocations, details, admissions []byte) []byte {
	content := wire.AppendUint(wire.AppendUint(slices.Clone(GetPublicKey(key)), uint64(epoch), 4), serial, 4)
	content = binary.BigEndian.AppendUint64(content, uint64(time.Now().UnixNano()))
	content = append(appendSection(appendSection(content, revocations), details), admissions...)
	return appendSection([]byte{recordKindChange}, append(ed25519.Sign(key, buildRecordStatement(content)), content...))
}

// readHeader decodes only the fields that identify the first record of data and its signer, and returns the data after it. A snapshot gets only its id.
func (r *record) readHeader(data []byte) (rest []byte, _ error) {
	reader := wire.NewReader(data)
	kind, body := reader.ReadUint(1), readSection(&reader)
	if reader.Err() != nil || kind > recordKindChange {
		return nil, errors.New("a record is truncated, or has an unknown kind")
	}
	if r.Change, r.encoded = &emptyChange, data[:recordHeaderSize+len(body)]; kind == recordKindSnapshot {
		digest := sha256.Sum256(body)
		r.id = recordID(digest[:])
	} else {
		// The second half of an Ed25519 signature depends on a hash of the content, so no signer can choose it.
		reader = wire.NewReader(body)
		reader.ReadBytes(ed25519.SignatureSize / 2)
		copy(r.id[:], reader.ReadBytes(ed25519.SignatureSize/2))
		reader.ReadBytes(ed25519.PublicKeySize)
		r.epoch, r.serial, r.signingTime = Epoch(reader.ReadUint(4)), uint32(reader.ReadUint(4)), int64(reader.ReadUint(8))
	}
	return data[len(r.encoded):], reader.Err()
}

// getSigner returns the key of a record that is no snapshot.
func (r *record) getSigner() ed25519.PublicKey {
	return r.encoded[recordHeaderSize+ed25519.SignatureSize:][:ed25519.PublicKeySize]
}

func (r *record) hasSigner(key ed25519.PublicKey) bool {
	return !r.isSnapshot() && bytes.Equal(r.getSigner(), key)
}

// isPreservedBy reports whether checkpoint names the signer of r as its policy key. After concurrent rotations, a key has several epochs.
func (r *record) isPreservedBy(checkpoint *record) bool {
	return r.epoch < checkpoint.epoch && r.epoch.GetRootIndex() == checkpoint.epoch.GetRootIndex() && r.hasSigner(checkpoint.PolicyKey)
}

func (r *record) isSnapshot() bool { return r.encoded[0] == recordKindSnapshot }

func (r *record) verifySignature() bool {
	body := r.encoded[recordHeaderSize:]
	return ed25519.Verify(r.getSigner(), buildRecordStatement(body[ed25519.SignatureSize:]), body[:ed25519.SignatureSize])
}

// decodeChange decodes the content of an authenticated record. isRoot tells whether a root key has signed it.
func (r *record) decodeChange(isRoot bool) (err error) {
	reader := wire.NewReader(r.encoded[recordHeaderSize+ed25519.SignatureSize+ed25519.PublicKeySize+16:])
	packed, details := readSection(&reader), readSection(&reader)
	if len(details)+reader.Len() > 0 {
		r.Change = &Change{Admissions: reader.ReadBytes(reader.Len())}
	}
	if len(details) > 0 {
		err = json.Unmarshal(details, r.Change)
	}
	if err = cmp.Or(err, reader.Err(), r.revocations.readPacked(packed)); err != nil {
		return fmt.Errorf("decode record %d: %w", r.serial, err)
	}
	if !isRoot && r.Change != &emptyChange {
		r.Change = &Change{Rules: slices.DeleteFunc(r.Rules, Rule.needsRootKey), Cancellations: r.Cancellations}
		for rule := range r.Cancellations {
			if rule.needsRootKey() {
				delete(r.Cancellations, rule)
			}
		}
	}
	return nil
}
