package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/seeded"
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

// The loss of a keepalive starts an outage, which the next probes end.
func TestIdleSenderOnASlowAndLossyLinkMakesNoLookup(t *testing.T) {
	runIdleFlowTest(t, 24, 800*time.Millisecond, func(n *network, idle *flow) {
		initialCount := idle.user.getStatus().Counters.Window.Lookups
		for range 4 {
			idle.user.dropOutbound(1500 * time.Millisecond)
			n.world.RunFor(maxStall)
		}
		count := idle.user.getStatus().Counters.Window.Lookups - initialCount
		n.require(count == 0, "lookups = %d, expected 0", count)
	})
}

// The watermark's timer skips a flow whose EOF has been written, so only the session's end resets it.
func TestHalfClosedFlowOnSlowLinkEndsSoonAfterItsGatewayDies(t *testing.T) {
	seeded.MarkKnownBug(t, "stall-2", "waiting for the flow's end")
	runSeeds(t, 5,
		buildIdleFlowTest(12, 2930*time.Millisecond, func(n *network, idle *flow) {
			halfClosed := idle.user.openFlow(flowPlan{client: script{staysOpen: true}, origin: script{writeBytes: 10}})
			halfClosed.waitUntil(2*maxStall, "the origin's EOF", func() bool { return halfClosed.client.hasEOF })
			n.world.RunFor(drawBetween(n, 5*time.Second, maxStall))
			idle.user.allowFailures(0)
			idle.gateway.Process.Kill()
			halfClosed.waitUntil(maxStall, "the flow's end", func() bool { return halfClosed.handle.HasEnded() })
		}))
}
