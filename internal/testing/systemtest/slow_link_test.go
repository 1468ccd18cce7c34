package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// Retries back off with the round-trip time, but the promised bounds do not grow with it.

// runSlowLinkTest calls test once every path has measured rtt. removeDelay restores the fast link.
func (c cluster) runSlowLinkTest(t *testing.T, rtt time.Duration, test func(n *network, idle *flow, removeDelay func())) {
	c.runTest(t, func(n *network, user *userNode) {
		idle := user.openIdleFlow()
		removeDelay := n.delayUserDatagrams(rtt)
		n.world.RunFor(drawBetween(n, 25*time.Second, 30*time.Second))
		test(n, idle, removeDelay)
	})
}

func checkFailover(n *network, idle *flow, _ func()) {
	idle.user.allowFailures(maxStall)
	idle.gateway.Process.Kill()
	for range maxStall / time.Second {
		idle.user.openFlow(idlePlan)
		n.world.RunFor(time.Second)
	}
	n.require(idle.user.isConnected(), "no session %v after the gateway's death", maxStall)
}

func TestSlowLinkReachesAnotherGatewayWithinTenSeconds(t *testing.T) {
	cluster{gatewayCount: 2}.runSlowLinkTest(t, 1200*time.Millisecond, checkFailover)
}

// Six round trips follow the first open that is sent after the last confirmation, which can take 1 s.
func TestSlowLinkStartsItsFailoverWithTheOutage(t *testing.T) {
	cluster{gatewayCount: 2}.runSlowLinkTest(t, 1500*time.Millisecond, checkFailover)
}

// TCP, TLS and the request take a round trip each.
func TestSlowLinkFailoverIncludesALookupOfThreeRoundTrips(t *testing.T) {
	const rtt = 900 * time.Millisecond
	cluster{gatewayCount: 2}.runSlowLinkTest(t, rtt, func(n *network, idle *flow, removeDelay func()) {
		idle.user.directory.Latency += 3 * rtt / 2
		checkFailover(n, idle, removeDelay)
	})
}

func TestFlowOnSlowLinkSurvivesTheLossOfItsWindow(t *testing.T) {
	cluster{}.runSlowLinkTest(t, 1200*time.Millisecond, func(_ *network, idle *flow, _ func()) {
		for _, r := range idle.user.listWindowRelays() {
			r.process.Kill()
		}
		idle.client.expectDelivery(1000, maxStall)
	})
}

// The first transmission is lost, and the second one's path is as slow as ever.
func TestLostPacketOnSlowLinkIsResentInTime(t *testing.T) {
	cluster{}.runSlowLinkTest(t, 2*time.Second, func(n *network, idle *flow, _ func()) {
		idle.client.expectDelivery(1000, 3*time.Second)
		n.world.RunFor(3 * time.Second)
		idle.user.outboundDownUntil = n.world.Now().Add(100 * time.Millisecond)
		idle.client.expectDelivery(1000, 5500*time.Millisecond)
	})
}

func TestIdleFlowSurvivesAnOutageOfSlowLink(t *testing.T) {
	cluster{}.runSlowLinkTest(t, 2*time.Second, func(n *network, idle *flow, removeDelay func()) {
		removeDelay()
		idle.user.partitionLink(30 * time.Second)
		n.world.RunFor(30*time.Second + maxStall)
		idle.origin.expectDelivery(1000, 2*time.Second)
	})
}

func TestNewFlowWorksSoonAfterAnOutageThatBeganWithDelay(t *testing.T) {
	cluster{nat: wire.ReachabilityCone}.runTest(t, func(n *network, user *userNode) {
		user.openIdleFlow()
		user.allowFailures(0)
		removeDelay := n.delayUserDatagrams(5 * time.Second)
		n.world.RunFor(10 * time.Second)
		removeDelay()
		outage := drawBetween(n, 6*time.Second, 20*time.Second)
		user.changeAddress(outage)
		n.world.RunFor(outage)
		user.openFlow(planDownload(3000)).expectSuccess(3 * time.Second)
	})
}

// At this round trip, each recheck of a loss makes its path suspect for a moment.
func TestSparseLossOnSlowLinkEvictsNoRelay(t *testing.T) {
	cluster{}.runSlowLinkTest(t, 1200*time.Millisecond, func(n *network, idle *flow, _ func()) {
		filter := n.world.Filter
		n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			return !n.drawChance(0.015) && filter(source, destination, datagram)
		}
		for range 10 {
			idle.client.expectDelivery(10_000, 3*maxStall)
			idle.origin.expectDelivery(50_000, 3*maxStall)
			n.world.RunFor(drawBetween(n, 3*time.Second, 9*time.Second))
		}
		idle.user.expectNoEviction()
	})
}

// A sender starts at a round trip of up to 3 s. Up to 2 s of it are a queue that is full, or that fills and drains.
func TestLongRoundTripBreaksNoFlowAndEvictsNoRelay(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		nat := link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true, IdleTimeout: 30 * time.Second}
		for index := range 16 {
			n.addRelay(link.Config{Delay: 5 * time.Millisecond, NAT: []link.NATConfig{{}, nat}[index%2]}, 2*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		rtt, rate := drawOne[time.Duration](n, 1000, 2000, 2950)*time.Millisecond, drawOne(n, 128*wire.Kbit, 2*wire.Mbit)
		queueDelay := drawOne(n, 0, rtt*2/3)
		config := link.Config{
			Delay: (rtt - queueDelay) / 2, UplinkRate: rate, DownlinkRate: rate, QueueDuration: time.Second, LossFraction: drawOne(n, 0, 0.01), NAT: nat,
		}
		n.logEvent("round trip %v, queue %v, %d kbit/s, loss %v", rtt, queueDelay, rate/wire.Kbit, config.LossFraction)
		user := n.addUser(config)
		user.host.SetExtraDelay(user.process.Now(), queueDelay/2)
		n.waitUntil(2*time.Second+8*rtt, "the first session", user.isConnected)
		idle, active := user.openFlow(idlePlan), user.openFlow(idlePlan)
		n.waitUntil(maxStall, "both opens", func() bool { return idle.client.socket != nil && active.client.socket != nil })
		for range 12 {
			user.host.SetExtraDelay(user.process.Now(), drawOne(n, 0, queueDelay/2, queueDelay/2))
			user.openFlow(drawOne(n, planDownload, planUpload)(2000))
			drawOne(n, &active.client, &active.origin).expectDelivery(drawOne(n, 100, 3000), 2*maxStall)
			n.world.RunFor(drawBetween(n, 0, maxStall))
		}
		idle.origin.expectDelivery(1000, maxStall)
		for _, f := range n.flows[2:] {
			f.expectSuccess(2 * maxStall)
		}
		user.expectNoEviction()
	})
}

// A resend would follow only after two round trips, but an unconfirmed FIN is announced every second.
func TestLostFINOnSlowLinkIsRepeatedEverySecond(t *testing.T) {
	cluster{}.runSlowLinkTest(t, 2*time.Second, func(n *network, idle *flow, _ func()) {
		const lossDuration = 1500 * time.Millisecond
		idle.user.outboundDownUntil = n.world.Now().Add(lossDuration)
		idle.client.staysOpen = false
		idle.client.transferBytes()
		idle.waitUntil(lossDuration+time.Second+2*time.Second, "the origin's EOF", func() bool { return idle.origin.hasEOF })
	})
}
