package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/fleet/hostile"
	"lirra.example/lirra/internal/fleet/link"
	"lirra.example/lirra/internal/wire"
)

func TestGatewaySuppliesCandidatesWithoutDirectory(t *testing.T) {
	cluster{relayCount: 8}.runTest(t, func(n *network, user *userNode) {
		idle := user.openIdleFlow()
		n.deployment.Directories[0].Process.Kill()
		for _, replaced := range n.relays[:8] {
			n.addRelay(link.Config{Delay: 2 * time.Millisecond}, 2*wire.Mbit, hostile.Config{})
			replaced.process.Kill()
			n.world.RunFor(15 * time.Second)
		}
		idle.origin.expectDelivery(3000, time.Second)
	})
}

// Nothing answers the sender, as in an outage of its own link, but its relays ended one by one.
func TestPushIsReportedBrokenAfterTheLastRelay(t *testing.T) {
	cluster{relayCount: 8}.runTest(t, func(n *network, user *userNode) {
		idle := user.openIdleFlow()
		n.deployment.Directories[0].Process.Kill()
		user.allowFailures(time.Hour)
		for _, killed := range n.relays {
			n.world.RunFor(15 * time.Second)
			killed.process.Kill()
		}
		idle.client.expectReset(maxStall)
	})
}
