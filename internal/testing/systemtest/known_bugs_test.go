package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

type seededBug struct{ id, failurePattern string }

const resetPattern = "violation: .*Reason:(stalled|gateway unreachable)"

// rareKnownBugs lists open bugs by the top-level test in which a few seeds show them.
var rareKnownBugs = map[string][]seededBug{
	"TestRateDropBehindDeepQueuesBreaksNoFlow": {{"known-13", resetPattern}},
	"TestDegradedGatewayWithLocalOutages":      {{"known-23", "violation: late eviction"}},
	"TestFieldConditionsWithFailingRelays": {
		{"known-14", resetPattern},
		{"known-15", "waiting for the end of all flows"},
	},
	"TestHeavyLossAtALongRoundTripBreaksNoFlow":     {{"known-14", resetPattern}},
	"TestLongRoundTripBreaksNoFlowAndEvictsNoRelay": {{"known-29", "honest relays were evicted"}},
	"TestTransferSurvivesALongerRoute":              {{"known-34", "violation: (goodput is|the relays and the queue added)"}},
}

// TestKnownBugs has the open bugs that need a scenario of their own.
func TestKnownBugs(t *testing.T) {
	t.Parallel()
	const shortRTT = 200 * time.Millisecond
	for name, entry := range map[string]struct {
		seededBug
		test func(*testing.T, uint64)
	}{
		"saturated-link": {seededBug{"known-11", "expected at most 0.03"}, checkSaturatedLinkLoss},
		"window-death":   {seededBug{"known-17", resetPattern}, buildIdleFlowTest(12, 2*time.Second, checkDeathOfAllKnownRelays)},
		"hidden-return":  {seededBug{"known-7", "waiting for a reset"}, buildIdleFlowTest(20, 20*time.Millisecond, checkPushAfterLongLossBurst)},
		"late-push":      {seededBug{"known-8", "violation: stall"}, buildIdleFlowTest(12, shortRTT, checkPushAfterDeathOfAllPeers)},
		"two-relay-push": {seededBug{"link-2", "violation: stall"}, buildIdleFlowTest(2, shortRTT, checkPushAfterDeathOfAllPeers)},
		"paused-busy":    {seededBug{"known-19", "waiting for delivery"}, buildIdleFlowTest(12, shortRTT, checkGatewayPauseBesideTraffic)},
		"one-relay-push": {seededBug{"final-1", "waiting for a reset|violation: stall"}, buildIdleFlowTest(8, 2800*time.Millisecond, expectResetBesideBlackhole)},
		"paused-gateway": {seededBug{"known-19", resetPattern}, buildIdleFlowTest(12, shortRTT, checkLongGatewayPause)},
		"slow-failover":  {seededBug{"known-20", "no session 10s after"}, checkFailoverAtLongRoundTrip},
		"slow-recovery":  {seededBug{"known-21", "timeout of 3s"}, buildIdleFlowTest(12, 1500*time.Millisecond, checkOpenAfterLinkOutage)},
		"relay-delay":    {seededBug{"known-29", "violation: .*evict"}, checkDelayEvictsNoRelay},
		"starved-host":   {seededBug{"known-39", "violation: capacity"}, checkCapacityOnStarvedHost},
	} {
		t.Run(name, func(t *testing.T) {
			seeded.MarkKnownBug(t, entry.id, entry.failurePattern)
			runSeeds(t, 2, entry.test)
		})
	}
}

func checkPushAfterDeathOfAllPeers(n *network, idle *flow) {
	n.deployment.Directories[0].Process.Kill()
	checkPushAfterDeathOfAllRelays(n, idle)
}

func checkLongGatewayPause(n *network, idle *flow) {
	idle.gateway.Process.Pause(9 * time.Second)
	n.world.RunFor(2 * maxStall)
	idle.expectEcho()
}

func checkFailoverAtLongRoundTrip(t *testing.T, seed uint64) {
	n := newNetwork(t, networkConfig{seed: seed, gatewayCount: 2})
	checkFailover(n, n.connectIdleFlow(32, 2500*time.Millisecond), nil)
}

func checkOpenAfterLinkOutage(n *network, idle *flow) {
	const outage = 15 * time.Second
	idle.user.allowFailures(0)
	idle.user.partitionLink(outage)
	n.world.RunFor(outage)
	f := idle.user.openFlow(idlePlan)
	f.waitUntil(3*time.Second, "the connection", func() bool { return f.client.socket != nil })
}

// All datagrams wait equally long for the gateway's host. No relay's link has a queue.
func checkCapacityOnStarvedHost(t *testing.T, seed uint64) {
	const minCapacity, maxDelay, period = 6 * wire.Mbit, 400 * time.Millisecond, 2 * time.Second
	n := startDownloadAtStarvedGateway(t, seed)
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if getRole(destination) != roleGateway {
			return true
		}
		n.injectLater((time.Duration(n.world.Now())%period-period/2).Abs()*maxDelay/(period/2), source, destination, datagram)
		return false
	}
	gateway := n.deployment.Gateways[0]
	n.world.RunFor(30 * time.Second)
	capacity := gateway.Machine.BuildTable(gateway.Process.Now()).Summary.Capacity
	n.require(capacity >= minCapacity, "capacity = %d bytes/s, expected at least %d", capacity, minCapacity)
}
