package registry_test

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// startLoadedFleet has equal users, flows and load in all cells, at about half of the capacity.
func startLoadedFleet(t *testing.T, gatewayCount, cellRelayCount int) *registrytest.Network {
	t.Parallel()
	n := registrytest.NewNetwork(t, byte(*fleetSeed), gatewayCount, false)
	startRelays(n, gatewayCount*cellRelayCount, link.Config{})
	n.RunFor(5 * time.Second)
	for _, g := range n.Gateways {
		g.UserCount, g.FlowCount, g.Load = 4*cellRelayCount, 16*cellRelayCount, wire.Rate(cellRelayCount)*wire.Mbit/2
	}
	n.RunFor(10 * time.Second)
	return n
}

// expectSettledCount checks the relays of the first cell after 45 s, and that no relay moves afterwards.
func expectSettledCount(t *testing.T, n *registrytest.Network, minCount, maxCount int) {
	t.Helper()
	n.RunFor(45 * time.Second)
	moveCount := countMoves(n)
	n.RunFor(20 * time.Second)
	if counts := n.GetRelayCounts(); counts[0] < minCount || counts[0] > maxCount || countMoves(n) != moveCount {
		t.Errorf("relay counts are %v after %d late moves, expected %d to %d in the first cell and no late move", counts, countMoves(n)-moveCount, minCount, maxCount)
	}
}

func TestRelaysFollowLoad(t *testing.T) {
	n := startLoadedFleet(t, 4, 60)
	n.Gateways[0].Load *= 3
	expectSettledCount(t, n, 80, 120)
}

func TestBacklogBesideIdleCapacityDrawsNoRelays(t *testing.T) {
	n := startLoadedFleet(t, 4, 60)
	g := n.Gateways[0]
	g.Load, g.Pressure = g.Load/3, 1
	expectSettledCount(t, n, 30, 60)
}

func TestBacklogBehindTheGatewaysRateDrawsNoRelays(t *testing.T) {
	n := startLoadedFleet(t, 4, 60)
	n.Gateways[0].Pressure, n.Gateways[0].IsImpaired = 1, true
	expectSettledCount(t, n, 48, 72)
}

func TestInflatedLoadFlowsAndBacklogAtMostDoubleACell(t *testing.T) {
	n := startLoadedFleet(t, 8, 40)
	g := n.Gateways[0]
	g.Load, g.FlowCount, g.Pressure = 100*g.Load, 100*g.FlowCount, 100
	expectSettledCount(t, n, 60, 84)
}

func TestSlowGatewayKeepsOnlyTheRelaysOfItsOpenFlows(t *testing.T) {
	n := startLoadedFleet(t, 3, 200)
	g := n.Gateways[0]
	g.Delay, g.UserCount, g.Load = 30*time.Millisecond, 0, 0
	expectSettledCount(t, n, 90, 125)
	if weights := []float64{g.Summary.Weight, n.Gateways[1].Summary.Weight}; weights[0] > 0.02 || weights[1] != 1 {
		t.Errorf("the weights are %v, expected about 0 and 1", weights)
	}
	g.FlowCount = 0
	expectSettledCount(t, n, 56, 68)
}

func TestRestartedGatewayHasMostRelaysAfter15Seconds(t *testing.T) {
	n := startLoadedFleet(t, 8, 80)
	g := n.Gateways[0]
	g.Process.Kill()
	n.RunFor(20 * time.Second)
	g.UserCount, g.FlowCount, g.Load = 0, 0, 0
	g.Restart()
	if n.RunFor(15 * time.Second); n.GetRelayCounts()[0] < 60 || slices.Min(n.GetRelayCounts()[1:]) < 70 {
		t.Errorf("relay counts are %v, expected at least 60 in the first cell and 70 in the others", n.GetRelayCounts())
	}
}

func TestDrainPublishesAWeightOfZero(t *testing.T) {
	n := startLoadedFleet(t, 2, 4)
	g := n.Gateways[0]
	g.StartDrain(n.Now())
	drainingWeight := g.BuildTable(n.Now()).Summary.Weight
	g.StopDrain()
	if weight := g.BuildTable(n.Now()).Summary.Weight; drainingWeight != 0 || weight != 1 {
		t.Errorf("the weight is %v during the drain and %v after it, expected 0 and 1", drainingWeight, weight)
	}
}
