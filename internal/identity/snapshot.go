package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lirra.example/lirra/internal/wire"
)

// snapshot is the policy of a manifest of format 1 or 2. The whole file becomes a record under its own signatures, so an upgrade needs no key.
type snapshot struct {
	Serial uint64 `json:"serial"`
	// History holds the 8-byte hashes of the preceding policies, and Merged the forks that `pull` has ended.
	History []byte `json:"history"`
	Merged  []struct {
		Hash uint64 `json:"hash,string"`
	} `json:"merged"`
	ManifestDigest  []byte                               `json:"manifest_digest"`
	RemovedGateways map[wire.GatewayID]ed25519.PublicKey `json:"removed_gateways"`
	PreviousPorts   map[string][]uint16                  `json:"previous_ports"`
	Revocations     RevocationList                       `json:"revocations"`
	Restrictions

	hash uint64
	// base identifies the manifest, which root has signed.
	base Version
	root ed25519.PublicKey
}

// IsIssuerRemoved reports whether a snapshot has removed an issuing key. It dates the last removal and the last restoration as two users' revocations.
func (l RevocationList) IsIssuerRemoved(id IssuerID) bool {
	return l.Find(wire.UserID(id)).IssuedBefore > l.Find(^wire.UserID(id)).IssuedBefore
}

// decodeSnapshot verifies the signatures of a snapshot record in the network of firstRoot, and sets its fields.
func (r *record) decodeSnapshot(firstRoot ed25519.PublicKey) error {
	content := r.encoded[recordHeaderSize:]
	opened, err := openDocuments(content, firstRoot)
	if err != nil {
		return err
	} else if !bytes.Equal(opened.complete, content) {
		return errors.New("a snapshot lacks its policy, or is not in its canonical encoding")
	}
	m, s := opened.manifest, opened.policy
	r.snapshot, s.root, r.epoch, r.serial = s, m.RootKey, m.GetEpoch(), uint32(s.Serial)
	s.base = m.getHistory().Base
	r.Change = &Change{Manifest: m.hash, PolicyKey: m.PolicyKey, Rules: s.ListRules()}
	issuers := slices.Clone(m.RemovedIssuers)
	for _, issuer := range m.Issuers {
		issuers = append(issuers, issuer.Key)
	}
	isIssuer := map[wire.UserID]bool{}
	for index, key := range issuers {
		id := GetIssuerID(key)
		if isIssuer[wire.UserID(id)], isIssuer[^wire.UserID(id)] = true, true; index < len(m.RemovedIssuers) || s.Revocations.IsIssuerRemoved(id) {
			r.Rules = append(r.Rules, newIssuerRule(key))
		}
	}
	r.revocations = slices.DeleteFunc(slices.Clone(s.Revocations), func(revocation Revocation) bool { return isIssuer[revocation.User] })
	for id, key := range s.RemovedGateways {
		r.Rules = append(r.Rules, newGatewayRule(id, key))
	}
	for name, ports := range s.PreviousPorts {
		for _, port := range ports {
			r.Rules = append(r.Rules, newPreviousPortRule(name, port))
		}
	}
	return nil
}

// succeeds reports whether r is a later snapshot of the history of other. The rules of other then no longer apply: r may have ended them.
func (r *record) succeeds(other *record) bool {
	s, previous := r.snapshot, other.snapshot
	if r.epoch < other.epoch || r == other {
		return false
	}
	for _, merged := range s.Merged {
		if merged.Hash == previous.hash {
			return true
		}
	}
	offset := int64(len(s.History)) - 8*int64(s.Serial-previous.Serial)
	return s.Serial > previous.Serial && (offset < 0 || binary.BigEndian.Uint64(s.History[offset:]) == previous.hash)
}

// replaces reports whether other adds nothing to a set that has r.
func (r *record) replaces(other *record) bool {
	return r.succeeds(other) && r.snapshot.base.Compare(other.snapshot.base) >= 0 && (other.PolicyKey == nil || r.epoch == other.epoch && r.PolicyKey.Equal(other.PolicyKey)) &&
		len(other.revocations.Subtract(r.revocations)) == 0
}

// ContinuesSnapshots is false if file is a snapshot of format 2 that follows none of the snapshots of s. Earlier releases have left such
// a file to the vote of the directories, and it has no history with which to merge it.
func (s *RecordSet) ContinuesSnapshots(file *RecordSet) bool {
	if len(s.records) == 0 || len(file.records) != 1 || file.records[0].snapshot == nil || file.base.RootChain == nil || s.base.RootChain == nil ||
		!file.base.getFirstRootKey().Equal(s.base.getFirstRootKey()) {
		return true
	}
	return slices.ContainsFunc(s.records, func(r *record) bool {
		return r.snapshot != nil && r.snapshot.base == s.base.getHistory().Base && file.records[0].succeeds(r)
	})
}

// readRetainedSnapshots returns the published snapshots that release de06272 has kept in directory, beside its manifest.json.
func readRetainedSnapshots(directory string) (contents [][]byte, _ error) {
	var published struct {
		ForcedEpoch Epoch `json:"forced_epoch"`
	}
	if content, err := os.ReadFile(filepath.Join(directory, "published.json")); err == nil {
		_ = json.Unmarshal(content, &published) // Without the field, no snapshot is discarded.
	}
	entries, failures := os.ReadDir(directory)
	if errors.Is(failures, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), "retained-") || filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		var opened documents
		content, err := os.ReadFile(path)
		if err == nil {
			opened, err = openDocuments(content, nil)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("the revocations of %s are not in force: %w; restore or delete that file, and restart the node", path, err))
		} else if opened.manifest.GetEpoch() >= published.ForcedEpoch {
			contents = append(contents, content)
		}
	}
	return contents, failures
}
