package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// newPooledCell returns a network whose gateway measures the load of relayCount relays, which only even network seeds do.
func newPooledCell(t *testing.T, seed uint64, relayCount int, rate wire.Rate) (*network, link.Config) {
	n, config := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 5 * time.Millisecond}
	for range relayCount {
		n.addRelay(config, rate, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	return n, config
}

func TestRefusedUsersWaitWithoutLookups(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, seed uint64) {
		n, config := newPooledCell(t, seed, 16, 2*wire.Mbit)
		for range 500 {
			n.addUser(config)
			n.world.RunFor(4 * time.Millisecond)
		}
		n.world.RunFor(time.Second)
		waiting := slices.DeleteFunc(slices.Clone(n.users), (*userNode).isConnected)
		n.require(len(waiting) >= 100, "%d of 500 users wait for admission, expected at least 100", len(waiting))
		last := waiting[len(waiting)-1]
		last.openFlow(planDownload(1000)).expectEnd(100*time.Millisecond, wire.ReasonOverloaded)
		n.waitUntil(12*time.Second, "the sessions of all users", func() bool {
			return !slices.ContainsFunc(waiting, func(user *userNode) bool { return !user.isConnected() })
		})
		last.openFlow(planDownload(1000)).expectSuccess(time.Second)
		for _, user := range waiting {
			lookupCount := user.getStatus().Counters.Window.Lookups
			n.require(lookupCount == 1, "%v made %d lookups, expected 1", user, lookupCount)
		}
	})
}

func TestShortFlowsPassTransfersInSaturatedCell(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n, config := newPooledCell(t, seed, 8, wire.Mbit)
		var transfers []*flow
		for range 40 {
			transfers = append(transfers, n.addUser(config).openFlow(planDownload(1_500_000)))
		}
		n.world.RunFor(15 * time.Second)
		n.require(transfers[0].gateway.Machine.GetStatus().Saturated, "the transfers have not saturated the cell")
		// An equal share would take 2 s. Each of these users has a transfer of its own.
		for _, user := range n.users[:30] {
			user.openFlow(planDownload(50_000)).expectSuccess(time.Second)
		}
		for _, transfer := range transfers {
			transfer.expectSuccess(2 * time.Minute).expectGapAtMost(3 * time.Second)
		}
	})
}
