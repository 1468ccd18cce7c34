package systemtest

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func buildNATLink(class wire.Reachability, idleTimeout time.Duration) link.Config {
	return link.Config{Delay: 20 * time.Millisecond, NAT: link.NATConfig{Kind: class, Filtering: true, IdleTimeout: idleTimeout}}
}

func (n *network) addHonestRelays(count int, config link.Config, rate wire.Rate) {
	for range count {
		n.addRelay(config, rate, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
}

// addFilter also drops the datagrams that isPassed rejects.
func (n *network) addFilter(isPassed func(source, destination netip.AddrPort, datagram []byte) bool) {
	previous := n.world.Filter
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		return isPassed(source, destination, datagram) && previous(source, destination, datagram)
	}
}

// countDatagrams returns a counter of the later datagrams that isCounted accepts.
func (n *network) countDatagrams(isCounted func(source, destination netip.AddrPort, datagram []byte) bool) *int {
	count := new(int)
	n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
		if isCounted(source, destination, datagram) {
			*count++
		}
		return true
	})
	return count
}

func TestShortNATTimeoutsEvictNoRelay(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		short, long := drawBetween(n, 8*time.Second, 19*time.Second), 2*time.Minute
		links := [][2]link.Config{
			{buildNATLink(wire.ReachabilityCone, short), buildNATLink(wire.ReachabilityCone, long)},
			{buildNATLink(wire.ReachabilityCone, long), buildNATLink(wire.ReachabilityCone, short)},
			{buildNATLink(wire.ReachabilityPublic, 0), buildNATLink(wire.ReachabilitySymmetric, short)},
			{buildNATLink(wire.ReachabilitySymmetric, short), buildNATLink(wire.ReachabilityPublic, 0)},
		}[seed/2%4]
		n.addHonestRelays(24, links[0], 2*wire.Mbit)
		user := n.addUser(links[1])
		idle := user.openIdleFlow()
		for range 3 {
			n.world.RunFor(drawBetween(n, 20*time.Second, 100*time.Second))
			idle.origin.expectDelivery(20_000, 500*time.Millisecond)
		}
		user.expectNoEviction()
	})
}

func TestOrdinaryNATTimeoutsNeedNoExtraKeepalives(t *testing.T) {
	cluster{nat: wire.ReachabilityCone}.runTest(t, func(n *network, user *userNode) {
		user.openIdleFlow()
		n.world.RunFor(40 * time.Second)
		count := n.countDatagrams(func(_, _ netip.AddrPort, datagram []byte) bool { return nat.IsKeepalive(datagram) })
		n.world.RunFor(15 * time.Minute)
		n.require(*count == 0, "%d keepalives behind NATs with a timeout of 20 s", *count)
	})
}

func TestEachHopUsesIPv6WhereBothEndsHaveIt(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		relayHasIPv6, userHasIPv6, userHasIPv4 bool
		class                                  wire.Reachability
	}{
		{true, true, true, wire.ReachabilityCone}, {true, true, true, wire.ReachabilitySymmetric}, {true, true, false, wire.ReachabilityCone},
		{true, false, true, wire.ReachabilityCone}, {false, true, true, wire.ReachabilityCone},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runSeeds(t, 3, func(t *testing.T, seed uint64) {
				n, config := newNetwork(t, networkConfig{seed: seed, isDualStack: true}), buildNATLink(test.class, 20*time.Second)
				n.addFilter(func(source, _ netip.AddrPort, _ []byte) bool {
					return test.userHasIPv4 || getRole(source) != roleUser || source.Addr().Is6()
				})
				config.IsDualStack = test.relayHasIPv6
				n.addHonestRelays(16, config, 2*wire.Mbit)
				n.world.RunFor(time.Minute)
				wrongFamilyCount := n.countDatagrams(func(source, _ netip.AddrPort, datagram []byte) bool {
					usesIPv6 := test.relayHasIPv6 && (test.userHasIPv6 || getRole(source) == roleGateway)
					return wire.Type(datagram[0]) == wire.TypeData && getRole(source) != roleRelay && source.Addr().Is6() != usesIPv6
				})
				config.IsDualStack = test.userHasIPv6
				user := n.addUser(config)
				n.waitUntil(2*time.Second, "the first session", user.isConnected)
				user.openFlow(planDownload(2_000_000)).expectSuccess(5 * time.Second)
				n.require(*wrongFamilyCount == 0, "%d packets used the other family", *wrongFamilyCount)
			})
		})
	}
}

func TestFlowSurvivesTheLossOfOneFamily(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		n, config := newNetwork(t, networkConfig{seed: 2 * seed, isDualStack: true}), buildNATLink(wire.ReachabilityCone, 30*time.Second)
		config.IsDualStack = true
		n.addHonestRelays(32, config, wire.Mbit)
		user := n.addUser(config)
		download := user.openFlow(planDownload(20_000_000))
		n.world.RunFor(drawBetween(n, 3*time.Second, 6*time.Second))
		n.addFilter(func(source, destination netip.AddrPort, _ []byte) bool {
			return source.Addr().Is4() || getRole(source) != roleUser && getRole(destination) != roleUser
		})
		download.expectSuccess(time.Minute)
	})
}

func TestBusySymmetricUserTraversesToConeRelays(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		n.addHonestRelays(4, buildNATLink(wire.ReachabilityPublic, 0), 300*wire.Kbit)
		n.addHonestRelays(16, buildNATLink(wire.ReachabilityCone, 30*time.Second), 2*wire.Mbit)
		user := n.addUser(buildNATLink(wire.ReachabilitySymmetric, 30*time.Second))
		user.openIdleFlow()
		n.world.RunFor(time.Minute)
		n.require(user.getStatus().Counters.Window.Traversals == 0, "an idle user has started a traversal")
		download := user.openFlow(planDownload(1 << 30))
		n.world.RunFor(time.Minute)
		startBytes := download.client.readBytes
		n.world.RunFor(10 * time.Second)
		rate := wire.ComputeRate(int64(download.client.readBytes-startBytes), 10*time.Second)
		n.require(rate > 6*wire.Mbit, "%d kbit/s, expected over 5 times the public relays' 1,200", rate/wire.Kbit)
		user.expectNoEviction()
	})
}

func TestSymmetricUserConnectsWithoutPublicRelays(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(drawOne(n, 2, 20, 80), buildNATLink(wire.ReachabilityCone, 30*time.Second), 2*wire.Mbit)
		user := n.addUser(buildNATLink(wire.ReachabilitySymmetric, 30*time.Second))
		n.waitUntil(40*time.Second, "the first session", user.isConnected)
		n.logEvent("connected")
		user.openFlow(planDownload(500_000)).expectSuccess(5 * time.Second)
	})
}

func TestUserReplacesAPortWithBrokenNATEntries(t *testing.T) {
	cluster{relayCount: 6}.runTest(t, func(n *network, user *userNode) {
		user.openIdleFlow()
		faultEnd := n.world.Now().Add(8 * time.Second)
		// An entry that is created during the fault translates nothing until it has been unused for 30 s.
		expiryTimes := map[[2]netip.AddrPort]machine.Time{}
		n.addFilter(func(source, destination netip.AddrPort, _ []byte) bool {
			entry := [2]netip.AddrPort{source, destination}
			isBroken := getRole(source) == roleUser && n.world.Now() < max(faultEnd, expiryTimes[entry])
			if isBroken {
				expiryTimes[entry] = n.world.Now().Add(30 * time.Second)
			}
			return !isBroken
		})
		user.markUnavailable(25 * time.Second)
		user.allowFailures(25 * time.Second)
		n.world.RunFor(25 * time.Second)
		user.openFlow(planDownload(1000)).expectSuccess(2 * time.Second)
	})
}

func TestNewRelayGetsTrafficInALoadedSmallCell(t *testing.T) {
	cluster{relayCount: 20, relayRate: 500 * wire.Kbit}.runTest(t, func(n *network, user *userNode) {
		for _, u := range []*userNode{user, n.addUser(user.link)} {
			u.openFlow(planDownload(1 << 30))
		}
		n.world.RunFor(drawBetween(n, 5*time.Second, 150*time.Second))
		added := n.addRelay(user.link, 500*wire.Kbit, hostile.Config{})
		start := n.world.Now()
		n.waitUntil(20*time.Second, "traffic through the new relay", func() bool { return added.getStatus().Counters.ForwardedBytes > 100_000 })
		n.logEvent("100 kB after %v", n.world.Now().Sub(start))
	})
}

func TestRelaysBehindLongRoundTrips(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed, gatewayCount: 1 + int(seed/2%2)})
		config := buildNATLink(drawOne(n, wire.ReachabilityPublic, wire.ReachabilityCone), 30*time.Second)
		// A round trip crosses the relay's link four times.
		config.Delay = drawBetween(n, 200*time.Millisecond, 740*time.Millisecond)
		n.logEvent("%v relays, round trip of %v", config.NAT.Kind, 4*config.Delay)
		n.addHonestRelays(24, config, 2*wire.Mbit)
		n.world.RunFor(20 * time.Second)
		user := n.addUser(buildNATLink(wire.ReachabilityCone, 30*time.Second))
		n.waitUntil(20*time.Second, "the first session", user.isConnected)
		for range 5 {
			user.openFlow(planDownload(20_000)).expectSuccess(20 * time.Second)
			n.world.RunFor(drawBetween(n, 0, 20*time.Second))
		}
		user.expectNoEviction()
		n.require(len(user.listWindowRelays()) >= 6, "the window has %d relays", len(user.listWindowRelays()))
	})
}

func TestConeUsersLeaveScarcePublicRelaysToSymmetricUsers(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n, cone := newNetwork(t, networkConfig{seed: 2 * seed}), buildNATLink(wire.ReachabilityCone, 30*time.Second)
		n.addHonestRelays(20, buildNATLink(wire.ReachabilityPublic, 0), 300*wire.Kbit)
		n.addHonestRelays(100, cone, 300*wire.Kbit)
		// Faster users would fill the cone relays too, and the gateway would rightly end the reservation.
		cone.DownlinkRate, cone.QueueDuration = 5*wire.Mbit, 100*time.Millisecond
		for range 2 {
			n.addUser(cone).openFlow(planDownload(1 << 30))
		}
		n.world.RunFor(30 * time.Second)
		for _, user := range n.users {
			for _, relay := range user.listWindowRelays() {
				n.require(relay.link.NAT.Kind != wire.ReachabilityPublic, "%v still uses the public relay %v", user, relay)
			}
		}
	})
}

func TestBackloggedSymmetricUserTraversesBelowTheRateThreshold(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(3, buildNATLink(wire.ReachabilityPublic, 0), 100*wire.Kbit)
		n.addHonestRelays(16, buildNATLink(wire.ReachabilityCone, 30*time.Second), 2*wire.Mbit)
		// The public relays would take 140 s.
		n.addUser(buildNATLink(wire.ReachabilitySymmetric, 30*time.Second)).openFlow(planDownload(5_000_000)).expectSuccess(time.Minute)
	})
}

func TestSymmetricUserFillsItsWindowWherePublicRelaysAreScarce(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(3, buildNATLink(wire.ReachabilityPublic, 0), 300*wire.Kbit)
		n.addHonestRelays(60, buildNATLink(wire.ReachabilityCone, 30*time.Second), 300*wire.Kbit)
		n.world.RunFor(10 * time.Second)
		user := n.addUser(buildNATLink(wire.ReachabilitySymmetric, 30*time.Second))
		user.openIdleFlow()
		n.world.RunFor(90 * time.Second)
		relayCount, pairCount := len(user.listWindowRelays()), user.getStatus().Counters.Window.TraversedPairs
		n.require(relayCount == 6 && pairCount == 3, "%d relays after %d traversals, expected 6 after 3", relayCount, pairCount)
	})
}
