package systemtest

import (
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// Eight users are enough for the gateway's rate and for the limits of single sessions, and neither may take a route for a queue.
func TestLongRouteOfAllUsersIsNoBottleneck(t *testing.T) {
	t.Parallel()
	for _, extraDelay := range []time.Duration{time.Second, 2 * time.Second} {
		for _, isLater := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v/later=%t", extraDelay, isLater), func(t *testing.T) {
				runSeeds(t, 1, func(t *testing.T, seed uint64) { checkLongRoute(t, seed, extraDelay, isLater) })
			})
		}
	}
}

func checkLongRoute(t *testing.T, seed uint64, extraDelay time.Duration, isLater bool) {
	const userRate, duration = 400 * wire.Kbit, 15 * time.Second
	n, isDelayed := newNetwork(t, networkConfig{seed: 2 * seed}), !isLater
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if !isDelayed || getRole(source) != roleUser && getRole(destination) != roleUser {
			return true
		}
		n.injectLater(extraDelay/2, source, destination, datagram)
		return false
	}
	n.populateCell(8, 2*wire.Mbit, link.Config{Delay: 20 * time.Millisecond, DownlinkRate: userRate, QueueDuration: 200 * time.Millisecond})
	var downloads []*flow
	for _, user := range n.users {
		n.waitUntil(time.Minute, "the first session", user.isConnected)
		downloads = append(downloads, user.openFlow(planDownload(math.MaxInt32)))
	}
	countBytes := func() (byteCount int) {
		for _, download := range downloads {
			byteCount += download.client.readBytes
		}
		return byteCount
	}
	n.world.RunFor(5 * time.Second)
	isDelayed = true
	n.world.RunFor(35 * time.Second)
	initialCount := countBytes()
	n.world.RunFor(duration)
	share := float64(countBytes()-initialCount) / float64(len(downloads)*userRate.GetByteCount(duration))
	t.Logf("share = %.2f", share)
	n.require(share >= 0.6, "the downloads used %.2f of their links, expected at least 0.6", share)
}

// Each link drops much of a slow start without any delay, as a shared policer would.
func TestShortQueuesOfSeveralUsersAreNoBottleneck(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addMixedRelays(24)
		for range 8 {
			n.addUser(link.Config{UplinkRate: wire.Mbit, DownlinkRate: wire.Mbit, Delay: drawBetween(n, 150*time.Millisecond, 300*time.Millisecond)})
		}
		n.world.RunFor(30 * time.Second)
		for index, user := range n.users {
			user.openFlow([]flowPlan{planDownload(1_000_000), planUpload(1_000_000)}[index%2])
		}
		n.waitUntil(45*time.Second, "the end of all transfers", n.areFlowsEnded)
	})
}
