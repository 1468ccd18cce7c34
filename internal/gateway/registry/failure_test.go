package registry_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

var (
	fleetGatewayCount = flag.Int("fleet-gateways", 24, "number of gateways in the tests of mass failures")
	fleetRelayCount   = flag.Int("fleet-relays", 960, "number of relays in those tests")
	fleetSeed         = flag.Uint("fleet-seed", 1, "seed of those tests, up to 255")
)

func startFleet(t *testing.T, relayCount int) *registrytest.Network {
	t.Parallel()
	n := registrytest.NewNetwork(t, byte(*fleetSeed), *fleetGatewayCount, false)
	startRelays(n, relayCount, link.Config{Delay: 30 * time.Millisecond})
	startUsers(n, 15*relayCount/4)
	n.RunFor(10 * time.Second)
	return n
}

func countListedRelays(n *registrytest.Network, g *registrytest.Gateway) int {
	return len(g.BuildTable(n.Now()).Entries)
}

func TestRestartedGatewayReceivesItsShareOfRelays(t *testing.T) {
	// Beside smaller cells, the restarted gateway would be spare.
	meanCount := max(*fleetRelayCount / *fleetGatewayCount, 60)
	n := startFleet(t, meanCount**fleetGatewayCount)
	restarted := n.Gateways[0]
	restarted.Process.Kill()
	n.RunFor(12 * time.Second)
	restarted.Restart()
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

func TestRelaysRegisterAfterHalfOfTheGatewaysFail(t *testing.T) {
	t.Parallel()
	for _, isDirectoryDown := range []bool{false, true} {
		t.Run(fmt.Sprint("isDirectoryDown=", isDirectoryDown), func(t *testing.T) {
			n := startFleet(t, *fleetRelayCount)
			n.IsDirectoryDown = isDirectoryDown
			for _, g := range n.Gateways[:len(n.Gateways)/2] {
				g.Process.Kill()
			}
			t.Logf("all registered after %v", n.WaitUntil(30*time.Second, "registration", func() bool { return countRelays(n) == *fleetRelayCount }))
		})
	}
}

func TestUnreachableGatewayCostsOtherCellsNoRelay(t *testing.T) {
	const relayCount = 60
	n := registrytest.NewNetwork(t, 1, 2, false)
	healthy, unreachable := n.Gateways[0], n.Gateways[1]
	n.Filter = func(_, destination netip.AddrPort, _ []byte) bool {
		return destination.Addr() != unreachable.Address.Addr()
	}
	healthy.UserCount = 100
	startRelays(n, relayCount, link.Config{})
	n.WaitUntil(10*time.Second, "registration", func() bool { return countRelays(n) == relayCount })
	for range 120 {
		if n.RunFor(time.Second / 2); countListedRelays(n, healthy) != relayCount {
			t.Fatalf("relay counts are %v, expected all %d in the first cell", n.GetRelayCounts(), relayCount)
		}
	}
}

// One party registers 256 idle relays from one address, which doubles their cell.
func TestIdleRelaysOfOnePartyDisplaceNoOthers(t *testing.T) {
	t.Parallel()
	n, random := registrytest.NewNetwork(t, 1, 4, false), rand.New(rand.NewPCG(1, 1))
	for _, g := range n.Gateways {
		g.UserCount, g.Load = 940, 125*wire.Mbit
	}
	independent := startRelays(n, 1000, link.Config{})
	first := n.StartRelay(relay.Config{}, labLink)
	n.RunFor(5 * time.Second)
	target, initialCount := n.Gateways[first.GetStatus(n.Now()).Gateway-1], len(independent)/len(n.Gateways)
	for range 255 {
		n.StartRelay(relay.Config{Rate: 5 * wire.Mbit}, labLink)
	}
	// The independent relays are replaced three times over.
	for range 150 {
		for range 20 {
			index := random.IntN(len(independent))
			independent[index].Leave(n.Now())
			independent[index] = startRelays(n, 1, link.Config{})[0]
		}
		n.RunFor(time.Second / 2)
	}
	finalCount := 0
	for _, entry := range target.BuildTable(n.Now()).Entries {
		if entry.Address.Addr() != labLink.Address {
			finalCount++
		}
	}
	if t.Logf("independent relays: %d before, %d after", initialCount, finalCount); finalCount < initialCount*9/10 {
		t.Error("expected at least 90% of the initial count")
	}
}
