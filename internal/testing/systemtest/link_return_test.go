package systemtest

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

var coneNAT = link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true, IdleTimeout: 30 * time.Second}

// addMixedRelays adds count relays, every second of them behind a cone NAT.
func (n *network) addMixedRelays(count int) {
	for index := range count {
		n.addRelay(link.Config{Delay: 5 * time.Millisecond, NAT: []link.NATConfig{{}, coneNAT}[index%2]}, 2*wire.Mbit, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
}

// buildIdleFlowTest returns a test of one seed that calls check with an idle flow of a user whose own link has a round trip of rtt.
func buildIdleFlowTest(relayCount int, rtt time.Duration, check func(n *network, idle *flow)) func(*testing.T, uint64) {
	return func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		check(n, n.connectIdleFlow(relayCount, rtt))
	}
}

func runIdleFlowTest(t *testing.T, relayCount int, rtt time.Duration, check func(n *network, idle *flow)) {
	runSeeds(t, 10, buildIdleFlowTest(relayCount, rtt, check))
}

func (n *network) connectIdleFlow(relayCount int, rtt time.Duration) *flow {
	n.addMixedRelays(relayCount)
	user := n.addUser(link.Config{Delay: rtt / 2, UplinkRate: wire.Mbit / 2, DownlinkRate: wire.Mbit, QueueDuration: 200 * time.Millisecond, NAT: coneNAT})
	n.waitUntil(maxStall+8*rtt, "the first session", user.isConnected)
	idle := user.openIdleFlow()
	n.world.RunFor(drawBetween(n, 5*time.Second, 10*time.Second))
	return idle
}

// A silence of less than linkSilenceTimeout would count as loss.
func TestIdleFlowSurvivesBriefReturnsOfTheLink(t *testing.T) {
	t.Parallel()
	for _, returnCount := range []int{1, 3} {
		t.Run(fmt.Sprint("returns=", returnCount), func(t *testing.T) {
			runIdleFlowTest(t, 20, 200*time.Millisecond, func(n *network, idle *flow) {
				for range returnCount + 1 {
					outage := drawBetween(n, 4*time.Second, 14*time.Second)
					n.logEvent("outage of %v", outage)
					idle.user.partitionLink(outage)
					n.world.RunFor(outage + 300*time.Millisecond)
				}
				n.world.RunFor(maxStall)
				idle.origin.expectDelivery(1000, maxStall)
			})
		})
	}
}

// The gateway's resends and probes keep arriving after the outage has begun.
func checkUplinkOutageDuringDownload(n *network, idle *flow) {
	const outage = 30 * time.Second
	idle.user.openFlow(planDownload(1 << 30))
	idle.user.allowFailures(0)
	n.world.RunFor(3 * time.Second)
	idle.user.dropOutbound(outage)
	n.world.RunFor(outage + maxStall)
	idle.origin.expectDelivery(1000, maxStall)
}

func TestLossBurstDoesNotHideTheReturnOfTheLink(t *testing.T) {
	runIdleFlowTest(t, 20, 20*time.Millisecond, func(n *network, idle *flow) { checkPushAfterLossBurst(n, idle, 8) })
}

func checkPushAfterLongLossBurst(n *network, idle *flow) { checkPushAfterLossBurst(n, idle, 40) }

// checkPushAfterLossBurst drops the first burstLength signals after an outage, and all of the gateway's packets.
func checkPushAfterLossBurst(n *network, idle *flow, burstLength int) {
	outage := drawBetween(n, 12*time.Second, 20*time.Second)
	idle.user.allowFailures(0)
	idle.user.partitionLink(outage)
	idle.origin.appendBytes(1000)
	n.world.RunFor(outage)
	n.world.Filter = func(_, destination netip.AddrPort, datagram []byte) bool {
		isForwarded := wire.Type(datagram[0]).IsForwarded()
		if !isForwarded && getRole(destination) == roleUser {
			burstLength--
			return burstLength < 0
		}
		return !isForwarded
	}
	idle.client.expectReset(5200 * time.Millisecond)
}

func TestFlowSurvivesDeathOfAllKnownRelays(t *testing.T) {
	runIdleFlowTest(t, 12, 500*time.Millisecond, checkDeathOfAllKnownRelays)
}

func checkDeathOfAllKnownRelays(n *network, idle *flow) {
	known := n.relays
	n.addMixedRelays(len(known))
	for _, r := range known {
		r.process.Kill()
	}
	idle.expectEcho()
}

func TestFlowOnSlowLinkSurvivesAddressChange(t *testing.T) {
	runIdleFlowTest(t, 12, 1650*time.Millisecond, checkAddressChange)
}

func checkAddressChange(_ *network, idle *flow) {
	idle.user.changeAddress(0)
	idle.expectEcho()
}

// expectEcho exchanges one small message each way, starting within a keepalive interval.
func (f *flow) expectEcho() {
	f.network.world.RunFor(drawBetween(f.network, 0, 2*time.Second))
	f.client.expectDelivery(100, maxStall)
	f.origin.expectDelivery(100, maxStall)
}

func TestSenderConnectsSoonAfterItsOnlyGatewayReturns(t *testing.T) {
	cluster{relayCount: 6}.runTest(t, checkReturnOfOneGateway)
}

func checkReturnOfOneGateway(n *network, user *userNode) {
	gateway, directory := n.deployment.Gateways[0], n.deployment.Directories[0]
	for _, killed := range n.deployment.Gateways {
		killed.Process.Kill()
	}
	directory.Process.Kill()
	directory.Start()
	user.restartSender()
	n.world.RunFor(drawBetween(n, 70*time.Second, 100*time.Second))
	gateway.Start()
	n.waitUntil(time.Minute, "the relays' registrations", func() bool {
		return len(gateway.Machine.BuildTable(gateway.Process.Now()).Entries) == len(n.relays)
	})
	n.waitUntil(maxStall, "a session", user.isConnected)
}
