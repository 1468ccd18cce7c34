package relaystate

import (
	"slices"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// maxExcusedDelayDuration is the time from its first failure report for which one delay excuses a relay.
const maxExcusedDelayDuration = 30 * time.Second

// excusedDelayLimit bounds the delays that excuse a relay, because a blackhole can imitate them.
var excusedDelayLimit = machine.RateLimit{PerSecond: 1.0 / 60, Burst: 3}

// heartbeatDelay is a period of late heartbeats. It ends pauseGracePeriod after the last one.
type heartbeatDelay struct {
	lastLateAt machine.Time
	// queueDelay is that of the last heartbeat and its echo.
	queueDelay atomic.Int64
	// excusedAt is the time of the first failure report that the current delay has excused, or zero.
	excusedAt machine.Time
	budget    machine.TokenBucket
}

func (d *heartbeatDelay) isActive(now machine.Time) bool {
	return now.Sub(d.lastLateAt) < pauseGracePeriod
}

// recordDelay receives the delay of both directions of the relay's link above their minimum, as its parts in queues and in longer routes.
// Beyond silenceTimeout it can make probes time out.
func (r *Relay) recordDelay(now machine.Time, queueDelay, routeDelay time.Duration) {
	r.delay.queueDelay.Store(int64(queueDelay))
	delay := queueDelay + routeDelay
	if r.isDelayed.Store(delay > silenceTimeout); delay > silenceTimeout {
		r.delay.lastLateAt = now
		r.resumedAt.Store(int64(now))
	} else if r.delay.excusedAt != 0 && !r.delay.isActive(now) {
		// An exclusion that began during an excused delay ends with it.
		r.delay.excusedAt = 0
		r.excludedUntil.Store(min(r.excludedUntil.Load(), int64(now)))
	}
}

// excuseFailure reports whether a delay of the relay's heartbeats excuses a failure report. The caller holds the mutex.
func (r *Relay) excuseFailure(now machine.Time) bool {
	d := &r.delay
	if d.excusedAt == 0 && d.isActive(now) && r.GetCloseReason(now) == wire.PathOpen && d.budget.Take(now, excusedDelayLimit, 1) {
		d.excusedAt = now
	}
	return d.excusedAt != 0 && now.Sub(d.excusedAt) < maxExcusedDelayDuration
}

// computeSharedDelay returns the median queueing delay of relays if that makes probes time out, and otherwise zero.
// Sessions stop using such relays, so their own samples show only the others.
func computeSharedDelay(relays []*Relay) time.Duration {
	var delays []time.Duration
	for _, relay := range relays {
		if delay := time.Duration(relay.delay.queueDelay.Load()); delay > silenceTimeout {
			delays = append(delays, delay)
		}
	}
	if len(relays) < minRelayCount/2 || 2*len(delays) <= len(relays) {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)-1-len(relays)/2]
}

// GetSharedDelay returns the length of a long queue between the gateway and most of its relays, or zero.
func (c *Cell) GetSharedDelay() time.Duration { return time.Duration(c.sharedDelay.Load()) }
