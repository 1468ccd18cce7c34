package systemtest

import (
	"testing"
	"time"
)

// The relay reads its backlog after maxEviction, but those packets arrived within a few seconds of its first drop.
func TestPacketsOfAPausedBlackholeCountAtTheirArrival(t *testing.T) {
	cluster{behavior: dropEverything, relayCount: 4}.runTest(t, func(n *network, user *userNode) {
		f := user.openFlow(planUpload(3_000_000))
		n.world.RunFor(time.Second)
		r := n.findBusiestRelay()
		r.isHostile = true
		n.waitUntil(time.Second, "the first drop", func() bool { return len(r.drops) > 0 })
		r.process.Pause(maxEviction + time.Second)
		n.world.RunFor(2 * maxEviction)
		f.expectSuccess(maxStall)
	})
}
