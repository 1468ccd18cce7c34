package transport

import (
	"encoding/binary"
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A relay that was used before must pass a full-size probe and its echo, because it may have dropped the last large packets. If a whole
// cell does that at once, it congests the relays. An announced restart therefore lists the paths on which no such packet is in doubt.

// maxCleanPathCount keeps the announcement within smallPacketSize.
const maxCleanPathCount = 32

// isClean reports whether the peer has confirmed all of this end's packets above smallPacketSize.
func (p *Path) isClean() bool {
	return p.getLargeUnvalidatedTime() == 0 && p.lease.getInherited().size == 0
}

// AnnounceRestart ends a gateway's session, and leaves its flows to the next process.
func (s *Session) AnnounceRestart(now machine.Time) {
	message := wire.Message{Kind: wire.MessageRestart}
	for _, path := range s.paths {
		if path.isClean() && len(message.Payload) < 2*maxCleanPathCount {
			message.Payload = binary.BigEndian.AppendUint16(message.Payload, uint16(path.getShortID()))
		}
	}
	for _, option := range s.rankPaths(now, maxCopyCount) {
		s.sealPacket(now, option.path, message.Append(s.beginPacket(option.path)))
	}
	s.flows.Abandon()
	s.Close(now, wire.ReasonRestarted, false)
}

// HandleRestart ends a sender's session for a wire.MessageRestart. The relays whose paths are clean
// at both ends keep the start of their lease, and their next path needs only the echo of a small probe.
func (s *SenderSession) HandleRestart(now machine.Time, message wire.Message) {
	leaseStarts := map[*RelayBudget]machine.Time{}
	for encoded := range slices.Chunk(message.Payload[:len(message.Payload)/2*2], 2) {
		path := s.findPathByShortID(wire.ShortPathID(binary.BigEndian.Uint16(encoded)))
		if path != nil && path.IsHealthy() && path.isClean() && path.unpooled.budget.pathCount == 1 {
			leaseStarts[path.unpooled.budget] = s.getLeaseStart(now, path)
		}
	}
	s.Close(now, wire.ReasonRestarted, false)
	for budget, leaseStart := range leaseStarts {
		budget.inherited = unresolvedLoss{since: leaseStart, size: smallPacketSize}
	}
}

// NeedsLargeProbe reports whether the relay's next path must pass a full-size probe before it carries data.
func (b *RelayBudget) NeedsLargeProbe() bool { return b.inherited.needsProbe }
