package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/wire"
)

var oneFlowPerGateway = cluster{gatewayCount: 2, limits: gateway.Limits{MaxFlowCount: 1}}

func TestRefusedOpenIsRetriedOnceAtAnotherGateway(t *testing.T) {
	oneFlowPerGateway.runTest(t, func(n *network, user *userNode) {
		first := user.openIdleFlow()
		user.allowFailures(2 * time.Second)
		second, third := user.openFlow(idlePlan), user.openFlow(idlePlan)
		third.expectEnd(2*time.Second, wire.ReasonOverloaded)
		n.world.RunFor(time.Second)
		n.require(second.result == nil && second.gateway != nil && second.gateway != first.gateway, "the open was not retried: %v", second)
		first.origin.expectDelivery(10_000, time.Second)
		second.origin.expectDelivery(10_000, time.Second)
	})
}

func TestAbortCancelsTheRetryOfAnOpen(t *testing.T) {
	oneFlowPerGateway.runTest(t, func(n *network, user *userNode) {
		user.openIdleFlow()
		user.allowFailures(2 * time.Second)
		f := user.openFlow(idlePlan)
		f.waitUntil(time.Second, "the refusal", func() bool { return user.getStatus().Counters.Transport.RefusedFlows > 0 })
		user.host.Post(f.handle.Abort)
		f.expectEnd(time.Second, wire.ReasonAborted)
		n.world.RunFor(2 * time.Second)
		n.require(f.gateway == nil, "an aborted open reached the origin: %v", f)
	})
}

func TestNoUserMovesWithoutDirectory(t *testing.T) {
	oneFlowPerGateway.runTest(t, func(n *network, user *userNode) {
		user.openIdleFlow()
		for _, replica := range n.deployment.Directories {
			replica.Process.Kill()
		}
		n.world.RunFor(3 * time.Second)
		lookupCount := user.getStatus().Counters.Window.Lookups
		user.allowFailures(0)
		user.openFlow(idlePlan).expectEnd(100*time.Millisecond, wire.ReasonOverloaded)
		n.world.RunFor(time.Second)
		n.require(user.getStatus().Counters.Window.Lookups == lookupCount, "the refusal caused a lookup")
	})
}

func TestOnlyRepeatedPausesImpairAGateway(t *testing.T) {
	cluster{}.runTest(t, func(n *network, _ *userNode) {
		g := n.deployment.Gateways[0]
		g.Process.Pause(5 * time.Second)
		n.world.RunFor(6 * time.Second)
		n.require(!n.buildTable().Summary.Impaired, "one pause impaired the gateway")
		for range 30 {
			g.Process.Pause(170 * time.Millisecond)
			n.world.RunFor(200 * time.Millisecond)
		}
		n.world.RunFor(30 * time.Second)
		n.require(n.buildTable().Summary.Impaired, "the gateway is not impaired 30 s after repeated pauses")
		n.world.RunFor(40 * time.Second)
		n.require(!n.buildTable().Summary.Impaired, "the gateway is still impaired after 70 s")
	})
}
