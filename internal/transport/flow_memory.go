package transport

import (
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// Each direction of a user's buffers may grow while it is below a share of the memory that is still free, so the total stays
// below the limit (journal/flow-buffers.md). Buffers behind blocked readers may never drain, so no accepted flow depends on
// that memory: it can always send from a small buffer, and write arriving bytes directly to its socket.
const (
	// The free memory counts as at most these sizes.
	maxGatewayUserBytes = 64 << 20
	maxSenderUserBytes  = 192 << 20

	// The flows that wait for memory together read the session's bytes of readRoundDuration in one round.
	readRoundDuration = 500 * time.Millisecond
	minReadSize       = 256

	// The last 1/reserveDivisor of the memory stores nothing for a blocked reader, and other streams count only 1/reserveShareDivisor of it as free.
	reserveDivisor      = 4
	reserveShareDivisor = 8
)

// memoryShare is a fraction of the free memory, in units of 1/fullShare.
type memoryShare int64

const (
	fullShare memoryShare = 32

	// Above readAheadShare of send buffers, flows take turns with small reads, up to readTurnShare.
	readAheadShare memoryShare = 16
	readTurnShare              = fullShare

	// Above these shares of receive buffers, a flow whose reader is blocked pauses its peer,
	// then suspends it, then discards data.
	pauseShare   memoryShare = 1
	suspendShare memoryShare = 12
	blockedShare memoryShare = 24
	// A flow with a ready reader may add the following. What it stores remains if the reader blocks, so a flow in its initial
	// window, which the kernels alone may have taken, leaves room for the established ones, and all leave some for datagrams.
	establishedShare memoryShare = 4
	// reorderingShare is for the bytes within minReorderingWindow of the next one to write.
	reorderingShare     memoryShare = 3
	minReorderingWindow             = 2 * stream.ChunkSize
)

// MemoryAccount counts the flow buffers of one user's sessions. It is safe for concurrent use.
type MemoryAccount struct {
	sendBytes, receiveBytes atomic.Int64
	// unadmittedFlowCount is the sum of flowTable.unadmittedCount over the sessions.
	unadmittedFlowCount atomic.Int32
}

// SetMemoryAccount replaces the session's own account. It must precede the first flow.
func (s *Session) SetMemoryAccount(account *MemoryAccount) { s.memory = account }

func (s *Session) getShareBytes(share memoryShare) int64 {
	freeBytes := s.Resources.getFreeBytes()
	unreservedBytes := freeBytes - s.Resources.memoryLimit/reserveDivisor
	if share == pauseShare || share == suspendShare || share == blockedShare {
		return s.computeShareBytes(unreservedBytes, share)
	}
	return s.computeShareBytes(max(unreservedBytes, freeBytes/reserveShareDivisor), share)
}

func (s *Session) computeShareBytes(freeBytes int64, share memoryShare) int64 {
	// A read or a segment may straddle a chunk boundary.
	return min(freeBytes, s.traits.maxUserBytes)*int64(share)/int64(fullShare) - 2*stream.ChunkSize
}

// hasDatagramSendRoom uses the full share and counts the whole reserve as free, because datagrams expire.
func (s *Session) hasDatagramSendRoom() bool {
	return s.memory.sendBytes.Load()+firstReadSize < s.computeShareBytes(s.Resources.getFreeBytes(), fullShare)
}

// hasDatagramReceiveRoom is hasDatagramSendRoom for the other direction.
func (s *Session) hasDatagramReceiveRoom(share memoryShare) bool {
	return s.memory.receiveBytes.Load() < s.computeShareBytes(s.Resources.getFreeBytes(), share)
}

// getSendRoom returns how many further bytes the send buffers may take under share.
func (s *Session) getSendRoom(share memoryShare) int {
	return int(s.getShareBytes(share) - s.memory.sendBytes.Load())
}

func (s *Session) hasReceiveRoom(share memoryShare) bool {
	return s.memory.receiveBytes.Load() < s.getShareBytes(share)
}

// hasChunkForTurn ignores the share while the loop has memory to spare, because suspended flows may hold all of it.
func (s *Session) hasChunkForTurn() bool {
	return s.getSendRoom(readTurnShare) > 0 || !s.Resources.IsMemoryLow()
}

// hasMemoryForFlow is false for a user who has used up a share while the loop's memory is low.
func (s *Session) hasMemoryForFlow() bool {
	return !s.Resources.IsMemoryLow() || s.getSendRoom(readTurnShare) > 0 && s.hasReceiveRoom(blockedShare+reorderingShare)
}

// updateHeldBytes follows every change of the flow's buffers.
func (f *Flow) updateHeldBytes() {
	chargeDifference(&f.session.memory.sendBytes, &f.send.heldBytes, f.send.buffer.GetHeldBytes())
	chargeDifference(&f.session.memory.receiveBytes, &f.receive.heldBytes, f.receive.buffer.GetHeldBytes())
}

func chargeDifference(total *atomic.Int64, chargedBytes *int32, heldBytes int) {
	if difference := int32(heldBytes) - *chargedBytes; difference != 0 {
		total.Add(int64(difference))
		*chargedBytes += difference
	}
}

// acquireReadLimit returns how much the flow may read now. A flow that lacks memory waits
// for the confirmation of its own bytes, or if it has none, for a turn in memoryQueue.
func (f *Flow) acquireReadLimit() int {
	demand, session := f.getReadDemand(), f.session
	if demand == 0 {
		return 0
	}
	if room := session.getSendRoom(readAheadShare); room >= stream.ChunkSize && session.memoryQueue.IsEmpty() {
		return min(demand, room)
	}
	if f.send.heldBytes == 0 {
		session.memoryQueue.push(f)
	}
	return 0
}

// serveMemoryQueue gives the waiting flows turns, which are so short that each flow progresses often.
func (s *Session) serveMemoryQueue(now machine.Time) {
	for !s.memoryQueue.IsEmpty() {
		turnSize := max(s.GetDeliveryRate().GetByteCount(readRoundDuration)/s.GetWaitingFlowCount(), minReadSize)
		if flow := s.memoryQueue.pop(); flow.isLive() && flow.getReadDemand() > 0 {
			room := int(stream.ChunkSize - flow.send.buffer.GetEnd()%stream.ChunkSize)
			if !s.hasChunkForTurn() {
				room = flow.send.buffer.AcquireSmallBuffer(s.Resources.pool)
			}
			flow.fillSendBuffer(now, min(flow.getReadDemand(), turnSize, room))
			flow.requestProcessing()
		}
	}
}

// pauseIfBlocked withdraws the unused credit of a flow whose reader is blocked, because all
// credits together exceed the memory. A paused peer still sends what it has read, and so holds no memory.
func (f *Flow) pauseIfBlocked(now machine.Time) {
	receive, session := &f.receive, f.session
	if receive.isWritable || session.hasReceiveRoom(pauseShare) {
		return
	}
	flags := receive.pauseFlags | wire.FlowPaused
	if !session.hasReceiveRoom(suspendShare) {
		flags |= wire.FlowSuspended
	}
	if flags != receive.pauseFlags {
		receive.pauseFlags = flags
		f.queueState(now)
	}
}

// getReceiveShare returns the share up to which the flow stores bytes at offset.
func (f *Flow) getReceiveShare(offset wire.Offset) memoryShare {
	receive, share := &f.receive, blockedShare
	if receive.isWritable && receive.buffer.GetDrainedOffset() >= initialWindow {
		share += establishedShare
	}
	if receive.isWritable && offset < receive.buffer.GetDrainedOffset()+minReorderingWindow {
		share += reorderingShare
	}
	return share
}

// storeSegment reports whether the flow has taken all of segment. Without memory, it takes only what its socket does.
func (f *Flow) storeSegment(now machine.Time, segment wire.Segment) bool {
	receive, pool := &f.receive, f.session.Resources.pool
	data := stream.Range{Start: segment.Offset, End: segment.Offset + wire.Offset(len(segment.Data))}
	if f.session.hasReceiveRoom(f.getReceiveShare(data.Start)) {
		return !receive.buffer.IsTooFragmented(data) && receive.buffer.Insert(pool, segment.Offset, segment.Data)
	}
	f.drainReceiveBuffer(now)
	if end := receive.buffer.GetContiguousEnd(); receive.isWritable && data.Start <= end && end < data.End {
		err := receive.buffer.WriteThrough(pool, segment.Data[end-data.Start:], f.socket)
		f.recordWrite(now, receive.buffer.Contains(data), err)
	}
	receive.lastDataAt = now
	f.requestProcessing()
	return receive.buffer.Contains(data)
}
