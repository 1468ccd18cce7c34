package registry_test

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/testing/link"
)

const smallFleetRelayCount = 120

// startSmallFleet has eight gateways, and relays for two cells.
func startSmallFleet(t *testing.T) *registrytest.Network {
	t.Parallel()
	n := registrytest.NewNetwork(t, byte(*fleetSeed), 8, false)
	startRelays(n, smallFleetRelayCount, link.Config{})
	n.RunFor(5 * time.Second)
	startUsers(n, 4*smallFleetRelayCount)
	n.RunFor(5 * time.Second)
	return n
}

// expectServingGateways checks that count live gateways have users, and that no other has a relay.
func expectServingGateways(t *testing.T, n *registrytest.Network, count int) (serving []*registrytest.Gateway) {
	t.Helper()
	for _, g := range n.Gateways {
		if g.Process.IsKilled() {
			continue
		}
		if relayCount := countListedRelays(n, g); (g.UserCount > 0) != (relayCount > 0) {
			t.Fatalf("gateway %d has %d users and %d relays", g.ID, g.UserCount, relayCount)
		} else if relayCount > 0 {
			serving = append(serving, g)
		}
	}
	if len(serving) != count {
		t.Fatalf("%d gateways serve, expected %d; relay counts are %v", len(serving), count, n.GetRelayCounts())
	}
	return serving
}

func TestSpareGatewaysServeAsRelaysArrive(t *testing.T) {
	n := startSmallFleet(t)
	expectServingGateways(t, n, 4)
	moveCount := countMoves(n)
	startRelays(n, 270-smallFleetRelayCount, link.Config{})
	n.RunFor(10 * time.Second)
	if expectServingGateways(t, n, 4); countMoves(n) != moveCount {
		t.Errorf("%d of the arriving relays moved", countMoves(n)-moveCount)
	}
	startRelays(n, 80, link.Config{})
	n.RunFor(30 * time.Second)
	expectServingGateways(t, n, 6)
}

func TestSpareGatewayReplacesAServingOne(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		start        func(*registrytest.Network, *registrytest.Gateway)
		servingCount int
	}{
		"killed":   {func(_ *registrytest.Network, g *registrytest.Gateway) { g.Process.Kill() }, 4},
		"impaired": {func(_ *registrytest.Network, g *registrytest.Gateway) { g.IsImpaired = true }, 5},
	} {
		t.Run(name, func(t *testing.T) {
			n := startSmallFleet(t)
			fault.start(n, expectServingGateways(t, n, 4)[0])
			n.RunFor(30 * time.Second)
			expectServingGateways(t, n, fault.servingCount)
		})
	}
}

func TestLossOfRelaysMakesNoUsedGatewaySpare(t *testing.T) {
	t.Parallel()
	n := registrytest.NewNetwork(t, byte(*fleetSeed), 6, false)
	relays := startRelays(n, 360, link.Config{})
	n.RunFor(5 * time.Second)
	startUsers(n, 360)
	n.RunFor(5 * time.Second)
	for _, leaving := range relays[60:] {
		leaving.Leave(n.Now())
	}
	n.RunFor(20 * time.Second)
	expectServingGateways(t, n, 6)
}

func TestSpareGatewaysTakeNoRelaysWithoutADirectory(t *testing.T) {
	n := startSmallFleet(t)
	n.IsDirectoryDown = true
	n.RunFor(10 * time.Second)
	startRelays(n, 40, link.Config{})
	n.RunFor(10 * time.Second)
	if expectServingGateways(t, n, 4); countRelays(n) != smallFleetRelayCount+40 {
		t.Errorf("relay counts are %v, expected a sum of %d", n.GetRelayCounts(), smallFleetRelayCount+40)
	}
}

func TestGatewaysOfThreeMachinesAreNeverSpare(t *testing.T) {
	t.Parallel()
	n := registrytest.NewNetwork(t, byte(*fleetSeed), 8, false)
	manifest := *n.Manifest
	manifest.Gateways = slices.Clone(manifest.Gateways)
	for index := range manifest.Gateways {
		entry := &manifest.Gateways[index]
		entry.Addresses = slices.Concat(n.Manifest.Gateways[index%3].Addresses, entry.Addresses)
	}
	for _, g := range n.Gateways {
		g.SetManifest(&manifest)
	}
	startRelays(n, smallFleetRelayCount, link.Config{})
	n.RunFor(5 * time.Second)
	startUsers(n, 4*smallFleetRelayCount)
	n.RunFor(5 * time.Second)
	expectServingGateways(t, n, 8)
}

func TestOnlyRelayServesWhicheverGatewayHasIt(t *testing.T) {
	t.Parallel()
	for seed := range byte(8) {
		n := registrytest.NewNetwork(t, seed, 8, false)
		startRelays(n, 1, link.Config{})
		n.RunFor(5 * time.Second)
		startUsers(n, 10)
		n.RunFor(10 * time.Second)
		expectServingGateways(t, n, 1)
	}
}
