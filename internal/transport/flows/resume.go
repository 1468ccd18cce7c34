package flows

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// This file is the sender's end of a resumption (docs/gateway-restarts.md). A session that ends with
// wire.ReasonRestarted keeps its TCP flows and their timers, until AdoptFlows moves them to the next one.

// resumption is the state of a sender's TCP flow, or of a gateway's resumed one, that only a resumption needs.
type resumption struct {
	// key is zero until the first resumption.
	key wire.FlowKey
	// target is kept until the origin has accepted.
	target *wire.Target
	// requestedOffset is the Offset of the request, and writtenOffset that of the answer.
	requestedOffset, writtenOffset wire.Offset
	// waitStart is the earliest time from which bytes may have waited at the gateway. lastReceiveAt precedes the end of its process.
	waitStart, lastReceiveAt machine.Time
}

// suspend reports whether the flow can outlive its session, and stops its transmissions.
func (f *Flow) suspend(now machine.Time) bool {
	if f.resumption == nil {
		return false
	}
	// A flow that the gateway has reset only delivers what it has received.
	if resumption, session := f.resumption, f.table.session; !f.send.isResuming && !f.isResetByPeer {
		resumption.waitStart, resumption.lastReceiveAt = max(f.receive.progressAt, session.GetWaitStart(now)), session.GetLastReceiveTime()
		f.send.isResuming, f.table.stallAt = true, now
	}
	return true
}

// isSuspended reports whether the table's flows wait for AdoptFlows.
func (t *Table) isSuspended() bool {
	return !t.traits.acceptsFlows && t.session.GetCloseReason() == wire.ReasonRestarted
}

// AdoptFlows moves the flows of previous, which was the table of the session association, to a new sender's table.
func (t *Table) AdoptFlows(now machine.Time, previous *Table, association wire.Association) {
	previous.ProcessEvents(now)
	for _, flow := range previous.flows {
		if flow.resumption == nil {
			continue
		}
		if flow.resumption.key == (wire.FlowKey{}) {
			flow.resumption.key = wire.FlowKey{Association: association, Flow: flow.id}
		}
		t.adoptFlow(now, flow)
	}
	previous.flows = nil
}

func (t *Table) adoptFlow(now machine.Time, flow *Flow) {
	send, receive, pool := &flow.send, &flow.receive, t.memory.pool
	flow.next, flow.isQueued = [queueKindCount]*Flow{}, [queueKindCount]bool{}
	t.insertFlow(flow, t.nextFlowID)
	t.nextFlowID++
	if !flow.isClosed {
		t.extraWindowBytes += receive.window - InitialWindow
		// What the previous process confirmed is void, and a progress report must not exceed what the new one has sent.
		send.confirmed.Clear()
		send.confirmed.ReleaseStorage(pool)
		send.resend.Clear()
		send.repair.release(pool)
		receive.buffer.DiscardOutOfOrder(pool)
		send.heldBytes, receive.heldBytes = 0, 0
		flow.updateHeldBytes()
		flow.requestProcessing()
		flow.schedulePoll(now, finishPollDelay)
		t.stallAt = now
		t.session.ScheduleProgressRound(now)
	}
	if flow.resumption.requestedOffset = receive.buffer.GetContiguousEnd(); send.isResuming {
		flow.isAnnouncementOverdue = true
		flow.queueState(now)
	}
}

// hasResumeFrame holds for a sender until the answer arrives, and for a gateway until that is confirmed.
func (f *Flow) hasResumeFrame() bool {
	return f.send.isResuming || f.resumption != nil && f.table.traits.acceptsFlows && f.confirmedVersion == 0
}

// appendResume precedes the flow's open and state.
func (f *Flow) appendResume(packet []byte) []byte {
	if f.table.traits.acceptsFlows {
		return f.buildAnswer().Append(packet)
	}
	request := wire.Resume{Flow: f.id, Offset: f.resumption.requestedOffset, Key: f.resumption.key}
	if f.isAccepted || !f.isLive() {
		return request.Append(packet)
	}
	request.Flags = wire.ResumeHasOpen
	if packet = request.Append(packet); f.target == nil {
		packet = wire.Open{Flow: f.id, Target: *f.resumption.target}.Append(packet)
	}
	return packet
}

// finishResumption rewinds the upload. The gateway's state follows answer in the same packet.
func (f *Flow) finishResumption(now machine.Time, answer wire.Resume) {
	send, receive, resumption := &f.send, &f.receive, f.resumption
	hadPendingBytes, confirmedOffset := send.hasPendingBytes(), send.buffer.GetStart()
	if !send.buffer.Rewind(answer.Offset) {
		f.Fail(now, wire.ReasonSessionLost)
		return
	}
	send.isResuming = false
	send.restartAt(answer.Offset, answer.Offset+InitialWindow)
	if !hadPendingBytes && send.hasPendingBytes() || answer.Offset < confirmedOffset && f.progressAt > resumption.lastReceiveAt {
		// The origin may have waited for these bytes since the previous process ended.
		f.progressAt = resumption.lastReceiveAt
	}
	if answer.Flags&wire.ResumeHasWaitingBytes != 0 && receive.buffer.GetContiguousEnd() == resumption.requestedOffset {
		receive.announcedOffset = max(receive.announcedOffset, resumption.requestedOffset+1)
		f.startWaiting(resumption.waitStart)
	}
	f.table.stallAt = now
	f.table.session.ScheduleProgressRound(now)
	f.table.session.QueueData(now, f)
	f.getCounters().ResumedFlows++
}

// restartAt makes offset, which is the start of the buffer, the next byte to send.
func (s *sendSide) restartAt(offset, creditOffset wire.Offset) {
	s.nextOffset, s.messageStart, s.creditOffset, s.pauseFlags, s.repair.blockEnd = offset, offset, creditOffset, 0, 0
	if offset > maxHandshakeBytes {
		s.repair.exchangeCount = initialExchangeCount + 1
	} else if s.buffer.GetEnd() > offset {
		s.repair.exchangeCount = max(s.repair.exchangeCount, 1)
	}
}

// releaseConfirmed frees the bytes below end. A sender retains those that the origin
// has not acknowledged, because a gateway's process takes its unwritten bytes with it.
func (f *Flow) releaseConfirmed(end wire.Offset) {
	table, send := f.table, &f.send
	if send.buffer.Advance(end); f.resumption != nil && !table.traits.acceptsFlows && table.getSendRoom(retentionShare) > 0 {
		end = send.deliveredOffset
	}
	send.buffer.Discard(table.memory.pool, end)
	f.updateHeldBytes()
}
