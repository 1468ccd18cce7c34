package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func TestNewFastRelayIsOfferedOnlyToUsersWhoOpenFlows(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		// Only even network seeds have pooled relay state.
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		config := link.Config{Delay: 2 * time.Millisecond}
		for range 32 {
			n.addRelay(config, 500*wire.Kbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		user := n.addUser(config)
		n.waitUntil(2*time.Second, "the first session", user.isConnected)
		fast := n.addRelay(link.Config{Delay: time.Millisecond}, 8*wire.Mbit, hostile.Config{})
		n.world.RunFor(3 * time.Second)
		for range 8 {
			n.addUser(config).openFlow(planDownload(1_000_000)).expectSuccess(time.Minute)
		}
		n.world.RunFor(10 * time.Second)
		before := user.getStatus().Counters.Window
		n.require(before.Offers == 0 && !slices.Contains(user.listWindowRelays(), fast), "the idle user has an offer or the fast relay: %+v", before)

		user.openIdleFlow()
		n.waitUntil(15*time.Second, "the fast relay in the window", func() bool { return slices.Contains(user.listWindowRelays(), fast) })
		for range 6 {
			n.world.RunFor(10 * time.Second)
			user.openFlow(planDownload(50_000)).expectSuccess(time.Second)
		}
		after := user.getStatus().Counters.Window
		n.require(after.Offers == 1 && after.Lookups == before.Lookups, "%d offers and %d further lookups, expected 1 and 0", after.Offers, after.Lookups-before.Lookups)
		n.require(slices.Contains(user.listWindowRelays(), fast), "the window has retired the fast relay")
	})
}
