package relaystate

import (
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

const (
	// minRelayCount is the size of the smallest cell in which most relays cannot share a fault by chance.
	minRelayCount = 64
	// A delay is common if minSharedCount of the last 64 heartbeats had at least half of it.
	// A long queue in front of some relays must not hide behind the short ones of others.
	minSharedCount = 32
	// severeExcess is the common delay that can cause timeouts.
	severeExcess = 2 * largeExcess
	// maxCommonLossPermille bounds the discount, so that relays still slow down if most of them are congested.
	maxCommonLossPermille = 100
	// congestionHoldFactor is the ratio of the time for which a cell counts as congested
	// to the time for which it was. Timeouts, probes and resends outlast their cause.
	congestionHoldFactor = 4
)

// gatewayBottleneck recognizes the delay and loss that most relays of a cell show at once. They arise
// in the gateway's machine or link, and say nothing about the rate or the honesty of any relay.
type gatewayBottleneck struct {
	excesses               heartbeatHistory
	relayCount             atomic.Int32
	lossPermille           atomic.Int32
	isLimited, isSevere    atomic.Bool
	jitter, congestedUntil atomic.Int64
}

// heartbeatHistory holds the unpredicted delays of the cell's last heartbeats.
type heartbeatHistory struct {
	values [64]atomic.Int64
	count  atomic.Uint32
}

func (h *heartbeatHistory) addExcess(excess time.Duration) {
	h.values[h.count.Add(1)%uint32(len(h.values))].Store(int64(excess))
}

// isShared reports whether minSharedCount heartbeats have exceeded excess.
func (b *gatewayBottleneck) isShared(excess time.Duration) bool {
	count := 0
	for index := range b.excesses.values {
		if b.excesses.values[index].Load() > int64(excess) {
			count++
		}
	}
	return b.relayCount.Load() >= minRelayCount && count >= minSharedCount
}

// recordHeartbeat adds the unpredicted delay of one heartbeat, and reports whether it is late for the common reason.
func (b *gatewayBottleneck) recordHeartbeat(excess time.Duration) bool {
	b.excesses.addExcess(excess)
	return excess > congestion.ExcessThreshold && (b.isSevere.Load() || !b.isLimited.Load() && b.isShared(max(excess/2, congestion.ExcessThreshold)))
}

// updateBottleneck is called every UpdateInterval.
func (b *gatewayBottleneck) updateBottleneck(now machine.Time, relays []*Relay) {
	b.relayCount.Store(int32(len(relays)))
	var medianLoss int32
	if len(relays) >= minRelayCount || b.isLimited.Load() {
		medianLoss = computeMedianLossPermille(relays)
	}
	b.lossPermille.Store(max(medianLoss, b.lossPermille.Load()*15/16))
	if b.isSevere.Load() || b.isShared(severeExcess) {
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
	for ; remainingLoad > loadByLoss[median]; median++ {
		remainingLoad -= loadByLoss[median]
	}
	return median
}

// SetBottleneck copies the state of the gateway's rate. jitter is the delay that all of its packets have
// recently met. They then reach a relay in a burst, whose queue is no sign of a wrong rate.
func (b *gatewayBottleneck) SetBottleneck(bottleneck *congestion.Bottleneck, jitter time.Duration) {
	b.isLimited.Store(bottleneck.IsLimiting())
	b.isSevere.Store(bottleneck.IsSevere())
	if jitter = max(jitter, bottleneck.GetLateness()); bottleneck.IsLimiting() {
		jitter += bottleneck.Delay
	}
	b.jitter.Store(int64(jitter))
}

// getJitter returns the part of a heartbeat's delay that may have arisen at the gateway.
func (b *gatewayBottleneck) getJitter() time.Duration { return time.Duration(b.jitter.Load()) }

// isCongested reports whether a cause that the cell shares may explain a relay's failures.
// Rates and limits still fall meanwhile, but no exclusion of a working relay outlasts the congestion.
func (b *gatewayBottleneck) isCongested(now machine.Time) bool {
	return now < machine.Time(b.congestedUntil.Load())
}

// getCommonLoss returns the loss that says nothing about a single relay. Samples scatter widely around the median.
func (b *gatewayBottleneck) getCommonLoss() float32 { return 2 * float32(b.lossPermille.Load()) / 1000 }
