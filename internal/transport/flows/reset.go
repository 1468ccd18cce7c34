package flows

import (
	"cmp"
	"errors"
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A reset follows the bytes that preceded it, as in TCP: an origin may answer 413 and close with the
// request unread. Each end waits for those bytes only briefly, because their reader may be blocked.
const (
	// resetSendTimeout bounds the wait for the peer's confirmation, and resetWriteTimeout that for the local TCP peer's.
	resetSendTimeout  = 2 * time.Second
	resetWriteTimeout = 500 * time.Millisecond
)

// handleSocketError ends the flow once the peer has the bytes that the socket received before the error.
func (f *Flow) handleSocketError(now machine.Time) {
	if f.datagrams != nil || !f.isLive() {
		f.Fail(now, wire.ReasonConnectionReset)
		return
	}
	f.send.isReadable, f.send.isPeerClosed = !f.send.isExhausted, true
	if f.table == nil {
		return // The last read returns the error again.
	}
	f.requestProcessing()
	switch err := f.measureDelivery(now); {
	case f.pendingReset != wire.ReasonNone:
	case err == nil && f.isOrphaned():
		return
	case errors.Is(err, machine.ErrFailedAfterEOF):
		f.socket, f.receive.isWritable = &orphanedSocket{Socket: f.socket}, true
		return
	default:
		f.pendingReset, f.deadline = wire.ReasonConnectionReset, now.Add(resetSendTimeout)
		// The stall bound counts from now, and no state before the reset ends that wait.
		f.endedAt, f.endVersion = cmp.Or(f.endedAt, f.table.session.RecordEvent(now)), math.MaxUint32
	}
	f.receive.isWritable, f.receive.waitingSince = false, 0
}

// handlePeerReset ends the flow once the socket has delivered the bytes received so far.
func (f *Flow) handlePeerReset(now machine.Time, reason wire.Reason) {
	if f.isResetByPeer {
		return
	}
	f.isResetByPeer, f.target, f.send.isResuming = true, nil, false
	if reason == wire.ReasonOverloaded && !f.table.traits.acceptsFlows {
		f.table.refusedAt = now
	}
	receive, receivedEnd := &f.receive, f.receive.buffer.GetContiguousEnd()
	canDeliver := f.isAccepted && !f.isOrphaned() || f.isConnecting() && receivedEnd > 0
	if reason != wire.ReasonConnectionReset || !canDeliver || f.datagrams != nil || f.pendingReset != wire.ReasonNone {
		f.Fail(now, reason)
		return
	}
	f.recordEnd(reason)
	f.pendingReset, f.deadline, receive.waitingSince = reason, max(now.Add(resetWriteTimeout), f.getDrainDeadline(now)), 0
	f.releaseSendSide()
	f.schedulePoll(now, finishPollDelay)
}

// isConnecting reports whether a gateway has yet to call Accept or Fail.
func (f *Flow) isConnecting() bool { return f.hasOpenArrived && !f.isAccepted }

func (f *Flow) advanceReset(now machine.Time) {
	var isFlushed bool
	switch {
	case f.isConnecting():
		return // Accept restarts the timeout.
	case f.isResetByPeer:
		isFlushed = f.socket != nil && f.flushToSocket(now)
	default:
		f.ReadSocket(now)
		// Unless the application certainly aborted, the result must tell whether its bytes arrived.
		isComplete := f.send.isExhausted && (!f.mayHaveUnreadInput() || f.isDeliveredExceptAlert())
		isFlushed = f.target == nil && !f.send.isResuming && !f.send.hasPendingBytes() && (isComplete || !f.send.hasCredit())
	}
	if isFlushed || now >= f.deadline {
		f.Fail(now, f.pendingReset)
	} else if !f.isQueued[pollQueueKind] || f.receive.pollAt > f.deadline {
		f.schedulePoll(now, min(f.receive.getNextPollDelay(), f.deadline.Sub(now)))
	}
}

// flushToSocket reports whether no received byte can still reach the local TCP peer.
func (f *Flow) flushToSocket(now machine.Time) bool {
	f.drainReceiveBuffer(now)
	receive, previousOffset := &f.receive, f.receive.deliveredOffset
	err := f.measureDelivery(now)
	if err != nil || receive.deliveredOffset == receive.buffer.GetContiguousEnd() {
		return true
	}
	if deadline := f.getDrainDeadline(now); deadline > f.deadline {
		// A slow reader's kernel opens its window only after most of its buffer has been read.
		previousUnreadBytes := receive.unreadBytes
		if receive.unreadBytes = f.inspectPeer().UnreadBytes; receive.deliveredOffset > previousOffset || receive.unreadBytes < previousUnreadBytes {
			f.deadline = deadline
		}
	}
	return false
}

// getDrainDeadline returns until when a stream that preceded its reset in full may wait for its reader, or zero.
func (f *Flow) getDrainDeadline(now machine.Time) machine.Time {
	switch receive := &f.receive; {
	case !receive.hasFinalOffset || receive.buffer.GetContiguousEnd() < receive.finalOffset:
		return 0
	case receive.isFinWritten:
		return 0 // The kernel would deliver an EOF, which hides the loss.
	case f.send.isFinished:
		return machine.Never
	default:
		return now.Add(orphanReadTimeout)
	}
}
