package systemtest

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/wire"
)

// seededBug is an open bug and the seeds that have shown it. Any change of the protocol moves their traces, so all of them may pass.
type seededBug struct {
	id, failurePattern string
	seeds              []uint64
}

// runTest runs the seeds in a subtest, up to the first failure.
func (b seededBug) runTest(t *testing.T, test func(*testing.T, uint64)) {
	if testing.Short() {
		return
	}
	t.Run(b.id, func(t *testing.T) {
		t.Parallel()
		knownbug.AllowFailure(t, b.id, b.failurePattern, func(t *testing.T) {
			for _, seed := range b.seeds {
				if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { test(t, seed) }) {
					return
				}
			}
		})
	})
}

const resetPattern = "violation: .*Reason:(stalled|gateway unreachable)"

// knownBugSeeds lists open bugs by the top-level test whose runSeeds shows them.
var knownBugSeeds = map[string][]seededBug{
	"TestRateDropBehindDeepQueuesBreaksNoFlow": {{"known-13", resetPattern, []uint64{50000799, 50001117, 60001640}}},
	"TestDegradedGatewayWithLocalOutages":      {{"known-23", "violation: late eviction", []uint64{60000538}}},
	"TestFieldConditionsWithFailingRelays": {
		{"known-14", resetPattern, []uint64{13001966, 400080, 400214, 40000394, 400101, 400225, 400242, 400276, 400294, 400462, 60000984, 60001757}},
		{"known-15", "waiting for the end of all flows", []uint64{400197, 400613}},
	},
	"TestHeavyLossAtALongRoundTripBreaksNoFlow":     {{"known-14", resetPattern, []uint64{91000016, 91000044}}},
	"TestLongRoundTripBreaksNoFlowAndEvictsNoRelay": {{"known-29", "honest relays were evicted", []uint64{40000059}}},
	"TestTransferSurvivesALongerRoute":              {{"known-34", "violation: (goodput is|the relays and the queue added)", []uint64{60000141, 60000350}}},
}

// TestKnownBugs has the open bugs that need a scenario of their own.
func TestKnownBugs(t *testing.T) {
	t.Parallel()
	const shortRTT = 200 * time.Millisecond
	seeds := []uint64{0, 1, 2, 3}
	for name, entry := range map[string]struct {
		seededBug
		test func(*testing.T, uint64)
	}{
		"saturated-link": {seededBug{"known-11", "expected at most 0.03", []uint64{0, 1, 2, 3, 4, 5, 13, 51, 115}}, checkSaturatedLinkLoss},
		"burst-drops":    {seededBug{"guards-4", "late eviction", []uint64{7, 40000000, 40000101}}, checkRelaysThatDropHalfOfTheTime},
		"random-drops":   {seededBug{"guards-4", "late eviction", seeds}, checkRelaysThatDropAtRandom},
		"window-death":   {seededBug{"known-17", resetPattern, seeds}, buildIdleFlowTest(12, 2*time.Second, checkDeathOfAllKnownRelays)},
		"address-change": {seededBug{"core-3", resetPattern, seeds}, buildIdleFlowTest(12, 2500*time.Millisecond, checkAddressChange)},
		"hidden-return":  {seededBug{"known-7", "waiting for a reset", seeds}, buildIdleFlowTest(20, 20*time.Millisecond, checkPushAfterLongLossBurst)},
		"late-push":      {seededBug{"known-8", "violation: stall", seeds}, buildIdleFlowTest(12, shortRTT, checkPushAfterDeathOfAllPeers)},
		"two-relay-push": {seededBug{"link-2", "violation: stall", seeds}, buildIdleFlowTest(2, shortRTT, checkPushAfterDeathOfAllPeers)},
		"paused-busy":    {seededBug{"known-19", "waiting for delivery", seeds}, buildIdleFlowTest(12, shortRTT, checkGatewayPauseBesideTraffic)},
		"inbound-drop":   {seededBug{"audit-2", "waiting for a reset", []uint64{97000011, 97000016, 97000019, 97000036, 97000048}}, buildIdleFlowTest(12, 20*time.Millisecond, checkGatewayThatOnlySends)},
		"one-relay-push": {seededBug{"final-1", "waiting for a reset|violation: stall", []uint64{6, 86}}, buildIdleFlowTest(8, 2800*time.Millisecond, expectResetBesideBlackhole)},
		"paused-gateway": {seededBug{"known-19", resetPattern, seeds}, buildIdleFlowTest(12, shortRTT, checkLongGatewayPause)},
		"slow-failover":  {seededBug{"known-20", "no session 10s after", seeds}, checkFailoverAtLongRoundTrip},
		"slow-recovery":  {seededBug{"known-21", "timeout of 3s", seeds}, buildIdleFlowTest(12, 1500*time.Millisecond, checkOpenAfterLinkOutage)},
		"relay-delay":    {seededBug{"known-29", "violation: .*evict", seeds}, checkDelayEvictsNoRelay},
		"starved-host":   {seededBug{"known-39", "violation: capacity", seeds}, checkCapacityOnStarvedHost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entry.runTest(t, entry.test)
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
