package transport

import (
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// Each direction of a user's buffers may grow while it is below a share of the memory that is still free. The
// total thus stays below the limit, and some remains for every further user (journal/flow-buffers.md).
const (
	// The free memory counts as at most these sizes.
	maxGatewayUserBytes = 64 << 20
	maxSenderUserBytes  = 192 << 20

	// The flows that wait for memory together read the session's bytes of readRoundDuration in one round.
	readRoundDuration = 500 * time.Millisecond
	minReadSize       = 256
	// memoryRetryInterval is the wait for memory that other sessions free, which causes no event.
	memoryRetryInterval = 50 * time.Millisecond
)

// memoryShare is a fraction of the free memory, in units of 1/reorderingShare.
type memoryShare int64

const (
	// Above readAheadShare of send buffers, flows take turns with small reads, up to readTurnShare.
	readAheadShare memoryShare = 16
	readTurnShare  memoryShare = 32

	// Above these shares of receive buffers, a flow whose reader is blocked pauses its peer,
	// then suspends it, then discards data. Above reorderingShare, every flow does.
	pauseShare      memoryShare = 1
	suspendShare    memoryShare = 12
	blockedShare    memoryShare = 24
	reorderingShare memoryShare = 32
)

// MemoryAccount counts the flow buffers of one user's sessions. It is safe for concurrent use.
type MemoryAccount struct{ sendBytes, receiveBytes atomic.Int64 }

// SetMemoryAccount replaces the session's own account. It must precede the first flow.
func (s *Session) SetMemoryAccount(account *MemoryAccount) { s.memory = account }

func (s *Session) getShareBytes(share memoryShare) int64 {
	limit := s.traits.maxUserBytes
	// A read or a segment may straddle a chunk boundary.
	return min(s.Resources.getFreeBytes(), limit)*int64(share)/int64(reorderingShare) - 2*stream.ChunkSize
}

// getSendRoom returns how many further bytes the send buffers may take under share.
func (s *Session) getSendRoom(share memoryShare) int {
	return int(s.getShareBytes(share) - s.memory.sendBytes.Load())
}

func (s *Session) hasReceiveRoom(share memoryShare) bool {
	return s.memory.receiveBytes.Load() < s.getShareBytes(share)
}

// hasMemoryForFlow reports whether a new flow would get its first turn without a long wait.
func (s *Session) hasMemoryForFlow() bool {
	return s.memoryQueue.IsEmpty() && s.hasReceiveRoom(blockedShare)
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
	// Suspended flows may hold the whole share, which must not stop the others while the loop has memory to spare.
	for !s.memoryQueue.IsEmpty() && (s.getSendRoom(readTurnShare) > 0 || !s.Resources.IsMemoryLow()) {
		turnSize := max(s.GetDeliveryRate().GetByteCount(readRoundDuration)/s.GetWaitingFlowCount(), minReadSize)
		if flow := s.memoryQueue.pop(); flow.isLive() && flow.getReadDemand() > 0 {
			chunkRoom := stream.ChunkSize - flow.send.buffer.GetEnd()%stream.ChunkSize
			flow.fillSendBuffer(now, min(flow.getReadDemand(), turnSize, int(chunkRoom)))
			flow.requestProcessing()
		}
	}
	if !s.memoryQueue.IsEmpty() {
		s.pollAt = min(s.pollAt, now.Add(memoryRetryInterval))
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

// storeSegment reports whether the flow has taken all of segment. Without memory, it takes only what its socket does.
func (f *Flow) storeSegment(now machine.Time, segment wire.Segment) bool {
	receive, pool, share := &f.receive, f.session.Resources.pool, reorderingShare
	if !receive.isWritable {
		share = blockedShare
	}
	if f.session.hasReceiveRoom(share) {
		return receive.buffer.Insert(pool, segment.Offset, segment.Data)
	}
	data := stream.Range{Start: segment.Offset, End: segment.Offset + wire.Offset(len(segment.Data))}
	f.drainReceiveBuffer(now)
	if end := receive.buffer.GetContiguousEnd(); receive.isWritable && data.Start <= end && end < data.End {
		err := receive.buffer.WriteThrough(pool, segment.Data[end-data.Start:], f.socket)
		f.recordWrite(now, receive.buffer.Contains(data), err)
	}
	receive.lastDataAt = now
	f.requestProcessing()
	return receive.buffer.Contains(data)
}
