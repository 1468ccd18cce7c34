package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// measureLongestGap returns the longest gap between two reads of a client that ends within the next duration.
func (n *network) measureLongestGap(duration time.Duration) (longest time.Duration) {
	for _, f := range n.flows {
		f.client.longestGap = 0
	}
	n.world.RunFor(duration)
	for _, f := range n.flows {
		longest = max(longest, f.client.longestGap)
	}
	return longest
}

// The downloads take turns on a saturated link, so most of them depend on progress requests even without a restart.
func TestUpgradeAddsLittleToTheStallsOfASaturatedUser(t *testing.T) {
	const maxAddedGap = deployment.RestartDelay + 400*time.Millisecond
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addMixedRelays(12)
		g, user := n.deployment.Gateways[0], n.addUser(link.Config{Delay: 40 * time.Millisecond, DownlinkRate: 2 * wire.Mbit, QueueDuration: 400 * time.Millisecond})
		for range 40 {
			user.openFlow(planDownload(5_000_000))
		}
		n.world.RunFor(maxStall)
		usualGap := n.measureLongestGap(maxStall)
		n.world.Schedule(drawBetween(n, 3*time.Second, 5*time.Second), func(machine.Time) { g.Upgrade(deployment.RestartDelay) })
		gap := n.measureLongestGap(maxStall)
		n.require(gap < usualGap+maxAddedGap, "the longest stall is %v with an upgrade and %v without, expected at most %v more", gap, usualGap, maxAddedGap)
	})
}
