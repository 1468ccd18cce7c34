package systemtest

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// Without pooled state, no pacer knows a relay's rate.
func TestUnpooledDownloadFillsItsRelaysAtALongRoundTrip(t *testing.T) {
	const relayCount, relayRate = 6, wire.Mbit
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: 2*seed + 1})
		n.addHonestRelays(relayCount, link.Config{Delay: 5 * time.Millisecond}, relayRate)
		user := n.addUser(link.Config{Delay: 1400 * time.Millisecond})
		n.waitUntil(time.Minute, "the first session", user.isConnected)
		for range 4 {
			user.openFlow(planDownload(math.MaxInt32))
		}
		n.world.RunFor(time.Minute)
		initialBytes := n.countDownloadedBytes()
		n.world.RunFor(2 * maxStall)
		goodput := wire.ComputeRate(int64(n.countDownloadedBytes()-initialBytes), 2*maxStall)
		n.logEvent("goodput = %d bytes/s", goodput)
		n.require(goodput >= relayCount*relayRate/3, "goodput = %d bytes/s, expected at least %d", goodput, relayCount*relayRate/3)
	})
}

func TestHeavyLossAtALongRoundTripBreaksNoFlow(t *testing.T) {
	const lossFraction = 0.35
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(12, link.Config{Delay: 5 * time.Millisecond}, 2*wire.Mbit)
		user := n.addUser(link.Config{Delay: 1250 * time.Millisecond})
		n.waitUntil(time.Minute, "the first session", user.isConnected)
		user.openFlow(planDownload(math.MaxInt32))
		user.openFlow(planUpload(math.MaxInt32))
		n.world.RunFor(maxStall)
		n.addFilter(func(source, destination netip.AddrPort, _ []byte) bool {
			return getRole(source) != roleUser && getRole(destination) != roleUser || !n.drawChance(lossFraction)
		})
		n.world.RunFor(time.Minute)
	})
}
