package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

const (
	// throttleLag is the input lag that a gateway does not let persist. It is below the senders' timeouts.
	throttleLag = 150 * time.Millisecond
	// Below minSessionRate per session, polls and heartbeats outnumber the data packets.
	minSessionRate = 32 * wire.Kbit
	// overloadedSessionRate replaces it above overloadLag. The probes that such a lag causes need the loop's
	// whole capacity, and a queue that keeps growing breaks every flow. Polls are not throttled.
	overloadedSessionRate = minSessionRate / 8
	// throttleStep is the least relative decrease with which the throttle starts, and the largest increase in one tick.
	throttleStep        = 0.2
	maxThrottleDecrease = 0.3
	// The lag is the integral of the excess rate, and shows a change only two or three ticks
	// later. Larger gains make the rate oscillate.
	loadGain   = 0.03
	growthGain = 0.4
)

// loopThrottle paces the data of all sessions while their event loop is the bottleneck. The backlog then waits in
// the flows, and not in front of the acknowledgments, where it would make every sender probe and replace its relays.
type loopThrottle struct {
	pacer       congestion.Pacer
	sentBytes   int64
	sentRate    wire.Rate
	previousLag time.Duration
	// lowLagDuration is the time since the last tick with a lag above lagThreshold.
	lowLagDuration time.Duration
}

func (t *loopThrottle) charge(now machine.Time, packetCount int) {
	t.sentBytes += int64(packetCount * congestion.PacketSize)
	t.pacer.Charge(now, packetCount*congestion.PacketSize)
}

// update adapts the rate after a tick of length elapsed. The lag after a pause falls by itself, and does not start the throttle.
func (t *loopThrottle) update(elapsed, lag time.Duration, sessionCount int) {
	t.sentRate += (wire.ComputeRate(t.sentBytes, elapsed) - t.sentRate) / 2
	if t.lowLagDuration += elapsed; lag > lagThreshold {
		t.lowLagDuration = 0
	}
	load, growth := float64(lag)/float64(throttleLag), float64(lag-t.previousLag)/float64(elapsed)
	sessionRate := minSessionRate
	if lag > overloadLag {
		sessionRate = overloadedSessionRate
	}
	minRate := sessionRate * wire.Rate(max(sessionCount, minLagSampleCount))
	switch rate := t.pacer.GetRate(); {
	case rate == 0 && load > 1 && t.previousLag >= lagThreshold && growth > -1.0/8:
		t.pacer.SetRate(max(t.sentRate.Scale(min(1-throttleStep, (1+throttleStep)/load)), minRate))
	case rate == 0 || load <= 1 && rate > 4*t.sentRate:
		t.pacer.SetRate(0)
	default:
		t.pacer.SetRate(max(t.computeNextRate(rate, load, growth), minRate))
	}
	t.sentBytes, t.previousLag = 0, lag
}

// computeNextRate is a proportional-integral controller. load is the lag
// divided by throttleLag, and growth is the change of the lag per unit of time.
func (t *loopThrottle) computeNextRate(rate wire.Rate, load, growth float64) wire.Rate {
	// The gain rises with each second without a queue, because the bottleneck may have ended.
	change := loadGain*(1+t.lowLagDuration.Seconds())*(1-load) - growthGain*growth
	if change < 0 {
		// Lowering the unused part of the rate would have no effect.
		rate = min(rate, t.sentRate.Scale(1+throttleStep/2))
	}
	return rate.Scale(1 + min(max(change, -maxThrottleDecrease), throttleStep))
}

// IsThrottled reports whether input lag limits the rate of the sessions' data.
func (r *Resources) IsThrottled() bool { return r.throttle.pacer.GetRate() != 0 }
