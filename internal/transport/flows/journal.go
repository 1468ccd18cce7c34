package flows

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// This file is the gateway's end of a resumption (docs/gateway-restarts.md). resume.go is the sender's.

// Journal is the part of a gateway's flow that outlives the process.
type Journal interface {
	stream.Store
	// RecordFinalOffset precedes the FIN to the origin.
	RecordFinalOffset(offset wire.Offset)
	// RecordEnd precedes the release of the socket and the buffers, and any packet with state. Only its first call counts.
	RecordEnd(state wire.FlowState)
	// Release deletes the record. Unless isEndConfirmed, the sender may still repeat the flow's open.
	Release(isEndConfirmed bool)
}

// HeldState is how far a flow had come when its gateway's process ended.
type HeldState uint8

// The states of a HeldFlow.
const (
	// HeldEnded is a flow that has ended or was lost.
	HeldEnded HeldState = iota
	// HeldUnanswered is a flow that its repeated open continues. Without a Journal it has made no connect.
	HeldUnanswered
	HeldConnected
)

// HeldFlow is a flow of a gateway's previous process.
type HeldFlow struct {
	State   HeldState
	Journal Journal
	// Ending is the last state of a flow in HeldEnded.
	Ending wire.FlowState
	// HasOpenCredit exempts a flow in HeldUnanswered from a refusal for load.
	HasOpenCredit bool

	// The other fields describe a flow in HeldConnected.
	Socket   machine.Socket
	Download stream.StoredBytes
	// WrittenOffset counts the bytes of the upload that the socket has taken.
	WrittenOffset wire.Offset
	// HasReadFIN means that the origin's FIN directly follows Download.
	HasReadFIN, HasWrittenFIN bool
}

// LostFlow is the answer for a flow without a record. It counts as accepted, because a refusal would tell the sender that a retry is safe.
var LostFlow = HeldFlow{Ending: wire.FlowState{Flags: wire.FlowAccepted, Reason: wire.ReasonSessionLost}}

// GetJournal returns the argument of SetJournal or the journal of a HeldFlow until its release, or nil.
func (f *Flow) GetJournal() Journal {
	journal, _ := f.send.buffer.GetStore().(Journal)
	return journal
}

// SetJournal must precede the connect of a live flow.
func (f *Flow) SetJournal(journal Journal) {
	f.send.buffer.Restore(f.table.memory.pool, journal, stream.StoredBytes{})
}

func (f *Flow) recordEnd(reason wire.Reason) {
	if journal := f.GetJournal(); journal != nil {
		state := f.buildState()
		state.Reason = reason
		journal.RecordEnd(state)
	}
}

func (f *Flow) releaseJournal() {
	if journal := f.GetJournal(); journal != nil {
		f.send.buffer.DropStore()
		journal.Release(f.table.session.GetCloseReason() == wire.ReasonNone)
	}
}

// AppendLastRequests precedes an upgrade. It appends a progress request of each waiting flow, due or not,
// while frames stays within sizeLimit, so that the restart does not add to a stall that has already begun.
func (t *Table) AppendLastRequests(now machine.Time, frames []byte, sizeLimit int) []byte {
	for _, flow := range t.flows {
		if flow.getProgressDueTime() == machine.Never {
			continue
		}
		if extended := flow.appendProgressRequest(now.Add(MinProgressAge), frames); len(extended) <= sizeLimit {
			frames = extended
		}
	}
	return frames
}

// HandleResume processes a sender's request or a gateway's answer, and reports whether its packet may be confirmed.
func (t *Table) HandleResume(now machine.Time, frame wire.Resume) bool {
	switch {
	case !t.traits.acceptsFlows:
		if flow := t.findLiveFlow(frame.Flow); flow != nil && flow.send.isResuming {
			flow.finishResumption(now, frame)
		}
	case t.lacksRoomForFlow(frame.Flow):
		return false
	case t.Find(frame.Flow) == nil:
		if flow := t.findOrCreateFlow(now, frame.Flow); flow != nil {
			flow.restore(now, frame, t.session.TakeHeldFlow(now, flow, frame))
		}
	}
	return true
}

// restore makes a new flow continue held. The sender's state follows request in the same packet, and has the credit.
func (f *Flow) restore(now machine.Time, request wire.Resume, held HeldFlow) {
	if held.State == HeldEnded {
		f.restoreEnding(now, held)
		return
	}
	f.resumption = &resumption{requestedOffset: request.Offset, writtenOffset: held.WrittenOffset}
	if f.hasOpenCredit = held.HasOpenCredit; held.State == HeldUnanswered && held.Journal != nil {
		// The answer waits for the connect's result, because the origin may have sent bytes while no process ran.
		f.SetJournal(held.Journal)
		return
	}
	if f.queueState(now); held.State == HeldConnected {
		f.restoreConnection(now, held)
	}
}

// restoreEnding only repeats the flow's last state. The previous process has counted its result.
func (f *Flow) restoreEnding(now machine.Time, held HeldFlow) {
	ending := held.Ending
	f.reason, f.isClosed = ending.Reason, true
	f.isAccepted, f.send.isFinished = ending.Flags&wire.FlowAccepted != 0, ending.Flags&wire.FlowFinished != 0
	f.receive.deliveredOffset, f.receive.isFinishDelivered = ending.DeliveredOffset, ending.Flags&wire.FlowFinishDelivered != 0
	f.send.buffer.Restore(f.table.memory.pool, held.Journal, stream.StoredBytes{Start: ending.FinalOffset, End: ending.FinalOffset})
	f.send.nextOffset = ending.FinalOffset
	f.queueEnd(now, now)
}

func (f *Flow) restoreConnection(now machine.Time, held HeldFlow) {
	send, receive, pool, start := &f.send, &f.receive, f.table.memory.pool, held.Download.Start
	f.hasOpenArrived, f.isAccepted, f.isOpenReported = true, true, true
	f.setUnadmitted(false)
	f.getCounters().ResumedFlows++

	send.buffer.Restore(pool, held.Journal, held.Download)
	send.restartAt(start, max(start, InitialWindow))
	send.deliveredOffset = start
	receive.buffer.SkipTo(pool, held.WrittenOffset)
	receive.tailOffset, receive.creditOffset = held.WrittenOffset, held.WrittenOffset+InitialWindow
	if held.HasWrittenFIN {
		receive.finalOffset, receive.hasFinalOffset, receive.isFinWritten = held.WrittenOffset, true, true
	}
	f.updateHeldBytes()

	f.Attach(now, held.Socket)
	if held.HasReadFIN {
		send.isFinished, send.isExhausted, send.isPeerClosed, send.isReadable = true, true, true, false
		f.queueEnd(now, now)
	}
	if send.buffer.GetKnownEnd() > start {
		f.recordMessageStart(now)
		f.startStallTimer(now)
		f.table.session.QueueData(now, f)
	}
	// The answer restarts the stall bound of a FIN that the sender withholds, so it must have the delivered offset that releases that FIN.
	f.checkDelivery(now)
	f.schedulePoll(now, finishPollDelay)
}

// buildAnswer is called once the flow has read its socket, because events are processed before any state is sent.
func (f *Flow) buildAnswer() wire.Resume {
	answer := wire.Resume{Flow: f.id, Offset: f.resumption.writtenOffset}
	if f.send.buffer.GetKnownEnd() > f.resumption.requestedOffset {
		answer.Flags = wire.ResumeHasWaitingBytes
	}
	return answer
}
