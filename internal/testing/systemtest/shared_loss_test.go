package systemtest

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// lossModel reports whether one direction of a user's link drops a packet of size bytes now.
type lossModel func(size int) bool

func (n *network) drawPolicer() lossModel {
	limit := machine.RateLimit{PerSecond: float64(drawLogUniform(n, 128*wire.Kbit, 2*wire.Mbit)), Burst: drawOne(n, 4000.0, 16_000, 64_000)}
	n.logEvent("policer %+v", limit)
	var bucket machine.TokenBucket
	return func(size int) bool { return !bucket.Take(n.world.Now(), limit, float64(size)) }
}

// drawOverflow models a queue that a competitor fills at intervals whatever its loss. The free space is then less than a packet.
func (n *network) drawOverflow() lossModel {
	period, fullShare := drawLogUniform(n, 200*time.Millisecond, 2*time.Second), drawOne(n, 0.1, 0.25, 0.5)
	n.logEvent("overflow for %v of about every %v", fullShare, period)
	var fullUntil, nextAt machine.Time
	return func(size int) bool {
		now := n.world.Now()
		if now >= nextAt {
			interval := drawBetween(n, period/2, period*3/2)
			fullUntil, nextAt = now.Add(time.Duration(fullShare*float64(interval))), now.Add(interval)
		}
		return now < fullUntil && n.random.IntN(1500) < size
	}
}

func (n *network) drawRandomLoss() lossModel {
	lossFraction := drawOne(n, 0.05, 0.1, 0.2)
	n.logEvent("loss %v", lossFraction)
	return func(int) bool { return n.drawChance(lossFraction) }
}

// The verdict is statistical: about one run in 150 evicts a relay.
func TestSharedLossEvictsAtMostOneRelay(t *testing.T) {
	t.Parallel()
	for name, drawModel := range map[string]func(*network) lossModel{
		"policer": (*network).drawPolicer, "overflow": (*network).drawOverflow, "random": (*network).drawRandomLoss,
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 10, func(t *testing.T, seed uint64) {
				n := newNetwork(t, networkConfig{seed: seed})
				for range 16 {
					n.addRelay(link.Config{Delay: drawBetween(n, 2*time.Millisecond, 15*time.Millisecond)}, 2*wire.Mbit, hostile.Config{})
				}
				n.world.RunFor(3 * time.Second)
				user := n.addUser(link.Config{
					UplinkRate: 2 * wire.Mbit, DownlinkRate: 2 * wire.Mbit, QueueDuration: 200 * time.Millisecond,
					Delay: drawLogUniform(n, 2*time.Millisecond, 100*time.Millisecond),
				})
				n.waitUntil(maxStall, "the first session", user.isConnected)
				isUplinkDrop, isDownlinkDrop := drawModel(n), drawModel(n)
				n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
					size := len(datagram) + wire.IPOverhead
					return n.filterDatagram(source, destination, datagram) &&
						(getRole(source) != roleUser || !isUplinkDrop(size)) && (getRole(destination) != roleUser || !isDownlinkDrop(size))
				}
				for range drawOne(n, 1, 2, 8) {
					user.openFlow(drawOne(n, planDownload, planUpload)(math.MaxInt32))
				}
				n.world.RunFor(40 * time.Second)
				counters := user.getStatus().Counters.Window
				n.require(counters.BlackholeEvictions+counters.DeadEvictions == 0, "honest relays were evicted: %+v", counters)
			})
		})
	}
}

// A verdict can be wrong, and a revalidation keeps the eviction bound if it was right.
func TestQuarantinedRelaysReplaceADeadWindow(t *testing.T) {
	const evictedCount = 4
	cluster{behavior: dropEverything, relayCount: 10, relayRate: 500 * wire.Kbit}.runTransferTest(t, 10_000_000, func(n *network, f *flow) {
		evicted := n.relays[:evictedCount]
		for _, r := range evicted {
			r.isHostile = true
		}
		for _, r := range evicted {
			n.waitUntil(maxEviction, "the eviction as blackhole", func() bool { return f.user.findEvictionReason(r) == "blackhole" })
			r.isHostile = false
		}
		n.world.RunFor(drawBetween(n, maxEviction, maxEviction+5*time.Second))
		f.user.killWindowRelays()
		f.expectSuccess(2 * time.Minute).expectGapAtMost(5 * time.Second)
	})
}
