package relaystate

import (
	"math/bits"
	"sync/atomic"

	"lirra.example/lirra/internal/wire"
)

// minRelayCount is the size of the smallest cell in which most relays cannot share a fault by chance.
const minRelayCount = 64

// commonDelay recognizes delay that most relays of a cell show at once. It
// arises at the gateway's end, and says nothing about any relay's rate.
type commonDelay struct {
	// lateHeartbeats has one bit for each of the last 64 heartbeats.
	lateHeartbeats atomic.Uint64
	relayCount     atomic.Int32
}

// record adds one heartbeat and reports whether it is late for the common reason.
func (d *commonDelay) record(isLate bool) bool {
	const minLateCount = 24
	history := d.lateHeartbeats.Load() << 1
	if isLate {
		history |= 1
	}
	d.lateHeartbeats.Store(history)
	return isLate && d.relayCount.Load() >= minRelayCount && bits.OnesCount64(history) >= minLateCount
}

// maxCommonLossPermille bounds the discount, so that relays still slow down for a congested link of the gateway.
const maxCommonLossPermille = 100

// updateCommonLoss finds the loss that the relays with half of the cell's load reach.
func (c *Cell) updateCommonLoss() {
	var loadByLoss [maxCommonLossPermille + 1]wire.Rate
	var remainingLoad wire.Rate
	for _, relay := range c.relays {
		loadByLoss[min(relay.lossPermille.Load(), maxCommonLossPermille)] += 2 * relay.load
		remainingLoad += relay.load
	}
	var median int32
	for ; len(c.relays) >= minRelayCount && remainingLoad > loadByLoss[median]; median++ {
		remainingLoad -= loadByLoss[median]
	}
	c.commonLossPermille.Store(max(median, c.commonLossPermille.Load()*15/16))
	c.updateSurcharge(median)
}

// updateSurcharge is the cell's congestion control. Unlike a lower rate for
// each relay, which takes a minute to recover, it ends within seconds of the loss.
func (c *Cell) updateSurcharge(lossPermille int32) {
	// Pooled loss omits the worst reports, so the target is well above the random loss of volunteers' links.
	const targetLossPermille, permillePerStep, maxStep, maxSurchargePercent = 32, 5, 8, 200
	step := min((lossPermille-targetLossPermille)/permillePerStep, maxStep)
	c.surchargePercent.Store(min(max(c.surchargePercent.Load()+step, 0), maxSurchargePercent))
}

// getCommonLoss returns the loss that says nothing about a single relay. Samples scatter widely around the median.
func (c *Cell) getCommonLoss() float32 { return 2 * float32(c.commonLossPermille.Load()) / 1000 }
