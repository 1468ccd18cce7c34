package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// Every user has a transfer in each direction, which together exceed what the relays carry.
func TestRestartBesideOverloadedRelaysNeedsNoHandshakeEvictionOrLookup(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(12, link.Config{Delay: 15 * time.Millisecond}, wire.Mbit)
		g := n.deployment.Gateways[0]
		for range 8 {
			user := n.addUser(link.Config{Delay: 30 * time.Millisecond})
			user.openFlow(planDownload(4_000_000))
			user.openFlow(planUpload(2_000_000))
		}
		n.world.RunFor(maxStall)
		countLookups := func() (count uint64) {
			for _, user := range n.users {
				count += user.getStatus().Counters.Window.Lookups
			}
			return count
		}
		lookupCount := countLookups()
		for _, restart := range []func(time.Duration){g.Crash, g.Upgrade} {
			restart(deployment.RestartDelay)
			n.world.RunFor(5 * time.Second)
			status := g.Machine.GetStatus()
			n.require(status.HandshakeCount == 0 && status.Transport.ResumedFlows == uint64(len(n.flows)), "%d handshakes, %d resumed flows", status.HandshakeCount, status.Transport.ResumedFlows)
		}
		n.require(countLookups() == lookupCount, "the restarts have caused %d lookups", countLookups()-lookupCount)
		n.waitUntil(3*time.Minute, "the end of all flows", n.areFlowsEnded)
		for _, user := range n.users {
			user.expectNoEviction()
		}
	})
}

// An upgrade can change the version of the relays' checkpoint.
func TestSessionsSurviveTheLossOfTheCheckpoint(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n, g, user := newRestartNetwork(t, networkConfig{seed: 2 * seed}) // An odd seed disables the pooled state.
		idle := user.openIdleFlow()
		n.world.RunFor(maxStall)
		g.Crash(deployment.RestartDelay)
		const headerWordCount = 5
		clear(g.GetSegments()[0][headerWordCount:][:2*hold.MaxCheckpointSize/8])
		idle.expectEcho()
		n.world.RunFor(3 * maxStall)
		for _, report := range g.Machine.ListRelays(g.Process.Now()) {
			isMember := slices.ContainsFunc(user.listWindowRelays(), func(relay *relayNode) bool { return relay.String() == report.ID })
			n.require(!isMember || report.Load > 0, "the pooled state of relay %s has counted no poll", report.ID)
		}
	})
}
