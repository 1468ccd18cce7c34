package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

func TestTransfersSurviveASlowAndDistantLink(t *testing.T) {
	seeded.MarkKnownBug(t, "known-14", "failure without a cause")
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed, shardCount: 1})
		config := link.Config{Delay: 2 * time.Millisecond, NAT: link.NATConfig{Filtering: true, IdleTimeout: 20 * time.Second}}
		for range 24 {
			n.addRelay(config, 2*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		n.waitUntil(2*time.Second, "another user's session", n.addUser(config).isConnected)
		n.world.RunFor(drawBetween(n, time.Second, 3*time.Second))
		user := n.addUser(link.Config{UplinkRate: 64 * wire.Kbit, DownlinkRate: 64 * wire.Kbit, Delay: 1250 * time.Millisecond, QueueDuration: 200 * time.Millisecond})
		n.waitUntil(time.Minute, "the first session", user.isConnected)
		n.world.RunFor(8 * time.Second)
		for range 4 {
			user.openFlow(planUpload(50_000))
			user.openFlow(planDownload(50_000))
			n.world.RunFor(100 * time.Millisecond)
		}
		for _, f := range n.flows {
			f.expectSuccess(30 * time.Minute)
		}
	})
}

func TestFirstOpenOfANewSenderSucceedsAtALongRoundTrip(t *testing.T) {
	seeded.MarkKnownBug(t, "proxy-19", "gateway unreachable")
	cluster{}.runTest(t, func(n *network, _ *userNode) {
		n.addUser(link.Config{Delay: 1450 * time.Millisecond}).openFlow(planDownload(100)).expectSuccess(time.Minute)
	})
}
