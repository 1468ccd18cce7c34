package identity_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func openSet(content []byte) *identity.RecordSet {
	return identitytest.RequireValue(identity.OpenRecordSet(content, nil))
}

func buildPortRules(port uint16) []identity.Rule {
	return (&identity.Restrictions{DeniedPorts: []uint16{port}}).ListRules()
}

// modelCommand denies port, or reverses the denials with the indexes in reversed.
type modelCommand struct {
	port     uint16
	reversed []int
}

// The model is a set of commands for each replica. Transfers use summaries, also outdated ones.
func TestPolicyIsThatOfTheUnionInAnyOrder(t *testing.T) {
	network := identitytest.NewNetwork(1)
	first := openSet(network.SignRevocation(network.SignManifest(1, 100)))
	key := network.GetPolicyKey(first.GetManifest())
	rapid.Check(t, func(t *rapid.T) {
		sets, known := []*identity.RecordSet{first, first, first}, []map[int]bool{{}, {}, {}}
		var commands []modelCommand
		listDenials := func(index int, port uint16) (denials []int) {
			for number := range known[index] {
				isReversed := slices.ContainsFunc(slices.Collect(maps.Keys(known[index])), func(other int) bool { return slices.Contains(commands[other].reversed, number) })
				if commands[number].port == port && !isReversed {
					denials = append(denials, number)
				}
			}
			return denials
		}
		for range 30 {
			index, port := rapid.IntRange(0, 2).Draw(t, "replica"), rapid.Uint16Range(1, 2).Draw(t, "port")
			change, command := identity.Change{Rules: buildPortRules(port)}, modelCommand{port: port}
			switch rapid.IntRange(0, 2).Draw(t, "operation") {
			case 0:
				source := rapid.IntRange(0, 2).Draw(t, "source")
				summary := rapid.SampledFrom([]*identity.RecordSet{first, sets[index]}).Draw(t, "summarized").GetSummary()
				sets[index] = identitytest.RequireValue(sets[index].Merge(sets[source].EncodeMissing(summary), 0))
				maps.Copy(known[index], known[source])
			case 1:
				change, command = identity.Change{}, modelCommand{reversed: listDenials(index, port)}
				change.CancelRule(&sets[index].GetManifest().Policy, buildPortRules(port)[0])
				fallthrough
			default:
				known[index][len(commands)], commands = true, append(commands, command)
				sets[index] = identitytest.RequireValue(sets[index].SignChange(change, key))
			}
			m := openSet(sets[index].Encode()).GetManifest()
			if expected := len(listDenials(index, port)) > 0; m.Policy.IsPortDenied(port) != expected || !identitytest.IsRevoked(m, 100) {
				t.Fatalf("replica %d denies %v and revokes %v, expected port %d denied: %t", index, m.Policy.DeniedPorts, m.Policy.Revocations, port, expected)
			}
			for other := range sets {
				if isEqual := maps.Equal(known[index], known[other]); sets[index].GetSummary().Equal(sets[other].GetSummary()) != isEqual || isEqual && !bytes.Equal(sets[index].Encode(), sets[other].Encode()) {
					t.Fatalf("the summaries or files of replicas %d and %d do not show whether their commands are equal (%t)", index, other, isEqual)
				}
			}
		}
	})
}

func TestPolicyKeyHasNoPowerOfTheRootKey(t *testing.T) {
	network := identitytest.NewNetwork(1)
	removal := network.SignChange(network.SignRevocation(network.SignManifest(1), 7), func(m *identity.Manifest) { m.Gateways, m.PolicyKeyIndex = m.Gateways[:1], 1 })
	set, other := openSet(removal), network.DeriveKey("other")
	change := identity.Change{IsCheckpoint: true, PolicyKey: identity.GetPublicKey(other), Rules: []identity.Rule{identity.Rule(fmt.Sprintf("root/former-gateway 1 %x", network.Manifest.Gateways[0].SigningKey))}}
	if !change.CancelRule(&set.GetManifest().Policy, identity.Rule(fmt.Sprintf("root/former-gateway 2 %x", network.Manifest.Gateways[1].SigningKey))) {
		t.Fatal("the removal of gateway 2 is no rule")
	}
	set = identitytest.RequireValue(set.SignChange(change, network.GetPolicyKey(set.GetManifest())))
	if m := set.GetManifest(); !identitytest.IsRevoked(m, 7) || len(m.Gateways) != 1 || len(m.Policy.RemovedGateways) != 1 {
		t.Errorf("the policy key has changed the manifest to %+v", m)
	}
	for _, key := range []ed25519.PrivateKey{other, network.GetPolicyKey(&network.Manifest)} {
		if _, err := set.SignChange(identity.Change{}, key); !errors.Is(err, identity.ErrUnknownSigner) {
			t.Errorf("a key that is not that of the epoch returned %v", err)
		}
	}
}

func TestLastSerialBlocksNoRevocation(t *testing.T) {
	network := identitytest.NewNetwork(1)
	last := network.SignChange(network.SignManifest(1), func(m *identity.Manifest) { m.Serial = math.MaxUint32 })
	if !identitytest.IsRevoked(openSet(network.SignRevocation(last, 7)).GetManifest(), 7) {
		t.Error("user 7 is not revoked")
	}
}

// splitRecords returns the records of a file without their checksum.
func splitRecords(content []byte) []byte {
	var file struct{ Records []byte }
	identitytest.RequireValue(0, json.Unmarshal(content, &file))
	return file.Records[:len(file.Records)-crc32.Size]
}

func joinRecords(records []byte) []byte {
	return fmt.Appendf(nil, `{"format_version":3,"records":"%s"}`, base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(slices.Clone(records), crc32.ChecksumIEEE(records))))
}

func TestNoChangedBitOfARecordIsAccepted(t *testing.T) {
	network := identitytest.NewNetwork(1)
	base := openSet(network.SignRevocation(network.SignManifest(1)))
	records := splitRecords(openSet(network.SignRevocation(base.Encode(), 7)).EncodeMissing(base.GetSummary()))
	if merged, err := base.Merge(joinRecords(records), 0); err != nil || !identitytest.IsRevoked(merged.GetManifest(), 7) {
		t.Fatalf("the unchanged record returned %v", err)
	}
	for index := range 8 * len(records) {
		changed := slices.Clone(records)
		changed[index/8] ^= 1 << (index % 8)
		if merged, err := base.Merge(joinRecords(changed), 0); err == nil || merged != base {
			t.Errorf("the record with bit %d changed returned %v", index, err)
		}
	}
}

func TestOversizedSetIsRefusedUntilACheckpointCompactsIt(t *testing.T) {
	network := identitytest.NewNetwork(1)
	set := openSet(network.SignRevocation(network.SignManifest(1), 7))
	large := identity.Change{Admissions: make([]byte, identity.MaxManifestSize/2)}
	full := identitytest.RequireValue(set.SignChange(large, network.GetPolicyKey(set.GetManifest())))
	_, err := full.SignChange(large, network.GetPolicyKey(set.GetManifest()))
	expectError(t, err, "more than the limit")
	rotated := openSet(network.SignChange(set.Encode(), func(m *identity.Manifest) { m.PolicyKeyIndex++ }))
	compacted := identitytest.RequireValue(full.Merge(identitytest.RequireValue(rotated.SignCheckpoint(network.Root.Signing)).Encode(), 0))
	if size := len(compacted.Encode()); size > 4096 || !identitytest.IsRevoked(compacted.GetManifest(), 7) {
		t.Errorf("the compacted set has %d bytes and revokes %v", size, compacted.GetManifest().Policy.Revocations)
	}
}

func TestTooManySnapshotsAreRefusedBeforeTheirVerification(t *testing.T) {
	var records []byte
	for index := range uint16(257) {
		records = binary.BigEndian.AppendUint16(append(records, 0, 0, 0, 0, 2), index)
	}
	_, err := openSet(identitytest.NewNetwork(1).SignManifest(1)).Merge(joinRecords(records), 0)
	expectError(t, err, "more than the limit of 256")
}

// signSingleRevocations returns a set with count records of one revocation each, and the key that has signed them.
func signSingleRevocations(count int) (*identity.RecordSet, ed25519.PrivateKey) {
	network := identitytest.NewNetwork(1)
	base := openSet(network.SignRevocation(network.SignManifest(1)))
	key := network.GetPolicyKey(base.GetManifest())
	var records []byte
	for range count {
		records = append(records, identity.EncodeRecord(identity.Change{Revocations: identity.RevocationList{{User: wire.UserID(network.Random.Uint64()), IssuedBefore: 1}}}, key)...)
	}
	return identitytest.RequireValue(base.Merge(joinRecords(records), 0)), key
}

func TestOneRevocationSendsOnlyItself(t *testing.T) {
	set, key := signSingleRevocations(1000)
	next := identitytest.RequireValue(set.SignChange(identity.Change{Revocations: identity.RevocationList{{User: 7, IssuedBefore: 1}}}, key))
	content := next.EncodeMissing(set.GetSummary())
	if merged, err := set.Merge(content, 0); err != nil || len(content) > 256 || !merged.GetSummary().Equal(next.GetSummary()) {
		t.Errorf("the transfer has %d bytes and returned %v, expected at most 256 that complete the set", len(content), err)
	}
}

func FuzzMergeRecords(f *testing.F) {
	network := identitytest.NewNetwork(1)
	base := openSet(network.SignRevocation(network.SignManifest(1)))
	complete := identitytest.RequireValue(openSet(network.SignChange(network.SignRevocation(base.Encode(), 7), func(m *identity.Manifest) { m.Gateways = nil })).Merge(network.SignManifest(1, 9), 0))
	for _, seed := range [][]byte{splitRecords(complete.Encode()), complete.Encode(), identitytest.RequireValue(json.Marshal(base.GetSummary())), []byte(`{"prefixes":[{"count":-1}]}`)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, content := range [][]byte{data, joinRecords(data)} {
			// Each fuzzing process signs the same changes at another time, so only their effect is comparable.
			merged, _ := base.Merge(content, 0)
			if m := merged.GetManifest(); len(m.Policy.Revocations.Subtract(complete.GetManifest().Policy.Revocations)) > 0 || len(m.Policy.ListRules()) > 0 {
				t.Fatalf("accepted the forged policy %+v", m.Policy)
			}
		}
		var summary identity.Summary
		if json.Unmarshal(data, &summary) == nil {
			identitytest.RequireValue(complete.Merge(complete.EncodeMissing(summary), 0))
		}
	})
}

// A leaked key can sign any content.
func FuzzSignedRecordContent(f *testing.F) {
	network := identitytest.NewNetwork(1)
	base := openSet(network.SignRevocation(network.SignManifest(1), 7))
	f.Add([]byte(nil), []byte(`{"rules":["root/removed-issuer 00","root/former-gateway 1 zz","prefix ::/0","port 70000"],"cancellations":{"port 1":["AA=="]}}`), []byte(nil))
	f.Add(make([]byte, 20), []byte(`{"retires_root_keys":true,"policy_key":"AA==","manifest":"1"}`), make([]byte, 13))
	f.Fuzz(func(t *testing.T, revocations, details, admissions []byte) {
		merged, _ := base.Merge(joinRecords(identity.EncodeRawRecord(network.Root.Signing, revocations, details, admissions)), 0)
		reopened := openSet(merged.Encode())
		if !identitytest.IsRevoked(reopened.GetManifest(), 7) || !reopened.GetSummary().Equal(merged.GetSummary()) {
			t.Fatal("the record has ended a revocation, or does not survive the file")
		}
	})
}

// The worst case is one record for each earlier revocation. Both results exclude the file's system calls.
func BenchmarkOneRevocationAmong50000(b *testing.B) {
	set, key := signSingleRevocations(50_000)
	stored, summary, change := set.Encode(), set.GetSummary(), identity.Change{Revocations: identity.RevocationList{{User: 7, IssuedBefore: 1}}}
	content := identitytest.RequireValue(set.SignChange(change, key)).EncodeMissing(summary)
	b.Run("revoke", func(b *testing.B) {
		for b.Loop() {
			next := identitytest.RequireValue(openSet(stored).SignChange(change, key))
			next.GetManifest()
			b.ReportMetric(float64(len(next.Encode())), "B/file")
		}
	})
	b.Run("node", func(b *testing.B) {
		for b.Loop() {
			next := identitytest.RequireValue(set.Merge(content, 0))
			next.GetSummary()
			next.Encode()
		}
		b.ReportMetric(float64(len(content)), "B/transfer")
		b.ReportMetric(float64(len(identitytest.RequireValue(json.Marshal(summary)))), "B/summary")
	})
}
