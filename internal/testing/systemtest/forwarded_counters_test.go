package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/transport/flows"
)

func TestForwardedRequestsDoNotCountAsFlows(t *testing.T) {
	filteredNetwork{gatewayCount: 2, relayCount: 24}.runTest(t, func(n *network, user *filteredUser) {
		user.isBlocked = true
		f := user.openFlow(planUpload(1000)).expectSuccess(maxStall)
		f.gateway.Post(f.gateway.Machine.StartDrain)
		n.waitUntil(time.Minute, "a forwarded request", func() bool { return user.getForwardedCount() > 0 })
		n.world.RunFor(maxStall)
		actual, expected := user.getStatus().Counters.Transport.Counters, flows.Counters{DeliveredBytes: 1000, OpenedFlows: 1, FinishedFlows: 1}
		n.require(actual == expected, "the sender's counters are %+v, expected %+v", actual, expected)
	})
}
