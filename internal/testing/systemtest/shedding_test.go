package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/wire"
)

var oneFlowPerGateway = cluster{gatewayCount: 2, limits: gateway.Limits{MaxFlowCount: 1}}

func TestOpenAtAFullGatewayGoesToTheStandby(t *testing.T) {
	oneFlowPerGateway.runTest(t, func(n *network, user *userNode) {
		// A directory that answers no lookup still tells the gateways of each other.
		n.deployment.Directories[0].IsOverloaded = true
		first, moved := user.openIdleFlow(), user.openFlow(idlePlan)
		n.waitUntil(500*time.Millisecond, "the second open's connect", func() bool { return moved.client.socket != nil })
		n.require(moved.gateway != first.gateway && len(moved.dialingGateways) == 1, "expected one connect, at another gateway: %v", moved)
		n.require(user.getStatus().Counters.Transport.RefusedFlows == 0, "the moved open counts as refused")
		first.origin.expectDelivery(10_000, time.Second)
		moved.origin.expectDelivery(10_000, time.Second)
		n.world.RunFor(2 * time.Second)
		user.allowFailures(0)
		user.openFlow(idlePlan).expectEnd(100*time.Millisecond, wire.ReasonOverloaded)
	})
}

func TestOpenAtAFullGatewayIsRefusedIfTheStandbyHasJustDied(t *testing.T) {
	oneFlowPerGateway.runTest(t, func(n *network, user *userNode) {
		first := user.openIdleFlow()
		n.deployment.Gateways[2-first.gateway.ID].Process.Kill()
		user.allowFailures(0)
		user.openFlow(idlePlan).expectEnd(3500*time.Millisecond, wire.ReasonOverloaded)
		first.origin.expectDelivery(10_000, time.Second)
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
		n.pauseRepeatedly(g, 6*time.Second)
		n.world.RunFor(6 * time.Second)
		summary := n.buildTable().Summary
		n.require(summary.Impaired && summary.Weight == 1, "expected the only gateway to be impaired and to keep its weight: %+v", summary)
		n.world.RunFor(20 * time.Second)
		n.require(!n.buildTable().Summary.Impaired, "the gateway is still impaired after 20 s")
	})
}

// pauseRepeatedly lets g run for 30 of every 200 ms during the next duration.
func (n *network) pauseRepeatedly(g *deployment.Gateway, duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += 200 * time.Millisecond {
		n.world.Schedule(delay, func(machine.Time) { g.Process.Pause(170 * time.Millisecond) })
	}
}

func TestUsersLeaveASlowGatewayAndReturnAfterIt(t *testing.T) {
	runFleetTest(t, networkConfig{gatewayCount: 4, regionCount: 1}, 20, 20, func(n *network) {
		slow := n.deployment.Gateways[0]
		userCount := getCellSummary(slow).UserCount
		for _, user := range n.users {
			user.openFlow(idlePlan)
		}
		n.pauseRepeatedly(slow, 30*time.Second)
		n.world.RunFor(30 * time.Second)
		n.require(userCount > 0 && getCellSummary(slow).UserCount <= 1, "%d of %d users stayed", getCellSummary(slow).UserCount, userCount)
		n.waitUntil(4*time.Minute, "the users' return", func() bool { return getCellSummary(slow).UserCount == userCount })
		for _, f := range n.flows {
			f.origin.expectDelivery(100, time.Second)
		}
	})
}

func TestSlowStandbyIsReplaced(t *testing.T) {
	runFleetTest(t, networkConfig{gatewayCount: 3, regionCount: 1}, 20, 1, func(n *network) {
		user := n.users[0]
		gateways := user.listHomeGateways(3)
		user.openIdleFlow()
		n.pauseRepeatedly(gateways[1], 30*time.Second)
		n.world.RunFor(25 * time.Second)
		user.openIdleFlow()
		n.world.RunFor(time.Second)
		gateways[0].Process.Kill()
		n.deployment.Directories[0].Process.Kill()
		actual := user.openFlow(planDownload(100)).expectSuccess(maxStall).gateway
		n.require(actual == gateways[2], "the failover reached gateway %d, expected the healthy gateway %d", actual.ID, gateways[2].ID)
	})
}
