package systemtest

import (
	"math"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// When every user downloads, all sessions have a queue at once. A gateway that takes it for its own jitter lets the queues grow.
func TestSimultaneousDownloadsKeepTheUsersQueuesShort(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		const userCount, requestCount, byteCount, roundTripCount = 12, 60, 1000, 2
		const maxAddedDelay = 40 * time.Millisecond
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		n.populateCell(userCount, 6*wire.Mbit, link.Config{Delay: 20 * time.Millisecond, DownlinkRate: 6 * wire.Mbit, QueueDuration: 600 * time.Millisecond})
		measureMedian := func() time.Duration { return n.measureRequestPercentile(50, requestCount, byteCount) }
		idleDuration := measureMedian()
		for _, user := range n.users {
			user.openFlow(planDownload(math.MaxInt32))
		}
		addedDelay := (measureMedian() - idleDuration) / roundTripCount
		t.Logf("added delay = %v", addedDelay)
		n.require(addedDelay <= maxAddedDelay, "the downloads add %v to a round trip, expected at most %v", addedDelay, maxAddedDelay)
	})
}
