package systemtest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func TestFlowSurvivesAddressChangeAtTheLongestRoundTrip(t *testing.T) {
	runIdleFlowTest(t, 12, 3*time.Second, checkAddressChange)
}

func TestFlowSurvivesDeathOfItsWindowAtALongRoundTrip(t *testing.T) {
	runIdleFlowTest(t, 60, 2*time.Second, func(_ *network, idle *flow) {
		idle.user.killWindowRelays()
		idle.expectEcho()
	})
}

func TestPublicRelayDeliversOneRoundTripAfterItsFirstDatagram(t *testing.T) {
	const rtt = 400 * time.Millisecond
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(40, link.Config{}, 2*wire.Mbit)
		user := n.addUser(link.Config{Delay: rtt / 2})
		n.waitUntil(maxStall, "the first session", user.isConnected)
		n.world.RunFor(5 * time.Second)
		members, hasContactedOther := user.listWindowRelays(), false
		n.addFilter(func(source, destination netip.AddrPort, _ []byte) bool {
			hasContactedOther = hasContactedOther || getRole(source) == roleUser && getRole(destination) == roleRelay &&
				!slices.ContainsFunc(members, func(r *relayNode) bool { return r.link.Address == destination.Addr() })
			return true
		})
		user.killWindowRelays()
		n.waitUntil(maxStall, "a datagram to a new relay", func() bool { return hasContactedOther })
		// That datagram has already crossed the user's link.
		n.waitUntil(rtt*3/4, "a delivering relay", user.isConnected)
	})
}

// The relays answer nothing, and the gateway's packets arrive later and later, as behind a queue that keeps growing.
func TestGrowingQueueIsNotTakenForALocalOutage(t *testing.T) {
	runIdleFlowTest(t, 12, 100*time.Millisecond, func(n *network, idle *flow) {
		const delayPerSecond = 3
		busy := idle.user.openFlow(planDownload(1 << 30))
		n.world.RunFor(2 * time.Second)
		start, pushTime := n.world.Now(), n.world.Now().Add(time.Second)
		n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
			if getRole(destination) == roleUser && wire.Type(datagram[0]) == wire.TypeData && n.world.Now() < pushTime {
				n.injectLater(delayPerSecond*n.world.Now().Sub(start), source, destination, datagram)
			}
			return getRole(source) != roleUser && getRole(destination) != roleUser
		})
		idle.user.allowFailures(0)
		n.world.RunFor(time.Second)
		idle.origin.appendBytes(1000)
		idle.client.expectReset(maxStall)
		n.waitUntil(maxStall, "the end of the download", busy.isResolved)
	})
}

func TestSenderBehindALossyLinkSendsFewDatagrams(t *testing.T) {
	const duration, maxDatagramsPerSecond = 30 * time.Second, 14
	runIdleFlowTest(t, 60, 100*time.Millisecond, func(n *network, idle *flow) {
		idle.user.allowFailures(duration)
		sentCount := 0
		n.addFilter(func(source, destination netip.AddrPort, _ []byte) bool {
			if getRole(source) == roleUser {
				sentCount++
			}
			return getRole(source) != roleUser && getRole(destination) != roleUser || !n.drawChance(0.8)
		})
		n.world.RunFor(duration)
		rate := float64(sentCount) / duration.Seconds()
		n.logEvent("%.1f datagrams per second", rate)
		n.require(rate <= maxDatagramsPerSecond, "%.1f datagrams per second, expected at most %d", rate, maxDatagramsPerSecond)
	})
}
