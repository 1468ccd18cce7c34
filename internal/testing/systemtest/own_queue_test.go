package systemtest

import (
	"math"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// When every user downloads, all sessions have a queue at once. A gateway that takes it for its own jitter lets the queues grow.
func TestSimultaneousDownloadsKeepTheUsersQueuesShort(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		const userCount, requestCount, byteCount, roundTripCount = 12, 60, 1000, 2
		const maxAddedDelay = 40 * time.Millisecond
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		for range 4 * userCount {
			n.addRelay(link.Config{Delay: drawBetween(n, 3*time.Millisecond, 20*time.Millisecond)}, 6*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		for range userCount {
			n.addUser(link.Config{Delay: 20 * time.Millisecond, DownlinkRate: 6 * wire.Mbit, QueueDuration: 600 * time.Millisecond})
		}
		n.world.RunFor(5 * time.Second)
		measureMedian := func() time.Duration {
			var durations []time.Duration
			for range requestCount {
				f := drawOne(n, n.users...).openFlow(planDownload(byteCount))
				f.waitUntil(maxStall, "the response", func() bool { return f.client.readBytes == byteCount })
				durations = append(durations, n.world.Now().Sub(f.startTime))
			}
			slices.Sort(durations)
			return durations[requestCount/2]
		}
		idleDuration := measureMedian()
		for _, user := range n.users {
			user.openFlow(planDownload(math.MaxInt32))
		}
		addedDelay := (measureMedian() - idleDuration) / roundTripCount
		t.Logf("added delay = %v", addedDelay)
		n.require(addedDelay <= maxAddedDelay, "the downloads add %v to a round trip, expected at most %v", addedDelay, maxAddedDelay)
	})
}
