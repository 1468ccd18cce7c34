package congestion

import (
	"math"
	"math/bits"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// InitialDownlinkRate is where a gateway starts to probe a user link.
	InitialDownlinkRate = 12 * wire.Mbit
	// InitialUplinkRate is where a sender starts.
	InitialUplinkRate = 3 * wire.Mbit
	maxAccessRate     = 100_000 * wire.Mbit

	minAccessInterval = 70 * time.Millisecond
	maxAccessInterval = 200 * time.Millisecond
	// accessPathCount is the number of paths that must share a delay or loss
	// before it is attributed to the user's link rather than to relays.
	accessPathCount = 3
	accessLoss      = 0.12
)

// AccessLink models the user's own link, which all paths of a session share.
type AccessLink struct {
	Pacer
	controller         RateController
	interval           accessInterval
	previousThroughput wire.Rate
	hadLoss            bool
}

type accessInterval struct {
	start                     wire.Ticks
	confirmedBytes, lostBytes int64
	minExcess                 time.Duration
	// sampledPaths and lossyPaths have one bit per path.
	sampledPaths, lossyPaths uint64
}

// AddSample records one path's part of an acknowledgment.
func (a *AccessLink) AddSample(path wire.PathID, confirmedBytes, lostBytes int, excess time.Duration) {
	interval := &a.interval
	interval.confirmedBytes += int64(confirmedBytes)
	interval.lostBytes += int64(lostBytes)
	interval.minExcess = min(interval.minExcess, excess)
	interval.sampledPaths |= 1 << (path % 64)
	if lostBytes > 0 {
		interval.lossyPaths |= 1 << (path % 64)
	}
}

// FinishAck evaluates the samples once an interval has passed on the peer's clock.
func (a *AccessLink) FinishAck(now machine.Time, ackTime wire.Ticks, rtt time.Duration) {
	interval := a.interval
	duration, pathCount := time.Duration(int32(ackTime-interval.start))*wire.TickDuration, bits.OnesCount64(interval.sampledPaths)
	if duration.Abs() < minAccessInterval || duration.Abs() < maxAccessInterval && pathCount < accessPathCount && interval.minExcess > ExcessThreshold {
		return
	}
	throughput, rate := wire.ComputeRate(interval.confirmedBytes, duration), a.GetRate()
	sample := LinkSample{
		Excess: interval.minExcess, Throughput: max(throughput, a.previousThroughput),
		Utilization: float64(throughput) / float64(rate), FeedbackDelay: rtt + minAccessInterval,
		// The rate at most doubles before the first increase shows in the samples.
		StartupGain: 0.7 * float64(minAccessInterval) / float64(rtt+minAccessInterval),
	}
	hasLoss := bits.OnesCount64(interval.lossyPaths) >= accessPathCount-1 &&
		float64(interval.lostBytes) > accessLoss*float64(interval.lostBytes+interval.confirmedBytes)
	switch {
	case duration < 0 || duration > 2*maxAccessInterval:
	case hasLoss && a.hadLoss && now >= a.controller.holdUntil:
		// One burst of random loss does not span two intervals.
		a.controller.Decrease(now, &a.Pacer, min(max(sample.Throughput, rate/2), rate.Scale(0.9)), sample.FeedbackDelay)
	case sample.Excess > ExcessThreshold && pathCount > 1 && sample.Throughput > rate/16,
		sample.Excess <= ExcessThreshold && !hasLoss && sample.Utilization > 0.6:
		a.controller.Update(now, &a.Pacer, sample, maxAccessRate)
	}
	a.interval, a.previousThroughput, a.hadLoss = accessInterval{start: ackTime, minExcess: math.MaxInt64}, throughput, hasLoss
}
