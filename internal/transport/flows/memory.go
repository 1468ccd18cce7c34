package flows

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
	// Up to retentionShare, a sender keeps confirmed bytes for a resumption.
	retentionShare memoryShare = 12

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

// Memory holds the flow buffers of all sessions of one event loop.
type Memory struct {
	pool       *stream.Pool
	limitBytes int64
}

// NewMemory returns memory that is limited to limitBytes, plus stream.SmallBufferSize per flow.
func NewMemory(limitBytes int64) Memory {
	return Memory{pool: stream.NewPool(), limitBytes: limitBytes}
}

// GetBufferedBytes returns the memory that flow buffers occupy.
func (m *Memory) GetBufferedBytes() int64 {
	return m.pool.GetUsedBytes() + m.pool.GetSmallBufferBytes()
}

func (m *Memory) getFreeBytes() int64 { return m.limitBytes - m.pool.GetUsedBytes() }

// IsMemoryLow reports whether over half of the memory is in use.
func (m *Memory) IsMemoryLow() bool { return m.pool.GetUsedBytes() > m.limitBytes/2 }

// GetMemoryUsage returns the used fraction of the memory outside the reserve, at most 1.
func (m *Memory) GetMemoryUsage() float64 {
	return min(float64(m.pool.GetUsedBytes())/float64(m.limitBytes-m.limitBytes/reserveDivisor), 1)
}

// Trim releases the free buffers that have not been used since the last call.
func (m *Memory) Trim() { m.pool.Trim() }

// MemoryAccount counts the flow buffers of one user's sessions. It is safe for concurrent use.
type MemoryAccount struct {
	sendBytes, receiveBytes atomic.Int64
	// unadmittedFlowCount is the sum of Table.unadmittedCount over the sessions.
	unadmittedFlowCount atomic.Int32
}

// GetUserBufferedBytes returns the memory that the flow buffers of all the user's sessions occupy.
func (t *Table) GetUserBufferedBytes() int64 {
	return t.account.sendBytes.Load() + t.account.receiveBytes.Load()
}

// SetMemoryAccount replaces the session's own account. It must precede the first flow.
func (t *Table) SetMemoryAccount(account *MemoryAccount) { t.account = account }

func (t *Table) getShareBytes(share memoryShare) int64 {
	freeBytes := t.memory.getFreeBytes()
	unreservedBytes := freeBytes - t.memory.limitBytes/reserveDivisor
	if share == pauseShare || share == suspendShare || share == blockedShare {
		return t.computeShareBytes(unreservedBytes, share)
	}
	return t.computeShareBytes(max(unreservedBytes, freeBytes/reserveShareDivisor), share)
}

func (t *Table) computeShareBytes(freeBytes int64, share memoryShare) int64 {
	// A read or a segment may straddle a chunk boundary.
	return min(freeBytes, t.traits.maxUserBytes)*int64(share)/int64(fullShare) - 2*stream.ChunkSize
}

// hasDatagramSendRoom uses the full share and counts the whole reserve as free, because datagrams expire.
func (t *Table) hasDatagramSendRoom() bool {
	return t.account.sendBytes.Load()+firstReadSize < t.computeShareBytes(t.memory.getFreeBytes(), fullShare)
}

// hasDatagramReceiveRoom is hasDatagramSendRoom for the other direction.
func (t *Table) hasDatagramReceiveRoom(share memoryShare) bool {
	return t.account.receiveBytes.Load() < t.computeShareBytes(t.memory.getFreeBytes(), share)
}

// getSendRoom returns how many further bytes the send buffers may take under share.
func (t *Table) getSendRoom(share memoryShare) int {
	return int(t.getShareBytes(share) - t.account.sendBytes.Load())
}

func (t *Table) hasReceiveRoom(share memoryShare) bool {
	return t.account.receiveBytes.Load() < t.getShareBytes(share)
}

// hasChunkForTurn ignores the share while the loop has memory to spare, because suspended flows may hold all of it.
func (t *Table) hasChunkForTurn() bool {
	return t.getSendRoom(readTurnShare) > 0 || !t.memory.IsMemoryLow()
}

// HasMemoryForFlow is false for a user who has used up a share while the loop's memory is low.
func (t *Table) HasMemoryForFlow() bool {
	return !t.memory.IsMemoryLow() || t.getSendRoom(readTurnShare) > 0 && t.hasReceiveRoom(blockedShare+reorderingShare)
}

// updateHeldBytes follows every change of the flow's buffers.
func (f *Flow) updateHeldBytes() {
	chargeDifference(&f.table.account.sendBytes, &f.send.heldBytes, f.send.buffer.GetHeldBytes())
	chargeDifference(&f.table.account.receiveBytes, &f.receive.heldBytes, f.receive.buffer.GetHeldBytes())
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
	demand, table := f.getReadDemand(), f.table
	if demand == 0 {
		return 0
	}
	if room := table.getSendRoom(readAheadShare); room >= stream.ChunkSize && table.memoryQueue.IsEmpty() {
		return min(demand, room)
	}
	f.send.buffer.Discard(table.memory.pool, f.send.buffer.GetStart())
	if f.updateHeldBytes(); f.send.heldBytes == 0 {
		table.memoryQueue.Push(f)
	}
	return 0
}

// serveMemoryQueue gives the waiting flows turns, which are so short that each flow progresses often.
func (t *Table) serveMemoryQueue(now machine.Time) {
	for !t.memoryQueue.IsEmpty() {
		turnSize := max(t.session.GetDeliveryRate().GetByteCount(readRoundDuration)/t.CountWaiting(), minReadSize)
		if flow := t.memoryQueue.Pop(); flow.isLive() && flow.getReadDemand() > 0 {
			room := int(stream.ChunkSize - flow.send.buffer.GetEnd()%stream.ChunkSize)
			if !t.hasChunkForTurn() {
				room = flow.send.buffer.AcquireSmallBuffer(t.memory.pool)
			}
			flow.fillSendBuffer(now, min(flow.getReadDemand(), turnSize, room))
			flow.requestProcessing()
		}
	}
}

// pauseIfBlocked withdraws the unused credit of a flow whose reader is blocked, because all
// credits together exceed the memory. A paused peer still sends what it has read, and so holds no memory.
func (f *Flow) pauseIfBlocked(now machine.Time) {
	receive, table := &f.receive, f.table
	if receive.isWritable || table.hasReceiveRoom(pauseShare) {
		return
	}
	flags := receive.pauseFlags | wire.FlowPaused
	if !table.hasReceiveRoom(suspendShare) {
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
	if receive.isWritable && receive.buffer.GetDrainedOffset() >= InitialWindow {
		share += establishedShare
	}
	if receive.isWritable && offset < receive.buffer.GetDrainedOffset()+minReorderingWindow {
		share += reorderingShare
	}
	return share
}

// storeSegment reports whether the flow has taken all of segment. Without memory, it takes only what its socket does.
func (f *Flow) storeSegment(now machine.Time, segment wire.Segment) bool {
	receive, pool := &f.receive, f.table.memory.pool
	data := stream.Range{Start: segment.Offset, End: segment.Offset + wire.Offset(len(segment.Data))}
	if f.table.hasReceiveRoom(f.getReceiveShare(data.Start)) {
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
