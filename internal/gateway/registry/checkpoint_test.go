package registry_test

import (
	"reflect"
	"testing"

	"lirra.example/lirra/internal/gateway/registry"
	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/machine"
)

// restoreCheckpoint returns the registry of a restarted gateway.
func restoreCheckpoint(test testing.TB, now machine.Time, checkpoint []byte) *registry.Registry {
	restored := registrytest.NewNetwork(test, 1, 1, false).Gateways[0].Registry
	restored.RestoreCheckpoint(now, checkpoint)
	return restored
}

func TestCheckpointKeepsTheCandidatesThatFit(t *testing.T) {
	const relayCount = 20
	n := startCell(t, relayCount)
	checkpoint := n.Gateways[0].AppendCheckpoint(n.Now(), nil, 1<<20)
	expected, restored := n.Gateways[0].BuildTable(n.Now()).Entries, restoreCheckpoint(t, n.Now(), checkpoint).BuildTable(n.Now()).Entries
	if len(restored) != relayCount {
		t.Fatalf("%d relays were restored, expected %d", len(restored), relayCount)
	}
	for index, entry := range restored {
		if !reflect.DeepEqual(entry.Candidate, expected[index].Candidate) {
			t.Errorf("candidate %d is %+v, expected %+v", index, entry.Candidate, expected[index].Candidate)
		}
	}
	shorter := n.Gateways[0].AppendCheckpoint(n.Now(), nil, len(checkpoint)-1)
	if count := len(restoreCheckpoint(t, n.Now(), shorter).BuildTable(n.Now()).Entries); count != relayCount-1 {
		t.Errorf("%d relays were restored from a checkpoint without room for the last, expected %d", count, relayCount-1)
	}
}

func FuzzRestoreCheckpoint(f *testing.F) {
	n := startCell(f, 2)
	f.Add(n.Gateways[0].AppendCheckpoint(n.Now(), nil, 1<<20))
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		restored := restoreCheckpoint(t, n.Now(), checkpoint)
		relayCount := len(restored.BuildTable(n.Now()).Entries)
		again := restoreCheckpoint(t, n.Now(), restored.AppendCheckpoint(n.Now(), nil, 1<<20))
		if count := len(again.BuildTable(n.Now()).Entries); count != relayCount {
			t.Fatalf("the second checkpoint has %d relays, expected %d", count, relayCount)
		}
	})
}
