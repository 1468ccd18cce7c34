package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// A fast relay's link is often symmetric, so its queue forms in the downlink, where its fair queue cannot let small packets pass.
// Initial responses fill that queue to fastInitialQueueLimit, and other data to fastQueueLimit.
const (
	fastInitialQueueLimit = 30 * time.Millisecond
	fastQueueLimit        = 8 * time.Millisecond
)

// HasFastRelay reports whether the gateway has measured the path's relay as one of its cell's fastest.
func (p *Path) HasFastRelay() bool { return p.isPooled() && p.shared.IsFast() }

// isAdmitted reports whether the relay's limit on active users lets request use the path.
func (p *Path) isAdmitted(now machine.Time, request demand) bool {
	if p.isPooled() {
		return p.shared.IsAdmitted(now) || request.isInitial && p.shared.HasReserve()
	}
	return !p.isCrowded || request.isInitial
}

// isProtected reports whether even small packets and overdue sessions avoid the path's relay. While capacity is scarce,
// a fast relay has the shortest queue, and those of the users that it has not admitted would make it collapse.
func (s *Session) isProtected(now machine.Time, path *Path) bool {
	return s.Resources.IsCapacityScarce && path.HasFastRelay() && !path.shared.IsAdmitted(now)
}

func (p *Path) needsShortQueue(request demand) bool {
	return p.isPooled() && p.shared.NeedsShortQueue() && !request.isSinglePacket()
}

// selectQueueLimit returns the backlog up to which request may fill the relay's queue.
func (p *Path) selectQueueLimit(request demand) time.Duration {
	switch limit := p.getQueueLimit(); {
	case !p.needsShortQueue(request):
		return limit
	case request.isInitial:
		return min(limit, fastInitialQueueLimit)
	default:
		return min(limit, fastQueueLimit)
	}
}
