package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/link"
)

func TestDrainOutlastsTheMoveOfASenderWithALongRoundTrip(t *testing.T) {
	cluster{gatewayCount: 2, relayCount: 32}.runTest(t, func(n *network, _ *userNode) {
		rtt := drawOne(n, 300*time.Millisecond, 1500*time.Millisecond, 3*time.Second)
		user := n.addUser(link.Config{Delay: rtt / 2})
		n.waitUntil(20*rtt, "the first session", user.isConnected)
		drained := user.openFlow(planDownload(1000)).expectSuccess(time.Second + 6*rtt).gateway
		drained.Post(drained.Machine.StartDrain)
		var isDrained bool
		for deadline := n.world.Now().Add(21*time.Second + 12*rtt); !isDrained; n.world.RunFor(100 * time.Millisecond) {
			n.require(n.world.Now() < deadline, "the drain has not ended at a round trip of %v", rtt)
			drained.Post(func(now machine.Time) { isDrained = drained.Machine.IsDrained(now) })
		}
		drained.Process.Kill()
		user.openFlow(planDownload(1000)).expectSuccess(time.Second + 4*rtt)
	})
}
