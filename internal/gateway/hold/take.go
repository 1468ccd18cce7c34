package hold

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// Connection is an inherited socket with the origin that it has reached.
type Connection struct {
	Socket      Socket
	State       machine.SocketState
	Host        string
	Destination netip.AddrPort
}

// AdoptFunc moves connection to the caller's event loop, or resets it and returns the reason.
type AdoptFunc func(connection Connection) (machine.Socket, wire.Reason)

// TakeFlow answers the sender's request. It gives each flow to one caller.
func (s *Session) TakeFlow(request wire.Resume, adopt AdoptFunc) flows.HeldFlow {
	a, inherited, hasOpen := s.arena, s.takeInheritedFlow(request.Flow), request.Flags&wire.ResumeHasOpen != 0
	if inherited == nil {
		if !hasOpen || s.record == nil || uint64(request.Flow) < s.record.firstOpenID.Load() {
			return flows.LostFlow
		}
		s.openCreditCount = max(s.openCreditCount-1, -1)
		return flows.HeldFlow{State: flows.HeldUnanswered, HasOpenCredit: s.openCreditCount >= 0}
	}

	record, reason := inherited.record, wire.ReasonSessionLost
	flow := &Flow{arena: a, session: s, record: record}
	record.detachedAt = 0
	switch record.state.Load() {
	case stateConnecting:
		if hasOpen {
			flow.attempts = inherited.sockets
			inherited.freeBuffers(a) // It has some if a sender has repeated its open for another network.
			return flows.HeldFlow{State: flows.HeldUnanswered, Journal: flow, HasOpenCredit: true}
		}
	case stateOpen:
		held := flows.HeldFlow{State: flows.HeldConnected, Journal: flow}
		if reason = inherited.restore(a, request.Offset, adopt, &held); reason == wire.ReasonNone {
			return held
		}
	}
	inherited.end(a, reason)
	ending := record.ending
	return flows.HeldFlow{Journal: flow, Ending: wire.FlowState{
		Flags: ending.flags, Reason: ending.reason, DeliveredOffset: ending.deliveredOffset, FinalOffset: ending.finalOffset,
	}}
}

// restore fills held with the flow's socket and its download from start on, or returns the reason for which it cannot.
func (f *inheritedFlow) restore(arena *Arena, start wire.Offset, adopt AdoptFunc, held *flows.HeldFlow) (reason wire.Reason) {
	record, download := f.record, &held.Download
	state, err := f.sockets[0].Inspect(record.finalMark.Load())
	download.Start, download.End = start, wire.Offset(state.ReadBytes)
	if download.End > start && record.lookaheadMark.Load() == state.ReadBytes {
		download.End, download.Lookahead, download.HasLookahead = download.End-1, record.lookahead[0], true
	}
	if err != nil || !f.findBytes(download) {
		return wire.ReasonSessionLost
	}
	origin := &record.origin
	held.Socket, reason = adopt(Connection{
		f.sockets[0], state, string(origin.host[:origin.hostLength]), netip.AddrPortFrom(netip.AddrFrom16(origin.address).Unmap(), origin.port),
	})
	if f.sockets = nil; reason != wire.ReasonNone {
		return reason
	}
	held.WrittenOffset, held.HasWrittenFIN = wire.Offset(state.WrittenBytes), state.HasWrittenFIN
	held.HasReadFIN = state.HasReceivedFIN && !state.HasUnreadBytes && !download.HasLookahead
	if download.Small != nil {
		f.smallBuffer = nil
	}
	for index := range download.Chunks {
		delete(f.chunks, start/stream.ChunkSize+wire.Offset(index))
	}
	f.freeBuffers(arena)
	return wire.ReasonNone
}

// findBytes sets the storage of download, and reports whether every byte is valid.
// A sender may ask for bytes that it has confirmed, whose memory now has another flow's.
func (f *inheritedFlow) findBytes(download *stream.StoredBytes) bool {
	if download.Start >= download.End {
		return download.Start == download.End
	}
	if small := f.smallBuffer; small != nil {
		download.Small, download.SmallStart = &small.data, small.start
		return small.start <= download.Start && download.End-small.start <= stream.SmallBufferSize
	}
	for offset := download.Start; offset < download.End; offset = (offset/stream.ChunkSize + 1) * stream.ChunkSize {
		found := f.chunks[offset/stream.ChunkSize]
		if found == nil || found.start > offset {
			return false
		}
		download.Chunks = append(download.Chunks, &found.data)
	}
	return true
}
