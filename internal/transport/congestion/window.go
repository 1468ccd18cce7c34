package congestion

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	minLimit            = 2 * PacketSize
	initialLimit        = 4 * PacketSize
	maxWarmLimit        = 96 * PacketSize
	maxLimit            = 16 << 20
	minDelayTarget      = 35 * time.Millisecond
	congestionLoss      = 0.15
	sustainedLossRounds = 6
	// The delay target is at least the base round trip divided by delayTargetDivisor. A window needs
	// many round trips to undo the reductions for its own bursts, and long ones would outlast the transfer.
	delayTargetDivisor = 20
	// warmHeadroom covers the acknowledgment delay and the queue that a burst builds.
	warmHeadroom = 80 * time.Millisecond
)

// Window limits the unconfirmed bytes of one path. It grows only with far-end
// confirmations, and only while it is the constraint.
type Window struct {
	limit int
	// reducedUntil suppresses changes until a reduction has taken effect.
	reducedUntil machine.Time
	// LossFraction is a moving average over about 64 packets.
	LossFraction float32
	// lossRoundCount counts the reductions for loss since LossFraction was last low.
	lossRoundCount int8
	slowStart      bool
	Doubt          Doubt
}

// NewWindow returns the window of a new path.
func NewWindow() Window { return Window{limit: initialLimit, slowStart: true} }

// GetLimit returns the limit in bytes.
func (w *Window) GetLimit() int { return w.limit }

// Restart prepares an idle path for a burst. A known relay rate gives a limit
// that fills the path at once; otherwise the old limit decays.
func (w *Window) Restart(relayRate wire.Rate, rtt time.Duration) {
	w.slowStart = true
	if relayRate == 0 {
		w.limit = max(w.limit/2, initialLimit)
		return
	}
	w.limit = min(max(relayRate.GetByteCount(rtt+warmHeadroom), minLimit), maxWarmLimit)
}

// LimitWarmStart bounds a restarted limit to half of the provenPacketCount packets that
// the relay is known to deliver, so that a new identity cannot drop more than it has forwarded.
func (w *Window) LimitWarmStart(provenPacketCount int) {
	w.limit = min(w.limit, max(provenPacketCount*PacketSize/2, initialLimit))
}

// RecordOutcome adds one confirmed or lost packet to LossFraction.
func (w *Window) RecordOutcome(lost bool) {
	w.LossFraction -= w.LossFraction / 64
	if lost {
		w.LossFraction += 1.0 / 64
	}
}

// HasSustainedLoss reports whether loss has outlasted enough reductions to rule out the path's own congestion.
func (w *Window) HasSustainedLoss() bool { return w.lossRoundCount == sustainedLossRounds }

// Feedback summarizes one acknowledgment of a path.
type Feedback struct {
	// LimitedBytes counts the confirmed bytes that were sent while the window was at least half full.
	LimitedBytes int
	HasLoss      bool
	// Excess is DelayParts.Specific, which already omits single spikes.
	Excess time.Duration
	// RTT is that of the path, and BaseRTT the shortest of the session.
	RTT, BaseRTT time.Duration
}

// Update grows or shrinks the limit.
func (w *Window) Update(now machine.Time, feedback Feedback) {
	excess, delayTarget := feedback.Excess, max(minDelayTarget, feedback.BaseRTT/delayTargetDivisor)
	if w.LossFraction < congestionLoss/2 {
		w.lossRoundCount = 0
	}
	switch {
	case now < w.reducedUntil:
	case feedback.HasLoss && w.LossFraction > congestionLoss:
		w.lossRoundCount = min(w.lossRoundCount+1, sustainedLossRounds)
		w.Reduce(now, 0.7, feedback.RTT)
	case excess > delayTarget:
		factor := 1 - float64(excess-delayTarget/2)/float64(feedback.RTT+excess)
		w.Reduce(now, min(max(factor, 0.5), 0.9), feedback.RTT+excess)
	case w.slowStart && excess < delayTarget/2:
		w.limit = min(w.limit+feedback.LimitedBytes, maxLimit)
	default:
		// The gain per round trip falls from 25% on an empty queue to one packet at the target.
		headroom := 1 - float64(max(excess, 0))/float64(delayTarget)
		gain := max(0.25*headroom*headroom, PacketSize/float64(w.limit))
		w.limit = min(w.limit+int(gain*float64(feedback.LimitedBytes)), maxLimit)
	}
}

// Reduce multiplies the limit by factor, at most once per holdDuration.
func (w *Window) Reduce(now machine.Time, factor float64, holdDuration time.Duration) {
	if now < w.reducedUntil {
		return
	}
	w.limit = max(int(float64(w.limit)*factor), minLimit)
	w.slowStart, w.reducedUntil = false, now.Add(holdDuration)
}
