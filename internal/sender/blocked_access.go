package sender

import (
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// advanceBlockedAccess runs what replaces the directories while they cannot be reached, and returns its next deadline.
func (s *Sender) advanceBlockedAccess(now machine.Time) machine.Time {
	if s.isClosed {
		return machine.Never
	}
	forwarder := s.findForwardingConnection()
	return min(s.router.advanceRequests(now, forwarder), s.advanceManifestUpdate(now, forwarder), s.advanceEntryRelays(now, forwarder))
}

// handleBlockedAccessMessage takes from a gateway's message what the sender needs without a directory.
func (c *gatewayConnection) handleBlockedAccessMessage(now machine.Time, message wire.Message) {
	switch message.Kind {
	case wire.MessageManifestRevision:
		c.sender.handleManifestRevision(now, message.Value)
	case wire.MessageCandidates:
		candidates, _ := discovery.ParseCandidates(message.Payload) // A malformed message has none.
		c.sender.entryRelays.cells.RecordRelays(now, c.gateway.ID, candidates)
	default:
	}
}
