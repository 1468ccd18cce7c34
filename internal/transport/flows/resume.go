package flows

import (
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// This file is the sender's end of a resumption (docs/gateway-restarts.md). Its flows keep their IDs and their timers.

// resumption is the state of a sender's stream, or of a gateway's resumed one, that only a resumption needs.
type resumption struct {
	// target is kept until the origin has accepted.
	target *wire.Target
	// firstWriteAt is zero, or the arrival of the first byte or FIN that waits for the origin to accept.
	firstWriteAt machine.Time
	// requestedOffset is the Offset of the request, and writtenOffset that of the answer.
	requestedOffset, writtenOffset wire.Offset
	// waitStart is the earliest time from which bytes may have waited at the gateway. lastReceiveAt precedes the end of its process.
	waitStart, lastReceiveAt machine.Time
}

// ResumeFlows asks the gateway's new process for a sender's flows. No packet for the previous one may be outstanding.
func (t *Table) ResumeFlows(now machine.Time) {
	t.ProcessEvents(now)
	t.credits.limit, t.credits.serial, t.stallAt = t.credits.usedCount, 0, now
	for _, flow := range slices.Clone(t.flows) {
		switch {
		case flow.datagrams != nil && flow.isLive() && !flow.send.isExhausted && !flow.receive.hasFinalOffset:
			flow.reopenDatagrams(now)
		case flow.datagrams != nil:
			flow.isResetByPeer = true
			flow.Fail(now, wire.ReasonRestarted)
			flow.confirmState(flow.stateVersion)
		case !flow.isResetByPeer: // Otherwise it only delivers what it has received.
			flow.startResumption(now)
		}
	}
	t.session.ScheduleProgressRound(now)
}

// startResumption stops the flow's transmissions until finishResumption.
func (f *Flow) startResumption(now machine.Time) {
	send, receive, resumption, session, pool := &f.send, &f.receive, f.resumption, f.table.session, f.table.memory.pool
	if !send.isResuming {
		resumption.waitStart, resumption.lastReceiveAt = max(receive.progressAt, session.GetWaitStart(now)), session.GetLastReceiveTime()
	}
	if !f.isClosed {
		// What the previous process confirmed is void, and a progress report must not exceed what the new one has sent.
		send.confirmed.Clear()
		send.confirmed.ReleaseStorage(pool)
		send.resend.Clear()
		send.repair.release(pool)
		receive.buffer.DiscardOutOfOrder(pool)
		f.updateHeldBytes()
	}
	send.isResuming, f.isAnnouncementOverdue, resumption.requestedOffset = true, true, receive.buffer.GetContiguousEnd()
	f.queueState(now)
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
	request := wire.Resume{Flow: f.id, Offset: f.resumption.requestedOffset}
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
