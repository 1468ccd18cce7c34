package registry_test

import (
	"reflect"
	"sync"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry"
	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
)

func startCell(test testing.TB, relayCount int) *registrytest.Network {
	n := registrytest.NewNetwork(test, 1, 1, false)
	for range relayCount {
		n.StartRelay(relay.Config{}, link.Config{})
	}
	n.WaitUntil(time.Minute, "registration", func() bool { return countRelays(n) == relayCount })
	return n
}

// The race detector checks that the table reads nothing that belongs to the event loop.
func TestTableIsBuiltFromItsCaptureWhileTheLoopRuns(t *testing.T) {
	const relayCount = 40
	n := startCell(t, relayCount)
	gateway := n.Gateways[0]
	expected := gateway.BuildTable(n.Now())
	var source registry.TableSource
	gateway.CaptureTable(n.Now(), &source)
	var builder sync.WaitGroup
	builder.Go(func() {
		table := source.BuildTable()
		if table.Summary.RelayCount != relayCount || table.Summary.SupplyCount != expected.Summary.SupplyCount {
			t.Errorf("the summary is %+v, expected the counts of %+v", table.Summary, expected.Summary)
			return
		}
		for index, entry := range table.Entries {
			if !reflect.DeepEqual(entry.Candidate, expected.Entries[index].Candidate) {
				t.Errorf("candidate %d is %+v, expected %+v", index, entry.Candidate, expected.Entries[index].Candidate)
			}
		}
	})
	for range relayCount {
		n.StartRelay(relay.Config{}, link.Config{})
	}
	n.RunFor(time.Second)
	builder.Wait()
}

// BenchmarkTable compares the event loop's part of a full cell's table with the whole.
func BenchmarkTable(b *testing.B) {
	n := startCell(b, 8192)
	var source registry.TableSource
	b.Run("capture", func(b *testing.B) {
		for b.Loop() {
			n.Gateways[0].CaptureTable(n.Now(), &source)
		}
	})
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			n.Gateways[0].BuildTable(n.Now())
		}
	})
}
