package congestion

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A queue that grows this slowly looks like a series of longer routes, but only up to maxRouteRTT.
func TestQueueThatGrowsForTenMinutesIsLimitedBeyondTheLongestRoute(t *testing.T) {
	const tickCount, finalDelay = 2400, 10 * time.Second
	for _, queuedCount := range []int{minQueuedCount, 30} {
		var b Bottleneck
		votes, now := make([]Vote, 100), machine.Time(time.Hour)
		for tick := range time.Duration(tickCount + 100) {
			queuedRTT := 100*time.Millisecond + finalDelay*min(tick, tickCount)/tickCount
			for index := range votes {
				rtt := 100 * time.Millisecond
				if index < queuedCount {
					rtt = queuedRTT
				}
				b.OpenVote(&votes[index], wire.UserID(index))
				votes[index].AddRTT(now, rtt, rtt, false)
			}
			now = now.Add(modelTick)
			b.Update(now, len(votes), 0, machine.Pause{})
			queued, other := b.GetLimit(now, &votes[0]), b.GetLimit(now, &votes[99])
			if queuedRTT > maxRouteRTT+time.Second/2 && queued.PacketCount == 0 || tick >= tickCount && queued.PacketCount != 1 || other.PacketCount != 0 {
				t.Fatalf("%d users at a round trip of %v: the limits are %+v, and %+v for another session", queuedCount, queuedRTT, queued, other)
			}
		}
	}
}
