package flows

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// This file is what the session's scheduler sees of a flow.

// HasPacketToSend reports whether new bytes, a resend or a repair symbol wait for a path.
func (f *Flow) HasPacketToSend() bool {
	send := &f.send
	return !send.isSuspended() && !send.isResuming && (send.nextOffset < send.getSendableEnd() || !send.resend.IsEmpty() || send.repair.symbols != nil)
}

// IsQueued reports whether the flow is in a Queue of the scheduler.
func (f *Flow) IsQueued() bool { return f.isQueued[dataQueueKind] }

// Enqueue appends the flow to a Queue of the scheduler.
func (f *Flow) Enqueue(now machine.Time, queue *Queue) {
	f.send.queuedAt = now
	queue.Push(f)
}

// GetEnqueueTime returns the time of the last Enqueue.
func (f *Flow) GetEnqueueTime() machine.Time { return f.send.queuedAt }

// CarriesDatagrams reports whether the flow's network is wire.NetworkUDP.
func (f *Flow) CarriesDatagrams() bool { return f.datagrams != nil }

// IsOpenEnded reports whether the socket may have bytes that the flow has not read.
func (f *Flow) IsOpenEnded() bool { return f.send.isReadable }

// CountUnsentBytes returns the bytes that the flow has read and never sent.
func (f *Flow) CountUnsentBytes() int { return int(f.send.buffer.GetEnd() - f.send.nextOffset) }

// CountSendableBytes returns the part of CountUnsentBytes that is within the peer's credit.
func (f *Flow) CountSendableBytes() int {
	return int(max(f.send.getSendableEnd(), f.send.nextOffset) - f.send.nextOffset)
}

// GetConfirmedOffset returns the first byte that the peer has not confirmed.
func (f *Flow) GetConfirmedOffset() wire.Offset { return f.send.buffer.GetStart() }

// HasResend reports whether lost bytes wait for a path.
func (f *Flow) HasResend() bool { return !f.send.resend.IsEmpty() }

// GetResends returns the first range of lost bytes, and the number of ranges.
func (f *Flow) GetResends() (first stream.Range, rangeCount int) {
	return f.send.resend.First(), f.send.resend.Len()
}

// IsWaitingForTail reports whether only unconfirmed packets keep the flow's data from being complete.
func (f *Flow) IsWaitingForTail() bool {
	return f.isLive() && f.send.nextOffset >= f.send.getSendableEnd()
}

// TakeSegment removes and returns the next bytes to send, up to maxSize. Resends come first.
func (f *Flow) TakeSegment(maxSize int) (data stream.Range, isResend bool) {
	send := &f.send
	if !send.resend.IsEmpty() {
		data = send.resend.First()
		data.End = min(data.End, data.Start+wire.Offset(maxSize))
		send.resend.Remove(data)
		return data, true
	}
	data = stream.Range{Start: send.nextOffset, End: min(send.getSendableEnd(), send.nextOffset+wire.Offset(maxSize))}
	send.nextOffset = data.End
	return data, false
}

// AppendSegment appends the frame of data to packet, which must have the capacity for it.
func (f *Flow) AppendSegment(packet []byte, data stream.Range) []byte {
	frameType := wire.FrameStream
	if f.send.isTail(data.End) {
		frameType = wire.FrameStreamTail
	}
	packet = wire.AppendSegmentHeader(packet, frameType, f.id, data.Start)
	size := len(packet) + data.Len()
	f.send.buffer.CopyTo(packet[len(packet):size], data.Start)
	return packet[:size]
}
