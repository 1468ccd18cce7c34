package transport

import (
	"cmp"
	"time"

	"lirra.example/lirra/internal/congestion"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// throttleLag is the input lag that a gateway does not let persist. It is below the senders' timeouts.
	throttleLag = 150 * time.Millisecond
	// Below minSessionRate per session, keepalives and heartbeats outnumber the data packets, and a lower rate would only break flows.
	minSessionRate = 32 * wire.Kbit
	// throttleStep is the least relative decrease of the rate in one tick, and the largest increase.
	throttleStep = 0.2
)

// loopThrottle paces the data of all sessions while their event loop, or a link that they
// share, is the bottleneck. The backlog then waits in the flows, and not in front of
// the acknowledgments, where it would make every sender probe and replace its relays.
type loopThrottle struct {
	pacer       congestion.Pacer
	sentBytes   int64
	sentRate    wire.Rate
	previousLag time.Duration
	// holdDuration is the time until the lag can show the effect of the last decrease.
	holdDuration time.Duration
}

func (t *loopThrottle) charge(now machine.Time, packetCount int) {
	t.sentBytes += int64(packetCount * congestion.PacketSize)
	t.pacer.Charge(now, packetCount*congestion.PacketSize)
}

// update adapts the rate after a tick of length elapsed. The lag after a pause falls by itself, and has no effect.
func (t *loopThrottle) update(elapsed, lag time.Duration, sessionCount int) {
	t.sentRate += (wire.ComputeRate(t.sentBytes, elapsed) - t.sentRate) / 2
	t.holdDuration = max(t.holdDuration-elapsed, 0)
	switch rate, load := t.pacer.GetRate(), float64(lag)/float64(throttleLag); {
	case load > 1 && t.holdDuration == 0 && t.previousLag > lagThreshold && lag > t.previousLag-elapsed/8:
		minRate := minSessionRate * wire.Rate(max(sessionCount, minLagSampleCount))
		t.pacer.SetRate(max(min(cmp.Or(rate, t.sentRate), t.sentRate).Scale(min(1-throttleStep, (1+throttleStep)/load)), minRate))
		t.holdDuration = 4 * min(lag, overloadLag)
	case load > 1:
	case rate > 4*t.sentRate:
		t.pacer.SetRate(0)
	default:
		t.pacer.SetRate(rate.Scale(1 + throttleStep*(1-load)))
	}
	t.sentBytes, t.previousLag = 0, lag
}

// IsThrottled reports whether input lag limits the rate of the sessions' data.
func (r *Resources) IsThrottled() bool { return r.throttle.pacer.GetRate() != 0 }
