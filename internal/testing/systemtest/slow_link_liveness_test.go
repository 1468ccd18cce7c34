package systemtest

import (
	"testing"
	"time"
)

// runAtRoundTrips is runIdleFlowTest for each of rtts.
func runAtRoundTrips(t *testing.T, check func(n *network, idle *flow), rtts ...time.Duration) {
	t.Parallel()
	for _, rtt := range rtts {
		t.Run(rtt.String(), func(t *testing.T) { runIdleFlowTest(t, 12, rtt, check) })
	}
}

func TestIdleFlowOnSlowLinkSurvivesGatewayPause(t *testing.T) {
	runAtRoundTrips(t, func(n *network, idle *flow) {
		idle.gateway.Process.Pause(5 * time.Second)
		n.world.RunFor(2 * maxStall)
		idle.expectEcho()
	}, 2*time.Second, 2900*time.Millisecond)
}

func TestIdleFlowOnSlowLinkSurvivesLongOutage(t *testing.T) {
	runAtRoundTrips(t, func(n *network, idle *flow) {
		outage := drawBetween(n, 8*time.Second, 40*time.Second)
		idle.user.partitionLink(outage)
		n.world.RunFor(outage + maxStall)
		idle.expectEcho()
	}, 2*time.Second, 2900*time.Millisecond)
}

func TestIdleFlowOnSlowLinkSurvivesPauseBeyondTheNATTimeout(t *testing.T) {
	runAtRoundTrips(t, func(n *network, idle *flow) {
		pause := coneNAT.IdleTimeout + 5*time.Second
		idle.user.pauseSender(pause)
		n.world.RunFor(pause + maxStall)
		idle.expectEcho()
	}, 900*time.Millisecond, 1200*time.Millisecond)
}

func TestFlowSurvivesAddressChangeAtARoundTripOfTwoSeconds(t *testing.T) {
	runIdleFlowTest(t, 12, 2*time.Second, checkAddressChange)
}

func TestFlowOnSlowLinkSurvivesDeathOfAllKnownRelays(t *testing.T) {
	runAtRoundTrips(t, checkDeathOfAllKnownRelays, 700*time.Millisecond, 850*time.Millisecond)
}
