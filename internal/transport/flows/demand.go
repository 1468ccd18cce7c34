package flows

import "lirra.example/lirra/internal/machine"

// GetRequestTime returns when the peer's data last arrived, or zero.
func (f *Flow) GetRequestTime() machine.Time { return f.receive.lastDataAt }

// CountUnfinished returns the number of flows with undelivered bytes in either direction.
func (t *Table) CountUnfinished() (count int) {
	for _, flow := range t.flows {
		if flow.isLive() && (flow.send.hasPendingBytes() || flow.receive.waitingSince != 0) {
			count++
		}
	}
	return count
}
