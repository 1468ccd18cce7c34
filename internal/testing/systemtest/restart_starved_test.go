package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// Every process runs for only half of the time.
func TestRestartsOnAStarvedHostEvictNoRelay(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(12, link.Config{Delay: 10 * time.Millisecond}, 4*wire.Mbit)
		n.connectUsers(8, maxStall)
		g := n.deployment.Gateways[0]
		n.starveProcess(g.Process)
		for _, relay := range n.relays {
			n.starveProcess(relay.process)
		}
		for _, user := range n.users {
			n.starveProcess(user.process)
		}
		for range 8 {
			n.offerRequests(3*wire.Mbit, drawBetween(n, time.Second, 5*time.Second))
			drawOne(n, g.Crash, g.Upgrade)(deployment.RestartDelay)
		}
		n.waitUntil(time.Minute, "the end of all flows", n.areFlowsEnded)
		for _, user := range n.users {
			user.expectNoEviction()
		}
	})
}
