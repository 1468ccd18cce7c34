package flows

import (
	"errors"
	"io"
	"slices"
	"sort"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

// A wire.NetworkUDP flow uses the offsets, scheduling and resends of a stream. It has no credit, no order and no
// stall: its sending side drops old datagrams, and its receiving side delivers each complete one (journal/datagrams.md).
const (
	// DatagramLifetime ends the resends.
	DatagramLifetime = 750 * time.Millisecond
	// A datagram waits maxBurstDelay for a path, but only maxOverloadDelay within overloadDuration of a drop.
	maxBurstDelay    = 400 * time.Millisecond
	maxOverloadDelay = 60 * time.Millisecond
	overloadDuration = time.Second
	// reassemblyTimeout is the least time for which missing bytes are awaited.
	reassemblyTimeout    = 2 * time.Second
	datagramPollInterval = 125 * time.Millisecond
	// minReleaseSize lets small datagrams share packets.
	minReleaseSize = 2 * wire.MaxSegmentSize
)

// datagramBatch is the frames of one read. Only whole batches are dropped, because a part of a frame is useless.
type datagramBatch struct {
	end    wire.Offset
	readAt machine.Time
}

// datagramState is the additional state of a wire.NetworkUDP flow, whose
// sendSide.creditOffset is the end of the batches released to the scheduler.
type datagramState struct {
	// target is set at a sender.
	target *wire.Target
	// batches covers the send buffer.
	batches   []datagramBatch
	droppedAt machine.Time
	// The receive buffer skips to skipOffset at skipAt.
	skipOffset wire.Offset
	skipAt     machine.Time
}

func (f *Flow) setNetwork(network wire.Network) {
	f.isInternal = network == wire.NetworkDirectory
	if network == wire.NetworkUDP {
		f.datagrams, f.send.creditOffset, f.receive.creditOffset = &datagramState{}, 0, 0
	}
}

// reopenDatagrams drops the datagrams of a sender's flow, and opens it again from offset zero. The application keeps its socket.
func (f *Flow) reopenDatagrams(now machine.Time) {
	target := f.datagrams.target
	f.releaseSendSide()
	f.releaseReceiveSide()
	f.send = sendSide{pauseFlags: wire.FlowPaused, isReadable: f.socket != nil, isPeerClosed: f.send.isPeerClosed}
	f.receive = receiveSide{window: InitialWindow, isWritable: f.receive.isWritable, progressAt: now}
	f.datagrams, f.target, f.deadline = &datagramState{target: target}, &openRequest{Target: *target}, now.Add(OpenTimeout)
	f.isAccepted, f.stateVersion, f.confirmedVersion = false, 0, 0
	f.startStallTimer(now)
	f.queueState(now)
}

func (d *datagramState) findBatchAfter(offset wire.Offset) int {
	return sort.Search(len(d.batches), func(index int) bool { return d.batches[index].end > offset })
}

// readDatagrams empties the socket, so that every datagram's age is known.
func (f *Flow) readDatagrams(now machine.Time) {
	send, state := &f.send, f.datagrams
	f.expireDatagrams(now)
	for end := send.buffer.GetEnd(); send.isReadable && f.isAccepted && f.table.hasDatagramSendRoom() && send.buffer.GetEnd()-end < stream.DatagramWindow; {
		_, err := send.buffer.Fill(f.table.memory.pool, firstReadSize, f.socket)
		send.isReadable = err == nil && (send.buffer.HasMore() || send.isPeerClosed)
		send.isExhausted = err != nil && !errors.Is(err, machine.ErrWouldBlock)
		if send.isExhausted && !errors.Is(err, io.EOF) {
			f.Fail(now, wire.ReasonConnectionReset)
		}
		f.updateHeldBytes()
	}
	if end := send.buffer.GetEnd(); end > send.buffer.GetStart() && state.findBatchAfter(end-1) == len(state.batches) {
		state.batches = append(state.batches, datagramBatch{end, now})
	}
	if send.nextOffset == send.creditOffset {
		f.releaseDatagrams(now)
	}
	if !send.isFinished {
		// Datagrams expire instead of stalling, but an unconfirmed end does stall.
		f.progressAt = now
	}
}

func (f *Flow) expireDatagrams(now machine.Time) {
	state := f.datagrams
	for _, batch := range state.batches {
		if now.Sub(batch.readAt) < DatagramLifetime {
			break
		}
		f.dropBytes(now, stream.Range{End: batch.end})
	}
	state.batches = slices.Delete(state.batches, 0, state.findBatchAfter(f.send.buffer.GetStart()))
}

func (f *Flow) dropBytes(now machine.Time, data stream.Range) {
	f.send.nextOffset, f.send.creditOffset = max(f.send.nextOffset, data.End), max(f.send.creditOffset, data.End)
	f.Confirm(now, 0, data)
}

// releaseDatagrams passes the oldest batches that have not waited too long to the scheduler.
func (f *Flow) releaseDatagrams(now machine.Time) {
	send, state, maxDelay := &f.send, f.datagrams, maxBurstDelay
	if now.Sub(state.droppedAt) < overloadDuration {
		maxDelay = maxOverloadDelay
	}
	for _, batch := range state.batches[state.findBatchAfter(send.nextOffset):] {
		if now.Sub(batch.readAt) > maxDelay {
			state.droppedAt = now
			f.dropBytes(now, stream.Range{Start: send.nextOffset, End: batch.end})
			continue
		}
		if batch.readAt == now {
			// A flow without a backlog keeps the priority of a short message. Offset 0 would get repair symbols.
			send.messageStart = max(send.nextOffset, 1)
		}
		if send.creditOffset = batch.end; batch.end-send.nextOffset >= minReleaseSize {
			break
		}
	}
	f.table.session.QueueData(now, f)
}

func (f *Flow) handleDatagramSegment(now machine.Time, segment wire.Segment) {
	buffer, pool := &f.receive.buffer, f.table.memory.pool
	if !f.table.hasDatagramReceiveRoom(blockedShare) {
		buffer.SkipTo(pool, segment.Offset-min(segment.Offset, udpframe.MaxEncodedSize))
	}
	if f.socket != nil && !f.receive.isFinWritten && f.table.hasDatagramReceiveRoom(fullShare) {
		if err := buffer.InsertDatagrams(pool, segment.Offset, segment.Data, f.socket); err != nil && !errors.Is(err, machine.ErrWouldBlock) {
			f.Fail(now, wire.ReasonConnectionReset)
		}
	}
	f.receive.progressAt = now
	f.updateHeldBytes()
	f.schedulePoll(now, datagramPollInterval)
}

func (f *Flow) advanceDatagrams(now machine.Time) {
	send, receive, state := &f.send, &f.receive, f.datagrams
	f.readDatagrams(now)
	if send.isExhausted && !send.isFinished && len(state.batches) == 0 && f.isLive() {
		send.isFinished = true
		f.queueEnd(now, now)
	}
	if now >= state.skipAt {
		receive.buffer.SkipTo(f.table.memory.pool, state.skipOffset)
		state.skipOffset, state.skipAt = receive.buffer.GetHighestEnd(), now.Add(reassemblyTimeout)
		f.updateHeldBytes()
	}
	if receive.hasFinalOffset && !receive.isFinWritten {
		_ = f.socket.CloseWrite() // A Failed event follows any error.
		receive.isFinWritten, receive.isFinishDelivered = true, true
		f.queueState(now)
	}
	if send.heldBytes > 0 || receive.heldBytes > 0 || send.isReadable {
		f.schedulePoll(now, datagramPollInterval)
	}
}
