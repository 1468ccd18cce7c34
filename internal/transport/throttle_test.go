package transport

import (
	"cmp"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

// throttledQueue is a fluid model of a bottleneck whose delay reaches the throttle two ticks late.
type throttledQueue struct {
	throttle loopThrottle
	// delays holds the queueing delays of the last ticks, newest first.
	delays [3]time.Duration
}

// runTicks returns the least and the largest queueing delay during duration.
func (q *throttledQueue) runTicks(duration time.Duration, demand, capacity wire.Rate) (minDelay, maxDelay time.Duration) {
	const tick = relaystate.UpdateInterval
	minDelay = time.Hour
	for range duration / tick {
		byteCount := min(cmp.Or(q.throttle.pacer.GetRate(), demand), demand).GetByteCount(tick)
		delay := max(q.delays[0]+capacity.GetDuration(byteCount)-tick, 0)
		q.delays, q.throttle.sentBytes = [3]time.Duration{delay, q.delays[0], q.delays[1]}, int64(byteCount)
		q.throttle.update(tick, q.delays[2], minLagSampleCount)
		minDelay, maxDelay = min(minDelay, delay), max(maxDelay, delay)
	}
	return minDelay, maxDelay
}

func TestThrottleKeepsAShortQueueUntilTheBottleneckEnds(t *testing.T) {
	for _, capacity := range []wire.Rate{10 * wire.Mbit, 1000 * wire.Mbit} {
		var queue throttledQueue
		demand := 2 * capacity
		queue.runTicks(30*time.Second, demand, capacity)
		if minDelay, maxDelay := queue.runTicks(time.Minute, demand, capacity); minDelay == 0 || maxDelay > 2*throttleLag {
			t.Errorf("capacity = %d: delays of %v to %v, expected above 0 and at most %v", capacity, minDelay, maxDelay, 2*throttleLag)
		}
		if queue.runTicks(6*time.Second, demand, 2*demand); queue.throttle.pacer.GetRate() != 0 {
			t.Errorf("capacity = %d: rate = %d, 6 s after the bottleneck ended, expected no limit", capacity, queue.throttle.pacer.GetRate())
		}
	}
}
