package systemtest

import (
	"fmt"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

// buildTraversedFlowTest calls check with an idle flow of a user behind a symmetric NAT, in a cell without public relays.
func buildTraversedFlowTest(relayCount int, check func(n *network, idle *flow)) func(*testing.T, uint64) {
	return func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed, directoryCount: 3})
		n.addHonestRelays(relayCount, buildNATLink(wire.ReachabilityCone, 30*time.Second), 2*wire.Mbit)
		user := n.addUser(buildNATLink(wire.ReachabilitySymmetric, 30*time.Second))
		n.waitUntil(40*time.Second, "the first session", user.isConnected)
		n.waitUntil(time.Minute, "two pairs", func() bool { return user.getStatus().Counters.Window.TraversedPairs >= 2 })
		idle := user.openIdleFlow()
		n.world.RunFor(drawBetween(n, maxStall, 2*maxStall))
		check(n, idle)
	}
}

// A traversal takes about 2.5 s, and by chance much longer, so this test bounds its start.
func TestTraversalStartsSoonAfterTheLossOfAllTraversedPaths(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*userNode){
		"new-address": func(user *userNode) { user.changeAddress(0) },
		"dead-relays": func(user *userNode) {
			for _, r := range user.listWindowRelays() {
				r.process.Kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 4, buildTraversedFlowTest(36, func(n *network, idle *flow) {
				countTraversals := func() uint64 { return idle.user.getStatus().Counters.Window.Traversals }
				initialCount := countTraversals()
				injectFault(idle.user)
				idle.client.appendBytes(100)
				n.waitUntil(3500*time.Millisecond, "a traversal", func() bool { return countTraversals() > initialCount })
			}))
		})
	}
}

// The outage ends the session. In the smaller cell, the members are the only relays.
func TestSenderReplacesTraversedPathsAfterItsSessionHasEnded(t *testing.T) {
	t.Parallel()
	for _, relayCount := range []int{2, 36} {
		t.Run(fmt.Sprint("relays=", relayCount), func(t *testing.T) {
			runSeeds(t, 4, buildTraversedFlowTest(relayCount, func(n *network, idle *flow) {
				const outage = 70 * time.Second
				idle.user.allowFailures(0)
				idle.user.changeAddress(outage)
				n.world.RunFor(outage)
				n.waitUntil(40*time.Second, "a session", idle.user.isConnected)
			}))
		})
	}
}

func TestIdleFlowOnTraversedPathsSurvivesAnOutageWithANewAddress(t *testing.T) {
	seeded.MarkKnownBug(t, "replay-2", resetPattern)
	runSeeds(t, 4, buildTraversedFlowTest(36, func(n *network, idle *flow) {
		const outage = 15 * time.Second
		idle.user.changeAddress(outage)
		n.world.RunFor(outage)
		idle.expectEcho()
	}))
}
