package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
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

// A redraw retires the relay that delivers least, which can be a blackhole that is not yet evicted.
func TestRedrawnBlackholeGetsNoDataWhenItReturns(t *testing.T) {
	behavior := dropEverything
	behavior.MinAffectedSize = 700
	cluster{behavior: behavior, relayRate: 128 * wire.Kbit, relayCount: 30}.runTransferTest(t, 30_000_000, func(n *network, f *flow) {
		n.world.RunFor(30 * time.Second)
		for _, dropper := range f.user.listWindowRelays()[:10] {
			dropper.isHostile = true
			n.world.RunFor(500 * time.Millisecond)
		}
		f.expectSuccess(5 * time.Minute)
	})
}

func TestLookupsBackOffFromAnOverloadedDirectory(t *testing.T) {
	cluster{gatewayCount: 3}.runTest(t, func(n *network, user *userNode) {
		replica := n.deployment.Directories[0]
		replica.IsOverloaded = true
		user.restartSender()
		n.world.RunFor(time.Minute)
		replica.LookupCount = 0
		n.world.RunFor(2 * time.Minute)
		n.require(replica.LookupCount <= 8, "%d lookups in 2 minutes, expected at most 8", replica.LookupCount)
		replica.Process.Kill()
		n.world.RunFor(11 * time.Second)
		replica.IsOverloaded = false
		replica.Start()
		n.waitUntil(5*time.Second, "a session after the directory's restart", user.isConnected)
	})
}
