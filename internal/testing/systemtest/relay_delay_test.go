package systemtest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

func TestDelayExcludesNoHonestRelay(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) { runRelayDelay(t, seed) })
}

func checkDelayEvictsNoRelay(t *testing.T, seed uint64) {
	for _, user := range runRelayDelay(t, seed).users {
		user.expectNoEviction()
	}
}

// runRelayDelay delays a third of the relays by 1.2 s each way for 10 s, and checks that the gateway excludes none.
func runRelayDelay(t *testing.T, seed uint64) *network {
	const delayedCount, load = 4, 3200 * wire.Kbit
	n, config := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 10 * time.Millisecond}
	for range 12 {
		n.addRelay(config, 4*wire.Mbit, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	n.connectUsers(16, maxStall)
	n.offerRequests(load, 10*time.Second)
	var delay time.Duration
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		isDelayed := slices.ContainsFunc(n.relays[:delayedCount], func(r *relayNode) bool {
			return r.link.Address == source.Addr() || r.link.Address == destination.Addr()
		})
		if isDelayed {
			n.injectLater(delay, source, destination, datagram)
		}
		return !isDelayed
	}
	for range 10 {
		delay += 120 * time.Millisecond
		n.offerRequests(load, 100*time.Millisecond)
	}
	n.offerRequests(load, 10*time.Second)
	delay = 0
	n.offerRequests(load, 10*time.Second)
	excludedCount := n.deployment.Gateways[0].Machine.BuildTable(n.deployment.Gateways[0].Process.Now()).Summary.ExcludedRelayCount
	n.require(excludedCount == 0, "%d relays are excluded 10 s after the delay, expected none", excludedCount)
	return n
}

// starveProcess pauses process for half of the time, in random intervals.
func (n *network) starveProcess(process *simulation.Process) {
	const meanPause = float64(30 * time.Millisecond)
	pause := time.Duration(n.random.ExpFloat64() * meanPause)
	process.Pause(pause)
	n.world.Schedule(pause+time.Duration(n.random.ExpFloat64()*meanPause), func(machine.Time) { n.starveProcess(process) })
}

// startDownloadAtStarvedGateway returns a network with eight relays of 1 Mbit/s.
func startDownloadAtStarvedGateway(t *testing.T, seed uint64) *network {
	n := newNetwork(t, networkConfig{seed: 2 * seed})
	for range 8 {
		n.addRelay(starvedLink, wire.Mbit, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	n.connectUsers(1, maxStall)
	n.users[0].openFlow(planDownload(1 << 30))
	n.starveProcess(n.deployment.Gateways[0].Process)
	return n
}

func TestGatewayPausesDoNotLowerRelayRates(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const duration = 30 * time.Second
		n := startDownloadAtStarvedGateway(t, seed)
		n.world.RunFor(duration)
		goodput := wire.ComputeRate(n.countReadBytes(), duration)
		n.logEvent("goodput = %d kbit/s", goodput/wire.Kbit)
		n.require(goodput >= 5100*wire.Kbit, "goodput = %d kbit/s, expected at least 5,100", goodput/wire.Kbit)
	})
}
