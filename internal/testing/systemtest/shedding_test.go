package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/wire"
)

var oneFlowPerGateway = cluster{gatewayCount: 2, limits: gateway.Limits{MaxFlowCount: 1}}

func TestRefusalMovesOnlyLaterOpensToAnotherGateway(t *testing.T) {
	oneFlowPerGateway.runTest(t, func(n *network, user *userNode) {
		first, refused := user.openIdleFlow(), user.openFlow(idlePlan)
		refused.expectEnd(100*time.Millisecond, wire.ReasonOverloaded)
		n.world.RunFor(time.Second)
		later := user.openIdleFlow()
		n.require(refused.gateway == nil && later.gateway != first.gateway, "expected only the later open at another gateway: %v; %v", refused, later)
		first.origin.expectDelivery(10_000, time.Second)
		later.origin.expectDelivery(10_000, time.Second)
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
