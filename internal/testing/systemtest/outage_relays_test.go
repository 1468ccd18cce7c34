package systemtest

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

func TestOutageBeyondTheNATTimeoutEvictsNoRelay(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		for index := range 24 {
			config := controlLink
			if index >= 4 {
				config.NAT = link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true, IdleTimeout: 30 * time.Second}
			}
			n.addRelay(config, 2*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(5 * time.Second)
		user := n.addUser(link.Config{Delay: 25 * time.Millisecond, NAT: link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true, IdleTimeout: 5 * time.Minute}})
		idle := user.openIdleFlow()
		n.world.RunFor(25 * time.Second)
		outage := drawBetween(n, 20*time.Second, 40*time.Second)
		n.logEvent("outage of %v", outage)
		user.partitionLink(outage)
		n.world.RunFor(outage + 2*maxStall)
		idle.expectEcho()
		destination := user.getStatus().Destinations[0]
		n.require(len(destination.Evictions) == 0 && len(destination.Relays) >= 6, "%d relays, evictions: %v", len(destination.Relays), destination.Evictions)
	})
}

func TestIdleFlowSurvivesUplinkOutageBesideUnrequestedReceipts(t *testing.T) {
	seeded.MarkKnownBug(t, "trace-2", "violation: failure without a cause")
	runUnrequestedReceiptTest(t, 1)
}

func TestIdleFlowSurvivesUplinkOutageBesideColludingRelays(t *testing.T) {
	seeded.MarkKnownBug(t, "trace-2", "violation: failure without a cause")
	runUnrequestedReceiptTest(t, 2)
}

func runUnrequestedReceiptTest(t *testing.T, hostileCount int) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		attached := map[netip.Addr]wire.Signal{}
		n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			if signal, err := wire.ParseSignal(datagram); err == nil && signal.Type == wire.TypeAttached {
				attached[source.Addr()] = signal
			}
			return n.filterDatagram(source, destination, datagram)
		}
		idle := n.connectIdleFlow(10, drawOne(n, 50*time.Millisecond, 200*time.Millisecond))
		relays := idle.user.listWindowRelays()
		firstIndex, signalType := n.random.IntN(len(relays)), drawOne(n, wire.TypeReceipt, wire.TypeAttached)
		outage, interval := drawBetween(n, 12*time.Second, 18*time.Second), drawOne(n, 100*time.Millisecond, time.Second, 3*time.Second)
		n.logEvent("outage of %v, a signal every %v", outage, interval)
		idle.user.dropOutbound(outage)
		for range (outage + maxStall) / interval {
			for index := range hostileCount {
				source := relays[(firstIndex+index)%len(relays)]
				signal := attached[source.link.Address]
				signal.Type = signalType
				source.host.Post(func(machine.Time) {
					source.masks.Send(signal.ObservedAddress, signal.Append(nil))
				})
			}
			n.world.RunFor(interval)
		}
		idle.expectEcho()
	})
}

// Only one relay answers, and no directory does, so that relay alone shows that the user's link works.
func TestPushIsReportedIfOnlyABlackholeAnswers(t *testing.T) {
	t.Parallel()
	for _, milliseconds := range []time.Duration{100, 200, 400, 900, 1400, 2400, 3000} {
		rtt := milliseconds * time.Millisecond
		t.Run(fmt.Sprint("rtt=", rtt), func(t *testing.T) { runIdleFlowTest(t, 3, rtt, expectResetBesideBlackhole) })
	}
}

func expectResetBesideBlackhole(n *network, idle *flow) {
	public := slices.DeleteFunc(idle.user.listWindowRelays(), func(r *relayNode) bool { return r.link.NAT != link.NATConfig{} })
	survivor := drawOne(n, public...)
	n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
		return getRole(destination) != roleUser || source.Addr() == survivor.link.Address && !wire.Type(datagram[0]).IsForwarded()
	})
	n.deployment.Directories[0].Process.Kill()
	idle.user.allowFailures(0)
	idle.origin.appendBytes(1000)
	idle.client.expectReset(maxStall)
}

// A window of under three relays can test its link only after a recent lookup, and those of the first outage fail.
func TestIdleFlowWithFewRelaysSurvivesASecondOutage(t *testing.T) {
	runSecondOutageTest(t, 16*time.Second)
}

func TestIdleFlowWithFewRelaysSurvivesASecondOutageBeforeTheNextLookup(t *testing.T) {
	seeded.MarkKnownBug(t, "audit-1", "violation: failure without a cause")
	runSecondOutageTest(t, 2*time.Second)
}

func runSecondOutageTest(t *testing.T, interval time.Duration) {
	runIdleFlowTest(t, 2, 200*time.Millisecond, func(n *network, idle *flow) {
		n.world.RunFor(drawBetween(n, 0, 30*time.Second))
		directory := n.deployment.Directories[0]
		for _, outage := range []time.Duration{25 * time.Second, 12 * time.Second} {
			idle.user.partitionLink(outage)
			// The simulated lookups do not cross the user's link.
			directory.Process.Kill()
			n.world.RunFor(outage)
			directory.Start()
			n.world.RunFor(interval)
		}
		idle.expectEcho()
	})
}
