package relaystate

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// A relay counts as delayed for delayMemory after a heartbeat with an excess above severeExcess.
	severeExcess = 2 * largeExcess
	delayMemory  = time.Second
	// congestionHoldFactor is the ratio of the time for which a cell counts as congested
	// to the time for which it was. Timeouts, probes and resends outlast their cause.
	congestionHoldFactor = 4
)

// updateCongestion detects delay or loss that much of the cell shares, as when the gateway lags.
func (c *Cell) updateCongestion(now machine.Time) {
	delayedCount := 0
	for _, relay := range c.relays {
		if now < machine.Time(relay.delayedUntil.Load()) {
			delayedCount++
		}
	}
	if len(c.relays) >= minRelayCount && (3*delayedCount > len(c.relays) || c.IsLinkCongested()) {
		end := max(machine.Time(c.congestedUntil.Load()), now).Add(congestionHoldFactor * UpdateInterval)
		c.congestedUntil.Store(int64(min(end, now.Add(reconnectDuration))))
	}
}

// isCongested reports whether a cause that the cell shares may explain a relay's failures.
// Rates and limits still fall meanwhile, but no verdict on a working relay outlasts the congestion.
func (c *Cell) isCongested(now machine.Time) bool { return now < machine.Time(c.congestedUntil.Load()) }

// restoreQueueLimit undoes the reductions of the queue limit once the cell's congestion has ended.
func (r *Relay) restoreQueueLimit(now machine.Time) {
	switch e := &r.loss; {
	case r.cell.isCongested(now):
		e.wasCellCongested = true
	case e.wasCellCongested:
		e.wasCellCongested = false
		r.queueLimit.Store(int64(max(r.GetQueueLimit(), e.meanQueueLimit)))
	default:
		e.meanQueueLimit += (r.GetQueueLimit() - e.meanQueueLimit) / 40
	}
}
