package flows

import (
	"errors"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

const (
	minWindow = 32 << 10
	// InitialWindow is the credit with which each direction starts.
	InitialWindow = 512 << 10
	// MaxWindow bounds the credit, and the unconfirmed bytes of a sending side.
	MaxWindow = 16 << 20
	// maxExtraWindowBytes bounds the growth of all receive windows of a session.
	maxExtraWindowBytes = 48 << 20
	// windowGrowthInterval doubles a window whose reader takes a quarter of it in less time.
	windowGrowthInterval = 200 * time.Millisecond
	// slowCreditInterval is the least time between a blocked reader's credits, each of which shrinks the window by an eighth of the progress.
	slowCreditInterval = time.Second

	// The kernel does not signal that written bytes were acknowledged, so flows poll.
	finishPollDelay = 2 * time.Millisecond
	dataPollDelay   = 300 * time.Millisecond
	maxPollDelay    = time.Second
	// A postponed write waits up to maxWriteDelay for MinWriteSize bytes.
	maxWriteDelay = 50 * time.Millisecond
	// MinWriteSize also is the least part of a message that precedes a postponed write.
	MinWriteSize = 32 << 10
	// deliveredReportDelay lets a delivered offset share a packet with other frames.
	deliveredReportDelay = 200 * time.Millisecond
)

// receiveSide is the direction from the peer to the local socket.
type receiveSide struct {
	buffer       stream.ReceiveBuffer
	creditOffset wire.Offset
	// deliveredOffset counts the bytes that the local TCP peer has acknowledged.
	deliveredOffset wire.Offset
	// tailOffset is the end of the last data after which the peer had nothing to send.
	tailOffset  wire.Offset
	finalOffset wire.Offset
	// announcedOffset is the highest offset that an announcement has reported as pending.
	announcedOffset wire.Offset
	// progressAt is the last write to the socket.
	progressAt machine.Time
	lastDataAt machine.Time
	attachedAt machine.Time
	// waitingSince is when the reader began to wait for announced data, or zero.
	waitingSince machine.Time
	creditAt     machine.Time
	pollAt       machine.Time
	window       int32
	// unreadBytes is the last machine.PeerState.UnreadBytes during a reset.
	unreadBytes int32
	// heldBytes is the part of MemoryAccount.receiveBytes that buffer has been charged.
	heldBytes             int32
	pollDelayMilliseconds uint16
	// answerPacketCount is a saturating count of the data packets that the flow has sent since lastDataAt.
	answerPacketCount uint16
	// pauseFlags holds the FlowPaused and FlowSuspended that the flow's state carries.
	pauseFlags wire.FlowFlags

	isWritable, hasFinalOffset      bool
	isFinWritten, isFinishDelivered bool
	// hasFinDeadline means that Flow.deadline ends the wait of the peer's FIN for an upload that may hide the application's own.
	hasFinDeadline bool
	// lacksFinalAlert is set if the received bytes certainly do not end with a TLS 1.3 alert.
	lacksFinalAlert bool
}

func (r *receiveSide) expectsData() bool {
	return r.buffer.GetContiguousEnd() != r.tailOffset || r.buffer.GetHighestEnd() != r.tailOffset || r.announcedOffset > r.tailOffset
}

// setFinalOffset reports whether offset agrees with everything received so far.
func (r *receiveSide) setFinalOffset(offset wire.Offset) bool {
	if offset < r.buffer.GetHighestEnd() || r.hasFinalOffset && offset != r.finalOffset {
		return false
	}
	r.finalOffset, r.hasFinalOffset = offset, true
	return true
}

// findReceivingFlow returns the live flow for data that ends at end, or nil.
func (t *Table) findReceivingFlow(now machine.Time, id wire.FlowID, end wire.Offset) *Flow {
	flow := t.findOrCreateFlow(now, id)
	if flow != nil && flow.datagrams == nil && (end > flow.receive.creditOffset || flow.receive.hasFinalOffset && end > flow.receive.finalOffset) {
		t.session.Close(now, wire.ReasonProtocolViolation, true)
		return nil
	}
	return flow
}

// HandleSegment stores segment. isTaken reports whether its packet may be confirmed, and isPartial whether more of a stream's message follows.
func (t *Table) HandleSegment(now machine.Time, segment wire.Segment, isTail bool) (isTaken, isPartial bool) {
	if t.lacksRoomForFlow(segment.Flow) {
		return false, false
	}
	end := segment.Offset + wire.Offset(len(segment.Data))
	flow := t.findReceivingFlow(now, segment.Flow, end)
	if flow == nil && t.mayHideStall(segment) {
		return false, false
	}
	if flow == nil {
		return true, false
	}
	if flow.datagrams != nil {
		flow.handleDatagramSegment(now, segment)
		return true, false
	}
	receive := &flow.receive
	if !flow.storeSegment(now, segment) {
		return false, false
	}
	if end == receive.buffer.GetHighestEnd() {
		receive.lacksFinalAlert = lacksTLS13Alert(segment.Data)
	}
	if isTail {
		receive.tailOffset = max(receive.tailOffset, end)
	}
	flow.handleInsertion(now)
	return true, !isTail
}

// HandleRepair stores a repair symbol, and restores the segments that it completes.
func (t *Table) HandleRepair(now machine.Time, repair wire.Repair) {
	if flow := t.findReceivingFlow(now, repair.Flow, repair.End); flow != nil && flow.datagrams == nil && t.hasReceiveRoom(suspendShare) {
		flow.receive.buffer.InsertRepair(t.memory.pool, stream.Range{Start: repair.Start, End: repair.End}, int(repair.Index), repair.Symbol)
		if repair.IsTail {
			flow.receive.tailOffset = max(flow.receive.tailOffset, repair.End)
		}
		flow.handleInsertion(now)
	}
}

func (f *Flow) handleInsertion(now machine.Time) {
	f.receive.lastDataAt, f.receive.answerPacketCount, f.table.dataExpectedAt = now, 0, 0
	if f.receive.expectsData() {
		f.table.dataExpectedAt = now
	}
	f.updateHeldBytes()
	f.markAccepted()
	if f.canPostponeWrite(now) {
		f.schedulePoll(now, maxWriteDelay)
	} else {
		f.requestProcessing()
	}
}

// canPostponeWrite reports whether a gateway may join the writes in the middle of a long message, whose end is never delayed.
func (f *Flow) canPostponeWrite(now machine.Time) bool {
	receive, buffer := &f.receive, &f.receive.buffer
	return f.table.traits.batchesWrites && receive.isWritable && !receive.hasFinalOffset && f.table.hasReceiveRoom(pauseShare) &&
		now.Sub(receive.progressAt) < MaxUnwrittenAge &&
		buffer.GetDrainedOffset() >= receive.tailOffset+MinWriteSize && buffer.GetContiguousEnd() < buffer.GetDrainedOffset()+MinWriteSize
}

func (f *Flow) drainReceiveBuffer(now machine.Time) {
	if buffer := &f.receive.buffer; f.receive.isWritable && buffer.GetDrainedOffset() < buffer.GetContiguousEnd() {
		_, err := buffer.Drain(f.table.memory.pool, f.socket)
		f.recordWrite(now, buffer.GetDrainedOffset() == buffer.GetContiguousEnd(), err)
	}
}

func (f *Flow) recordWrite(now machine.Time, isComplete bool, err error) {
	if err != nil && !errors.Is(err, machine.ErrWouldBlock) {
		f.handleSocketError(now)
		return
	}
	f.receive.isWritable, f.receive.waitingSince, f.receive.progressAt = isComplete, 0, now
	if f.table.traits.reportsDelivery {
		// Only users see delivered offsets, so a sender measures its own just once, at the end.
		f.schedulePoll(now, dataPollDelay)
	}
}

func (f *Flow) writeSocket(now machine.Time) {
	receive, pool := &f.receive, f.table.memory.pool
	f.drainReceiveBuffer(now)
	f.grantCredit(now)
	if !receive.isWritable || !receive.expectsData() {
		receive.waitingSince = 0
	} else if receive.waitingSince == 0 {
		f.startWaiting(f.table.session.GetWaitStart(now))
	}
	drainedOffset := receive.buffer.GetDrainedOffset()
	if receive.expectsData() && drainedOffset < receive.tailOffset+f.table.getReceivedRepairLimit() {
		// Repair symbols can restore a packet only from the rest of its block.
		receive.buffer.Release(pool, drainedOffset-min(drainedOffset, maxRepairBlock))
	} else {
		receive.buffer.Release(pool, drainedOffset)
	}
	f.updateHeldBytes()
	f.writeFin(now)
}

// grantCredit passes the reader's progress on to the peer. A writer that sees none may time out,
// so a slow reader waits neither for a quarter of its window nor for the end of a pause.
func (f *Flow) grantCredit(now machine.Time) {
	receive, table := &f.receive, f.table
	drainedOffset := receive.buffer.GetDrainedOffset()
	freedBytes, change := int(receive.window)-int(receive.creditOffset-drainedOffset), 0
	switch {
	case receive.pauseFlags != 0 && receive.isWritable:
		receive.pauseFlags, receive.creditOffset = 0, max(receive.creditOffset+1, drainedOffset+wire.Offset(receive.window))
		f.queueState(now)
		return
	case receive.hasFinalOffset && receive.finalOffset <= receive.creditOffset:
		return
	case !receive.isWritable && freedBytes >= minWindow/4 && now.Sub(receive.creditAt) > slowCreditInterval:
		change = -min(freedBytes/8, int(receive.window)-minWindow)
		receive.pauseFlags &^= wire.FlowSuspended // pauseIfBlocked decides again.
	case f.hasLongGap() && f.getWindowGrowth(0) > 0:
		change = f.getWindowGrowth(0)
	case receive.pauseFlags != 0 || freedBytes < int(receive.window)/4:
		return
	default:
		change = f.getWindowGrowth(now.Sub(receive.creditAt))
	}
	table.extraWindowBytes += int32(change)
	receive.window += int32(change)
	receive.creditOffset, receive.creditAt = drainedOffset+wire.Offset(receive.window), now
	f.queueState(now.Add(wire.GapAckDelay))
}

// hasLongGap reports whether a sender's reader waits for a late packet while the bytes behind that use up the window.
// A gateway's window grows only with progress, because a user could leave a gap to take its memory.
func (f *Flow) hasLongGap() bool {
	receive := &f.receive
	return !f.table.traits.SendsResponses && receive.isWritable && int(receive.buffer.GetHighestEnd()-receive.buffer.GetDrainedOffset()) > int(receive.window)/3
}

// getWindowGrowth adapts the window to a reader that has taken a quarter of it in interval.
// The window may grow to four times the bytes of the slowest healthy path's round trip, which covers a resend.
func (f *Flow) getWindowGrowth(interval time.Duration) int {
	table, window := f.table, int(f.receive.window)
	growth := min(window, MaxWindow-2*stream.ChunkSize-window)
	if interval < max(windowGrowthInterval, table.session.GetMaxRTT()) && int(table.extraWindowBytes)+growth <= maxExtraWindowBytes &&
		int64(window+growth) <= table.getShareBytes(readAheadShare) {
		return growth
	}
	return 0
}

// measureDelivery updates the delivered offset, and returns the socket's error.
func (f *Flow) measureDelivery(now machine.Time) error {
	receive := &f.receive
	drainedOffset := receive.buffer.GetDrainedOffset()
	unacknowledgedBytes, err := f.socket.GetUnacknowledgedBytes()
	if unacknowledgedBytes == machine.UnknownByteCount {
		return err
	}
	if offset := drainedOffset - min(wire.Offset(unacknowledgedBytes), drainedOffset); offset > receive.deliveredOffset {
		receive.deliveredOffset = offset
		f.queueState(now.Add(deliveredReportDelay))
	}
	return err
}

// checkDelivery updates the delivered offset and reports whether every written byte is delivered.
func (f *Flow) checkDelivery(now machine.Time) bool {
	receive := &f.receive
	drainedOffset := receive.buffer.GetDrainedOffset()
	if receive.deliveredOffset < drainedOffset && (receive.isFinWritten || f.table.traits.reportsDelivery) && f.measureDelivery(now) != nil {
		f.handleSocketError(now)
		return true
	}
	if receive.isFinWritten && receive.deliveredOffset == drainedOffset && !receive.isFinishDelivered {
		receive.isFinishDelivered = true
		f.queueState(now.Add(wire.MinAckDelay))
		f.requestProcessing()
	}
	return receive.deliveredOffset == drainedOffset
}

func (f *Flow) schedulePoll(now machine.Time, delay time.Duration) {
	if receive := &f.receive; !f.isQueued[pollQueueKind] || now.Add(delay) < receive.pollAt {
		receive.pollAt, receive.pollDelayMilliseconds = now.Add(delay), uint16(delay.Milliseconds())
	}
	f.table.pollQueue.Push(f)
	f.table.pollAt = min(f.table.pollAt, f.receive.pollAt)
}

func (r *receiveSide) getNextPollDelay() time.Duration {
	return min(max(2*time.Duration(r.pollDelayMilliseconds)*time.Millisecond, finishPollDelay), maxPollDelay)
}

func (t *Table) pollDelivery(now machine.Time) {
	t.pollAt = machine.Never
	for range t.pollQueue.length {
		switch flow := t.pollQueue.Pop(); {
		case !flow.isLive():
		case now < flow.receive.pollAt:
			t.pollQueue.Push(flow)
			t.pollAt = min(t.pollAt, flow.receive.pollAt)
		case flow.pendingReset != wire.ReasonNone, flow.isOrphaned(), flow.datagrams != nil, !t.traits.reportsDelivery && !flow.receive.isFinWritten:
			flow.requestProcessing()
		case flow.receive.isWritable && flow.receive.buffer.GetDrainedOffset() < flow.receive.buffer.GetContiguousEnd():
			flow.requestProcessing()
		case !flow.checkDelivery(now):
			flow.schedulePoll(now, flow.receive.getNextPollDelay())
		}
	}
}

func (f *Flow) releaseReceiveSide() {
	f.receive.buffer.Clear(f.table.memory.pool)
	f.updateHeldBytes()
	f.table.extraWindowBytes -= f.receive.window - InitialWindow
}
