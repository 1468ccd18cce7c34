package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

// The requests come from a relay, which chooses their attachment IDs.
func TestHandshakesOfOneUserAreBounded(t *testing.T) {
	const requestCount, maxSessionCount, maxHandshakeCount = 1000, 2 + 2*gateway.MaxBusySessionCount, 700
	cluster{relayCount: 4, relayRate: 50 * wire.Mbit}.runTest(t, func(n *network, user *userNode) {
		f, relay := n.addForger(user.link), n.relays[0]
		for index := range requestCount {
			route := wire.Route{Type: wire.TypeHandshakeRequest, Attachment: wire.AttachmentID(1000 + index)}
			relay.host.Post(func(machine.Time) {
				relay.host.Send(n.deployment.Manifest.Gateways[0].Addresses[0], append(route.Append(relay.host.GetSendBuffer()), f.newInitiator().GetRequest()...))
			})
			n.world.RunFor(time.Millisecond)
		}
		n.world.RunFor(time.Second)
		status := n.getGatewayStatus()
		n.require(status.SessionCount == maxSessionCount && status.HandshakeCount <= maxHandshakeCount,
			"%d sessions after %d handshakes, expected %d after at most %d", status.SessionCount, status.HandshakeCount, maxSessionCount, maxHandshakeCount)
		user.addDevice().openFlow(planDownload(1000)).expectSuccess(time.Second)
	})
}

func TestFurtherSessionsDoNotMultiplyTheOpenRate(t *testing.T) {
	const deviceCount, maxOpenedCount = 12, 4000 + 2*2000
	cluster{relayRate: 50 * wire.Mbit, limits: gateway.Limits{MaxUserFlowCount: 100_000}}.runTest(t, func(n *network, user *userNode) {
		for len(n.users) < deviceCount {
			user.addDevice()
		}
		for range 20 {
			for _, device := range n.users {
				device.allowFailures(time.Minute)
				for range 40 {
					device.openFlow(idlePlan)
				}
			}
			n.world.RunFor(20 * time.Millisecond)
		}
		n.world.RunFor(time.Second)
		flowCount := n.getGatewayStatus().FlowCount
		n.require(flowCount >= 4000 && flowCount <= maxOpenedCount, "%d flows opened, expected 4,000 to %d", flowCount, maxOpenedCount)
	})
}

// runCrowdedTest gives test a gateway with 120 users and room for 800 flows.
func runCrowdedTest(t *testing.T, test func(n *network)) {
	cluster{relayRate: 20 * wire.Mbit, limits: gateway.Limits{MaxFlowCount: 800}}.runTest(t, func(n *network, user *userNode) {
		for len(n.users) < 120 {
			n.addUser(user.link)
		}
		n.world.RunFor(3 * time.Second)
		test(n)
	})
}

// requestIdleFlows lets each of users open flowCount flows, which may be refused.
func (n *network) requestIdleFlows(users []*userNode, flowCount int) {
	for range flowCount {
		for _, user := range users {
			user.openFlow(idlePlan)
		}
		n.world.RunFor(5 * time.Millisecond)
	}
	n.world.RunFor(maxStall)
}

func TestUsersWithManyFlowsLeaveRoomForOthers(t *testing.T) {
	runCrowdedTest(t, func(n *network) {
		n.requestIdleFlows(n.users[1:5], 250)
		for range 20 {
			n.users[0].openIdleFlow().origin.expectDelivery(100, time.Second)
		}
	})
}

func TestEarlyUsersWithManyFlowsLeaveRoomForThePeak(t *testing.T) {
	seeded.MarkKnownBug(t, "known-6", "Reason:overloaded")
	runCrowdedTest(t, func(n *network) {
		n.requestIdleFlows(n.users[1:2], 250)
		n.requestIdleFlows(n.users, 5)
		n.users[0].openFlow(planDownload(100)).expectSuccess(maxStall)
	})
}

func TestFlowTableHasRoomAfterASurge(t *testing.T) {
	seeded.MarkKnownBug(t, "known-16", "Reason:overloaded")
	runCrowdedTest(t, func(n *network) {
		n.requestIdleFlows(n.users, 10)
		n.users[0].openFlow(planDownload(100)).expectSuccess(maxStall)
	})
}
