package registry_test

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
)

// This is TestRestartedGatewayReceivesItsShareOfRelays with too few relays for a further cell.
func TestRestartedGatewayReceivesItsShareOnceRelaysArrive(t *testing.T) {
	const initialMeanCount, meanCount = 40, 60
	gatewayCount := *fleetGatewayCount
	n := startFleet(t, initialMeanCount*gatewayCount)
	restarted := expectServingGateways(t, n, gatewayCount)[0]
	restarted.Process.Kill()
	n.RunFor(12 * time.Second)
	restarted.Restart()
	n.RunFor(20 * time.Second)
	if expectServingGateways(t, n, gatewayCount-1); countRelays(n) != initialMeanCount*gatewayCount {
		t.Fatalf("relay counts are %v, expected a sum of %d", n.GetRelayCounts(), initialMeanCount*gatewayCount)
	}
	startRelays(n, (meanCount-initialMeanCount)*gatewayCount, link.Config{Delay: 30 * time.Millisecond})
	var counts []int
	for range 60 {
		n.RunFor(time.Second)
		counts = append(counts, countListedRelays(n, restarted))
	}
	maxCount, finalCount := slices.Max(counts), counts[len(counts)-1]
	if t.Logf("maximum %d, final %d, mean %d", maxCount, finalCount, meanCount); maxCount > meanCount*5/4 || finalCount < meanCount*85/100 {
		t.Errorf("relay counts are %v, expected at most 125%% and finally at least 85%% of the mean", counts)
	}
}
