package netqueue

import (
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// queue is a tail-drop FIFO. It stores no datagram: each one reserves its interval of the link's time on arrival.
type queue struct {
	*entry
	// The rates are per second, and zero without a limit.
	packetRate, byteRate float64
	// idleTime is the end of the last reserved interval. Like all times of a queue, it counts from second 0 of the scenario.
	idleTime *atomic.Int64
}

// reserveInterval returns the time until a datagram of wireSize bytes leaves the queue, or false if the queue is full.
func (q *queue) reserveInterval(now time.Duration, wireSize int) (delay time.Duration, isAccepted bool) {
	var costS float64
	if q.packetRate > 0 {
		costS = 1 / q.packetRate
	}
	if q.byteRate > 0 {
		costS = max(costS, float64(wireSize)/q.byteRate)
	}
	q.counters.OfferedPackets++
	for {
		idleTime := q.idleTime.Load()
		startTime := max(time.Duration(idleTime), now)
		if startTime-now > q.queueLimit {
			q.counters.DroppedPackets++
			return 0, false
		}
		if endTime := startTime + max(scenario.ConvertSeconds(costS), time.Nanosecond); q.idleTime.CompareAndSwap(idleTime, int64(endTime)) {
			q.counters.AcceptedBytes += uint64(wireSize)
			q.counters.DelayMicroseconds += uint64((endTime - now).Microseconds())
			return endTime - now, true
		}
	}
}
