package runner

import (
	"net/netip"
	"slices"
	"testing"

	"lirra.example/lirra/internal/testing/fleet/scenario"
)

func TestWorkerMachineListsTheMachinesOfItsGateways(t *testing.T) {
	address := netip.MustParseAddr("192.0.2.7")
	l := &layout{
		hosts:    []Host{{Name: "192.0.2.7", Address: address}, {}, {}, {Name: "first", Address: address, Weight: 1}, {Weight: 1}, {Weight: 2}},
		gateways: []nodePlacement{{hostIndex: 0}, {hostIndex: 1}, {hostIndex: 2}}, directories: []nodePlacement{{hostIndex: 0}}, shareOwners: []int{3, 4, 5, 5},
	}
	for hostIndex, expected := range map[int][]int{0: nil, 3: {0}, 4: {0, 1}, 5: {1, 2}} {
		if actual := l.describeHost(hostIndex).GatewayMachineIndexes; !slices.Equal(actual, expected) {
			t.Errorf("machine %d has the gateway machines %v, expected %v", hostIndex, actual, expected)
		}
	}
	if described := l.describeHost(0); described.Name != "machine 0 (192.0.2.7)" || !slices.Equal(described.Roles, []string{"gateway", "directory"}) {
		t.Errorf("machine 0 is described as %+v", described)
	}
	if name := l.formatHost(3); name != "machine 3 (first, 192.0.2.7)" {
		t.Errorf("machine 3 is called %q", name)
	}
}

func TestCounterSamplerDividesIncreasesAmongPhases(t *testing.T) {
	sampler := newCounterSampler(&scenario.Scenario{Run: scenario.Run{MeasureEndS: 10}, Events: []scenario.Event{{AtS: 4}}})
	// The second process replaces the first, and its first sample only sets its baseline.
	for _, sample := range []struct {
		pid            int
		seconds, value float64
	}{{1, -1, 100}, {1, 1, 104}, {1, 5, 108}, {2, 7, 50}, {2, 11, 58}} {
		sampler.addSample(counterKey{name: "cpu", id: sample.pid}, sample.seconds, sample.value)
	}
	if actual, expected := sampler.totals["cpu"], []float64{12, 5, 7}; !slices.Equal(actual, expected) {
		t.Errorf("totals are %v, expected %v", actual, expected)
	}
}
