package flows

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// This file passes the peer's EOF on. An application that has half-closed takes EOF as proof that its own bytes
// were delivered, and a FIN cannot be withdrawn, so a sender writes it as late as it can.

const (
	// hiddenFinTimeout leaves the FIN's reader the stall bound, like any other wait.
	hiddenFinTimeout = 8 * time.Second
	// minBlockedUploadBytes is the smallest window that a socket advertises. Fewer bytes cannot hold up a FIN.
	minBlockedUploadBytes wire.Offset = 8 << 10
)

func (f *Flow) writeFin(now machine.Time) {
	receive := &f.receive
	if !receive.hasFinalOffset || receive.isFinWritten || receive.buffer.GetDrainedOffset() < receive.finalOffset {
		return
	}
	if f.table.traits.withholdsFin && (f.waitForUpload(now) || f.waitForReader()) {
		return
	}
	if journal := f.GetJournal(); journal != nil {
		journal.RecordFinalOffset(receive.finalOffset)
	}
	if f.socket.CloseWrite() != nil {
		f.handleSocketError(now)
		return
	}
	receive.isFinWritten, receive.tailOffset, receive.waitingSince = true, receive.finalOffset, 0
	if !f.checkDelivery(now) {
		f.schedulePoll(now, finishPollDelay)
	}
}

// waitForUpload reports whether the application has undelivered bytes and has half-closed. Its FIN may be behind those
// bytes in its own kernel. A socket that cannot tell is taken for half-closed as long as the stall bound allows.
func (f *Flow) waitForUpload(now machine.Time) bool {
	send, receive := &f.send, &f.receive
	undeliveredBytes, isKnown := send.buffer.GetKnownEnd()-send.deliveredOffset, false
	if (undeliveredBytes > 0 || send.isReadable) && !send.isPeerClosed && !receive.hasFinDeadline {
		peer := f.inspectPeer()
		send.isPeerClosed, isKnown = peer.IsClosing, peer.IsKnown
	}
	if send.isPeerClosed && (!send.isFinished || undeliveredBytes > 0) {
		return true
	}
	// A half-close that preceded Attach has not been reported yet.
	deadline := receive.attachedAt.Add(finishPollDelay)
	if !isKnown && (send.isReadable || undeliveredBytes >= minBlockedUploadBytes) {
		if !receive.hasFinDeadline {
			receive.hasFinDeadline, f.deadline = true, max(f.table.session.GetWaitStart(now), receive.progressAt).Add(hiddenFinTimeout)
		}
		deadline = max(deadline, f.deadline)
	}
	if now < deadline {
		f.schedulePoll(now, min(max(deadline.Sub(now), finishPollDelay), maxPollDelay))
	}
	return now < deadline
}

// waitForReader reports whether a slow reader has yet to make room for the last bytes. With the FIN queued
// behind them, a reset for a lost upload could not wait for them, because their EOF would hide that loss.
func (f *Flow) waitForReader() bool {
	inspector, canInspect := f.socket.(machine.SendQueueInspector)
	if !canInspect || !inspector.HasUnsentBytes() {
		return false
	}
	f.receive.isWritable, f.receive.waitingSince = false, 0
	return true
}

func (f *Flow) inspectPeer() machine.PeerState {
	if inspector, canInspect := f.socket.(machine.PeerInspector); canInspect {
		return inspector.InspectPeer()
	}
	return machine.PeerState{}
}
