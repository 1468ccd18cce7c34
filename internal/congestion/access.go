package congestion

import (
	"math"
	"math/bits"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	accessInterval = 70 * time.Millisecond
	// accessPathCount is the number of paths that must share a delay before it
	// is attributed to the user's link rather than to relays.
	accessPathCount = 3
	maxAccessRate   = 100_000 * wire.Mbit
)

// AccessLink models the user's own link, which all paths of a session share.
// It has no rate until every path shows the same unpredicted delay.
type AccessLink struct {
	Pacer
	controller RateController

	intervalStart      wire.Ticks
	confirmedBytes     int64
	minExcess          time.Duration
	sampledPaths       uint64
	previousThroughput wire.Rate
}

// AddSample records one path's part of an acknowledgment.
func (a *AccessLink) AddSample(path wire.PathID, confirmedBytes int, excess time.Duration) {
	a.confirmedBytes += int64(confirmedBytes)
	a.minExcess = min(a.minExcess, excess)
	a.sampledPaths |= 1 << (path % 64)
}

// FinishAck evaluates the samples once an interval has passed on the peer's clock.
func (a *AccessLink) FinishAck(now machine.Time, ackTime wire.Ticks, rtt time.Duration) {
	interval := time.Duration(int32(ackTime-a.intervalStart)) * wire.TickDuration
	if interval.Abs() < accessInterval {
		return
	}
	throughput := wire.ComputeRate(a.confirmedBytes, interval)
	isContinuous := interval > 0 && interval < 3*accessInterval
	if isContinuous && (a.minExcess <= ExcessThreshold || bits.OnesCount64(a.sampledPaths) >= accessPathCount) {
		a.controller.Update(now, &a.Pacer, LinkSample{
			Excess:        a.minExcess,
			Throughput:    max(throughput, a.previousThroughput),
			Utilization:   float64(throughput) / float64(max(a.GetRate(), 1)),
			FeedbackDelay: rtt + accessInterval,
		}, maxAccessRate)
	}
	a.intervalStart, a.previousThroughput = ackTime, throughput
	a.confirmedBytes, a.minExcess, a.sampledPaths = 0, math.MaxInt64, 0
}
