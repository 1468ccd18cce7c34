package sender

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// CheckStart reports whether a sender that has run since startTime should get more time to connect to its first gateway.
// Otherwise refusal is ReasonNone if it has connected. The time for which a directory asks it to wait does not count.
func (s *Sender) CheckStart(now, startTime machine.Time) (isPending bool, refusal wire.Reason) {
	e := s.exits[0]
	if e.active.isDelivering() {
		return false, wire.ReasonNone
	}
	hasSearched := e.active != nil || e.searchStart != 0 || !e.hasGateways()
	if refusal = e.getRefusal(now); hasSearched && refusal != wire.ReasonNone {
		return false, refusal
	}
	return now.Sub(max(startTime, e.assignment.getLimitEnd(now))) < max(minPendingTimeout, s.getConnectTimeout(now)), wire.ReasonGatewayUnreachable
}
