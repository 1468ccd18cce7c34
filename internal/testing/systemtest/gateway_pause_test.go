package systemtest

import (
	"net/netip"
	"testing"
	"time"
)

// The last watermark directly precedes the pause, so the stall bound requires no reset.
func checkGatewayPauseBesideTraffic(n *network, idle *flow) {
	active := idle.user.openIdleFlow()
	active.client.expectDelivery(100, maxStall)
	n.world.RunFor(100 * time.Millisecond)
	active.client.appendBytes(100)
	idle.user.allowFailures(0)
	idle.gateway.Process.Pause(8500 * time.Millisecond)
	n.world.RunFor(2 * maxStall)
	idle.expectEcho()
}

func TestIdleFlowOnSlowLinkSurvivesGatewayPauseBesideAPush(t *testing.T) {
	runAtRoundTrips(t, checkPushDuringGatewayPause, 2500*time.Millisecond, 2900*time.Millisecond)
}

func checkPushDuringGatewayPause(n *network, idle *flow) {
	pushed := idle.user.openIdleFlow()
	n.world.RunFor(drawBetween(n, 3*time.Second, 5*time.Second))
	idle.gateway.Process.Pause(5 * time.Second)
	pushed.origin.appendBytes(100)
	n.world.RunFor(2 * maxStall)
	idle.expectEcho()
}

func TestGatewayThatOnlySendsHidesNoStall(t *testing.T) {
	runIdleFlowTest(t, 12, 20*time.Millisecond, checkGatewayThatOnlySends)
}

// The origins' bytes do not reach such a gateway, so its watermarks do not cover them.
func checkGatewayThatOnlySends(n *network, idle *flow) {
	active := idle.user.openIdleFlow()
	idle.user.allowFailures(0)
	n.addFilter(func(_, destination netip.AddrPort, _ []byte) bool { return getRole(destination) != roleGateway })
	active.origin.appendBytes(100)
	idle.client.expectReset(maxStall)
}
