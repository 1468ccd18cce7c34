package relaystate

import (
	"math/bits"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

const (
	// minRelayCount is the size of the smallest cell in which most relays cannot share a fault by chance.
	minRelayCount = 64
	// minThrottledRelayCount replaces it for delay while the gateway throttles its sessions. The acknowledgments of every
	// relay are then late, and only in a smaller cell can the relays' own queues cause that.
	minThrottledRelayCount = minRelayCount / 2
	// A delay is common if minSharedCount of the last 64 heartbeats had it.
	minSharedCount = 24
	// severeExcess is the common delay that can cause timeouts.
	severeExcess = 2 * largeExcess
	// maxCountedLateness bounds the real queue that the gateway's own lateness can hide.
	maxCountedLateness = 150 * time.Millisecond
	// maxCommonLossPermille bounds the discount, so that relays still slow down for a congested link of the gateway.
	maxCommonLossPermille = 100
	// congestionHoldFactor is the ratio of the time for which a cell counts as congested
	// to the time for which it was. Timeouts, probes and resends outlast their cause.
	congestionHoldFactor = 4
)

// gatewayBottleneck recognizes the delay and loss that most relays of a cell show at once. They arise
// in the gateway's machine or link, and say nothing about the rate or the honesty of any relay.
type gatewayBottleneck struct {
	late, severelyLate heartbeatHistory
	relayCount         atomic.Int32
	lossPermille       atomic.Int32
	isThrottled        atomic.Bool
	// pacingPenaltyPercent slows all relays while the gateway's own link is congested.
	pacingPenaltyPercent   atomic.Int32
	jitter, congestedUntil atomic.Int64
	// peakLateness is the decaying maximum of the lateness of Cell.Update.
	peakLateness atomic.Int64
}

// heartbeatHistory has one bit for each of the cell's last 64 heartbeats.
type heartbeatHistory struct{ atomic.Uint64 }

func (h *heartbeatHistory) addBit(isSet bool) {
	history := h.Load() << 1
	if isSet {
		history |= 1
	}
	h.Store(history)
}

func (b *gatewayBottleneck) isShared(history *heartbeatHistory) bool {
	relayCount := b.relayCount.Load()
	hasEnoughRelays := relayCount >= minRelayCount || relayCount >= minThrottledRelayCount && b.isThrottled.Load()
	return hasEnoughRelays && bits.OnesCount64(history.Load()) >= minSharedCount
}

// recordHeartbeat adds the unpredicted delay of one heartbeat, and reports whether it is late for the common reason.
func (b *gatewayBottleneck) recordHeartbeat(excess time.Duration) bool {
	isLate := excess > congestion.ExcessThreshold
	b.late.addBit(isLate)
	b.severelyLate.addBit(excess > severeExcess)
	return isLate && b.isShared(&b.late)
}

// updateBottleneck is called every UpdateInterval.
func (b *gatewayBottleneck) updateBottleneck(now machine.Time, relays []*Relay) {
	b.relayCount.Store(int32(len(relays)))
	medianLoss := computeMedianLossPermille(relays)
	b.lossPermille.Store(max(medianLoss, b.lossPermille.Load()*15/16))
	if b.updatePacingPenalty(medianLoss); b.IsLinkCongested() || b.isShared(&b.severelyLate) {
		end := max(machine.Time(b.congestedUntil.Load()), now).Add(congestionHoldFactor * UpdateInterval)
		b.congestedUntil.Store(int64(min(end, now.Add(reconnectDuration))))
	}
}

// computeMedianLossPermille returns the loss that the relays with half of the load reach.
func computeMedianLossPermille(relays []*Relay) (median int32) {
	var loadByLoss [maxCommonLossPermille + 1]wire.Rate
	var remainingLoad wire.Rate
	for _, relay := range relays {
		loadByLoss[min(relay.lossPermille.Load(), maxCommonLossPermille)] += 2 * relay.load
		remainingLoad += relay.load
	}
	for ; len(relays) >= minRelayCount && remainingLoad > loadByLoss[median]; median++ {
		remainingLoad -= loadByLoss[median]
	}
	return median
}

// updatePacingPenalty is the cell's congestion control. Unlike a lower rate for
// each relay, which takes a minute to recover, it ends within seconds of the loss.
func (b *gatewayBottleneck) updatePacingPenalty(lossPermille int32) {
	// Pooled loss omits the worst reports, so the target is well above the random loss of volunteers' links.
	const targetLossPermille, permillePerStep, maxStep, maxPenaltyPercent = 32, 5, 8, 200
	step := min((lossPermille-targetLossPermille)/permillePerStep, maxStep)
	b.pacingPenaltyPercent.Store(min(max(b.pacingPenaltyPercent.Load()+step, 0), maxPenaltyPercent))
}

// SetJitter sets the delay that all of the gateway's packets have recently met. They
// then reach a relay in a burst, whose queue is no sign of a wrong rate.
func (b *gatewayBottleneck) SetJitter(jitter time.Duration) { b.jitter.Store(int64(jitter)) }

// SetThrottled sets whether the lag of the gateway's input limits the rate of its sessions.
func (b *gatewayBottleneck) SetThrottled(isThrottled bool) { b.isThrottled.Store(isThrottled) }

// recordLateness samples the time for which the gateway gets no CPU. Heartbeats wait as long in its socket.
func (b *gatewayBottleneck) recordLateness(lateness time.Duration) {
	peak := time.Duration(b.peakLateness.Load()) * 15 / 16
	if lateness > congestion.ExcessThreshold {
		peak = max(peak, min(lateness, maxCountedLateness))
	}
	b.peakLateness.Store(int64(peak))
}

// getJitter returns the part of a heartbeat's delay that may have arisen at the gateway.
func (b *gatewayBottleneck) getJitter() time.Duration {
	return time.Duration(max(b.jitter.Load(), b.peakLateness.Load()))
}

// IsLinkCongested reports whether the cell is slowing all relays for the gateway's own link.
func (b *gatewayBottleneck) IsLinkCongested() bool { return b.pacingPenaltyPercent.Load() > 0 }

// isCongested reports whether a cause that the cell shares may explain a relay's failures.
// Rates and limits still fall meanwhile, but no exclusion of a working relay outlasts the congestion.
func (b *gatewayBottleneck) isCongested(now machine.Time) bool {
	return now < machine.Time(b.congestedUntil.Load())
}

// getCommonLoss returns the loss that says nothing about a single relay. Samples scatter widely around the median.
func (b *gatewayBottleneck) getCommonLoss() float32 { return 2 * float32(b.lossPermille.Load()) / 1000 }
