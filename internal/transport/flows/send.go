package flows

import (
	"errors"
	"io"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

const (
	// A flow reads up to maxReadSize bytes whenever fewer than maxReadThreshold are unsent.
	maxReadSize      = 224 << 10
	maxReadThreshold = 32 << 10
	firstReadSize    = 64 << 10
)

// sendSide is the direction from the local socket to the peer.
type sendSide struct {
	// buffer holds the bytes from the first unconfirmed one to the last one read.
	buffer stream.SendBuffer
	// confirmed holds the ranges confirmed beyond the buffer's start, and resend those to send again.
	confirmed, resend stream.RangeSet
	repair            pendingRepair
	nextOffset        wire.Offset
	creditOffset      wire.Offset
	deliveredOffset   wire.Offset
	// messageStart is the offset at which the flow last resumed after having nothing to send.
	messageStart wire.Offset
	queuedAt     machine.Time
	unannounced  unannouncedBytes
	// heldBytes is the part of MemoryAccount.sendBytes that buffer has been charged.
	heldBytes int32
	// pausedCreditBytes is the unused credit that has arrived during the current pause, which withdrew all earlier credit.
	pausedCreditBytes int32
	// pauseFlags holds the peer's FlowPaused and FlowSuspended.
	pauseFlags wire.FlowFlags
	// trailingAlertSize is the size of the last read if that was one TLS alert, else zero.
	trailingAlertSize uint8

	// isExhausted is set once a read has returned EOF or an error.
	isExhausted                   bool
	isReadable, isPeerClosed      bool
	isFinished, isFinishDelivered bool
	// isResuming is set at a sender from a restart of its gateway until it knows where the upload continues.
	isResuming bool
}

func (s *sendSide) getSendableEnd() wire.Offset { return min(s.buffer.GetEnd(), s.creditOffset) }

func (s *sendSide) hasPendingBytes() bool {
	return !s.isSuspended() && s.buffer.GetStart() < s.getSendableEnd()
}

func (s *sendSide) isSuspended() bool { return s.pauseFlags&wire.FlowSuspended != 0 }

// hasCredit reports whether the peer would take further bytes of the socket.
func (s *sendSide) hasCredit() bool { return s.getCreditBytes() > 0 }

func (s *sendSide) getCreditBytes() wire.Offset {
	switch creditBytes := s.creditOffset - s.getSendableEnd(); {
	case s.pauseFlags == 0:
		return creditBytes
	case s.isSuspended():
		return 0
	default:
		return min(creditBytes, wire.Offset(s.pausedCreditBytes))
	}
}

// isTail reports whether no byte is known to follow end.
func (s *sendSide) isTail(end wire.Offset) bool { return end == s.buffer.GetKnownEnd() }

// getReadDemand returns how much the flow would read with enough memory. It reads
// nothing beyond the peer's credit, so a blocked reader costs the sending end no memory.
func (f *Flow) getReadDemand() int {
	send := &f.send
	end := send.buffer.GetEnd()
	if !send.isReadable || !send.hasCredit() || end-send.nextOffset >= maxReadThreshold || end-send.buffer.GetStart() >= MaxWindow {
		return 0
	}
	// Until the flow has shown its rate, a large read would make the writer's kernel enlarge its send buffer for good.
	return int(min(maxReadSize, send.getCreditBytes(), firstReadSize+send.buffer.GetStart()/4))
}

// ReadSocket refills the send buffer.
func (f *Flow) ReadSocket(now machine.Time) {
	if f.datagrams != nil {
		f.readDatagrams(now)
		return
	}
	send := &f.send
	for limit := f.acquireReadLimit(); limit > 0; {
		limit -= f.fillSendBuffer(now, limit)
		// A short read before a FIN is repeated at once, so that its message counts as complete.
		if limit == 0 || !send.isReadable {
			limit = f.acquireReadLimit()
		}
	}
	if send.isReadable && send.isTail(send.nextOffset) {
		// Without memory or credit, the flow still learns whether a byte or the EOF is waiting.
		f.fillSendBuffer(now, 0)
	}
}

// fillSendBuffer reads the socket once, and returns the byte count.
func (f *Flow) fillSendBuffer(now machine.Time, limit int) int {
	send := &f.send
	hadPendingBytes, wasAtTail, end := send.hasPendingBytes(), send.isTail(send.nextOffset), send.buffer.GetEnd()
	// A progress request can deliver a tail that the scheduler has not sent.
	peerMayHaveTail := send.isTail(send.getMaxSentEnd())
	count, err := send.buffer.Fill(f.table.memory.pool, limit, f.socket)
	send.isReadable = err == nil && (send.buffer.HasMore() || send.isPeerClosed)
	if !f.isAccepted && !errors.Is(err, machine.ErrWouldBlock) {
		f.recordEarlyWrite(now)
	}
	switch {
	case err == nil:
		f.updateHeldBytes()
		send.recordTrailingAlert(count)
		send.pausedCreditBytes = max(send.pausedCreditBytes-int32(count), 0)
		if peerMayHaveTail {
			f.recordMessageStart(now)
		}
		if wasAtTail && (!hadPendingBytes || f.receive.lastDataAt > send.queuedAt) {
			f.startMessage(end)
			f.checkDelivery(now)
		}
		if !hadPendingBytes {
			f.startStallTimer(now)
		}
		f.timeRead(now, count, hadPendingBytes, wasAtTail)
		f.table.session.QueueData(now, f)
	case errors.Is(err, io.EOF), errors.Is(err, machine.ErrFailedAfterEOF):
		send.isFinished, send.isExhausted, send.isPeerClosed = true, true, true
		if f.queueEnd(now, now); !errors.Is(err, io.EOF) {
			f.handleSocketError(now)
		}
	case !errors.Is(err, machine.ErrWouldBlock):
		send.isExhausted = true
		f.handleSocketError(now)
	}
	return count
}

// Confirm frees the bytes that the far end has received.
func (f *Flow) Confirm(now, sendTime machine.Time, data stream.Range) {
	send := &f.send
	if f.isClosed || data.End <= send.buffer.GetStart() {
		return
	}
	if data.Start > send.buffer.GetStart() {
		send.resend.Remove(data)
		send.confirmed.AcquireStorage(f.table.memory.pool)
		send.confirmed.Add(data)
		return
	}
	for first := send.confirmed.First(); !send.confirmed.IsEmpty() && first.Start <= data.End; first = send.confirmed.First() {
		data.End = max(data.End, first.End)
		send.confirmed.Remove(first)
	}
	if send.confirmed.IsEmpty() {
		send.confirmed.ReleaseStorage(f.table.memory.pool)
	}
	send.resend.Remove(stream.Range{End: data.End})
	send.nextOffset = max(send.nextOffset, data.End)
	f.releaseConfirmed(data.End)
	f.confirmIfDrained()
	f.timeConfirmation(now)
	f.recordProgress(now, sendTime)
	if f.getReadDemand() > 0 || f.pendingReset != wire.ReasonNone || f.isOrphaned() {
		f.requestProcessing()
	}
}

// QueueResend sends the unconfirmed part of data again.
func (f *Flow) QueueResend(now machine.Time, data stream.Range) {
	send := &f.send
	data.Start = max(data.Start, send.buffer.GetStart())
	if f.isLive() && data.Start < data.End && !send.confirmed.Contains(data) {
		send.resend.Add(data)
		f.table.session.QueueData(now, f)
	}
}

// applyPeerProgress takes the delivered offset and credit from state, and reports whether they are possible.
func (f *Flow) applyPeerProgress(now machine.Time, state wire.FlowState) bool {
	send := &f.send
	isFinishDelivered := state.Flags&wire.FlowFinishDelivered != 0
	if f.datagrams != nil {
		send.isFinishDelivered = send.isFinishDelivered || isFinishDelivered
		return true
	}
	if state.DeliveredOffset > send.getMaxSentEnd() || isFinishDelivered && (!send.isFinished || state.DeliveredOffset != send.buffer.GetEnd()) {
		return false
	}
	if state.DeliveredOffset > send.deliveredOffset {
		f.getCounters().DeliveredBytes += uint64(state.DeliveredOffset - send.deliveredOffset)
		send.deliveredOffset = state.DeliveredOffset
		f.releaseConfirmed(send.buffer.GetStart())
	}
	send.isFinishDelivered = send.isFinishDelivered || isFinishDelivered
	if state.CreditOffset > send.creditOffset {
		if state.Flags&send.pauseFlags&wire.FlowPaused == 0 {
			send.pausedCreditBytes = 0
		} else {
			send.pausedCreditBytes = min(send.pausedCreditBytes+int32(min(state.CreditOffset-send.creditOffset, MaxWindow)), MaxWindow)
		}
		send.creditOffset = state.CreditOffset
		f.resumeSending(now)
	}
	if state.CreditOffset == send.creditOffset {
		send.pauseFlags |= state.Flags & (wire.FlowPaused | wire.FlowSuspended)
	}
	return true
}

// resumeSending ends a pause. The time for which bytes were suspended is no stall.
func (f *Flow) resumeSending(now machine.Time) {
	if f.send.isSuspended() {
		f.startStallTimer(now)
	}
	f.send.pauseFlags = 0
	f.table.session.QueueData(now, f)
}

func (f *Flow) releaseSendSide() {
	send, pool := &f.send, f.table.memory.pool
	send.buffer.Clear(pool)
	send.repair.release(pool)
	send.confirmed.ReleaseStorage(pool)
	send.resend.Clear()
	send.unannounced = unannouncedBytes{}
	send.nextOffset, send.isReadable, send.isExhausted = send.buffer.GetEnd(), false, true
	f.updateHeldBytes()
}
