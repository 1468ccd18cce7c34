package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/deployment"
)

// The drain starts before any sender has resumed a flow.
func TestDrainAfterARestartWaitsForTheInheritedFlows(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n, g, user := newRestartNetwork(t, networkConfig{seed: seed})
		idle := user.openIdleFlow()
		n.world.RunFor(maxStall)
		previous := g.Machine
		drawOne(n, g.Crash, g.Upgrade)(deployment.RestartDelay)
		n.world.RunFor(deployment.RestartDelay + time.Millisecond)
		n.require(g.Machine != previous && g.Machine.GetStatus().FlowCount == 0, "expected a new process without flows")
		g.Post(g.Machine.StartDrain)
		isDrained := false
		pollDrain := func() bool {
			g.Post(func(now machine.Time) { isDrained = isDrained || g.Machine.IsDrained(now) })
			return isDrained
		}
		for range 2 * maxStall / (100 * time.Millisecond) {
			n.require(!pollDrain(), "the drain has ended with an open flow")
			n.world.RunFor(100 * time.Millisecond)
		}
		idle.expectEcho()
		user.allowFailures(0)
		idle.handle.Abort(user.process.Now())
		n.waitUntil(maxStall, "the end of the drain", pollDrain)
	})
}
