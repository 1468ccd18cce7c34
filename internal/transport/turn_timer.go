package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// bulkTurnInterval lets one turn serve several paths, whose state a busy gateway rarely has in its CPU cache.
	bulkTurnInterval = 16 * time.Millisecond
	// minSharingSessionCount is the number of a loop's sessions from which others use a relay that one leaves idle.
	minSharingSessionCount = 256
)

// alignTurn postpones the turn of a long message that waits for relays to the next multiple of bulkTurnInterval.
func (s *Session) alignTurn(turnTime machine.Time) machine.Time {
	if scheduler := &s.scheduler; s.Resources.activeSessionCount < minSharingSessionCount || s.Resources.IsCapacityScarce ||
		!scheduler.shortQueue.IsEmpty() || scheduler.isAccessBlocked || scheduler.bulkQueue.GetHead().send.nextOffset < repairLimit || turnTime == machine.Never {
		return turnTime
	}
	return turnTime.Add(bulkTurnInterval) - turnTime%machine.Time(bulkTurnInterval)
}
