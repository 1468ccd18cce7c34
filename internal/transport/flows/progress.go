package flows

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// A flow without recent progress sends a few of its first unconfirmed bytes in each of the session's rounds.
// The peer reports what has arrived and when, which restarts the flow's stall timer.
const (
	// MinProgressAge is the time without progress from which a flow takes part in the rounds.
	MinProgressAge = 1500 * time.Millisecond
	// ProgressInterval is the usual time between the starts of two rounds.
	ProgressInterval = 700 * time.Millisecond
	// MaxProgressBytes is the longest segment, because each round of a stall adds one byte.
	MaxProgressBytes = int(StallTimeout / ProgressInterval)
)

// GetProgressDueTime returns from when any flow takes part in the rounds.
func (t *Table) GetProgressDueTime() machine.Time {
	dueAt := machine.Never
	for _, flow := range t.flows {
		dueAt = min(dueAt, flow.getProgressDueTime())
	}
	return dueAt
}

// AppendProgressRequests appends the requests of the due flows from the ID first on, until frame has sizeLimit bytes. It repeats
// an open that is older than rtt instead. next is zero after the last flow, and maxAge the longest time without progress.
func (t *Table) AppendProgressRequests(now machine.Time, frame []byte, first wire.FlowID, sizeLimit int, rtt time.Duration) (_ []byte, next wire.FlowID, maxAge time.Duration) {
	index, _ := t.searchFlow(first)
	for _, flow := range t.flows[index:] {
		if len(frame) >= sizeLimit {
			return frame, flow.id, maxAge
		}
		if now < flow.getProgressDueTime() {
			continue
		}
		age := now.Sub(flow.progressAt)
		if maxAge = max(maxAge, age); flow.target == nil {
			frame = flow.appendProgressRequest(now, frame)
		} else if age > rtt {
			// An unconfirmed open has the same deadline as data.
			flow.repeatState(now)
		}
	}
	return frame, 0, maxAge
}

// HandleProgressRequest stores the segment of request and appends its report to frame, unless that is full.
func (t *Table) HandleProgressRequest(now machine.Time, request wire.ProgressRequest, frame []byte) []byte {
	flow := t.findReceivingFlow(now, request.Flow, request.Offset+wire.Offset(len(request.Data)))
	if flow == nil || flow.datagrams != nil || len(frame)+wire.MaxProgressEntrySize > wire.MaxPayloadSize {
		return frame
	}
	return flow.handleProgressRequest(now, request).Append(frame)
}

// HandleProgressReport applies report, whose time is progressAt on the local clock. It returns false if the report covers unsent bytes.
func (t *Table) HandleProgressReport(now machine.Time, report wire.ProgressReport, progressAt machine.Time) bool {
	switch flow := t.findLiveFlow(report.Flow); {
	case flow == nil || flow.datagrams != nil:
	case report.ReceivedOffset > flow.send.getMaxSentEnd():
		return false
	default:
		flow.Confirm(now, 0, stream.Range{End: report.ReceivedOffset})
		flow.recordProgress(now, progressAt)
	}
	return true
}

// getProgressDueTime returns from when the flow takes part in the rounds.
func (f *Flow) getProgressDueTime() machine.Time {
	if !f.isLive() || f.target == nil && (f.datagrams != nil || !f.send.hasPendingBytes()) {
		return machine.Never
	}
	return f.progressAt.Add(MinProgressAge)
}

// getMaxSentEnd returns an upper bound of the bytes that have been in a packet, progress requests included.
func (s *sendSide) getMaxSentEnd() wire.Offset {
	return max(s.nextOffset, min(s.buffer.GetStart()+wire.Offset(MaxProgressBytes), s.buffer.GetEnd()))
}

// appendProgressRequest includes one more byte in each round, so that every round brings progress however long the round trip is.
func (f *Flow) appendProgressRequest(now machine.Time, frame []byte) []byte {
	var storage [MaxProgressBytes]byte
	send, start := &f.send, f.send.buffer.GetStart()
	end := min(start+wire.Offset(min(int(now.Sub(f.progressAt)/ProgressInterval), MaxProgressBytes)), send.getSendableEnd())
	data := storage[:end-start]
	send.buffer.CopyTo(data, start)
	return wire.ProgressRequest{Segment: wire.Segment{Flow: f.id, Offset: start, Data: data}, IsTail: send.isTail(end)}.Append(frame)
}

func (f *Flow) handleProgressRequest(now machine.Time, request wire.ProgressRequest) wire.ProgressReport {
	receive := &f.receive
	if f.storeSegment(now, request.Segment) {
		if request.IsTail {
			receive.tailOffset = max(receive.tailOffset, request.Offset+wire.Offset(len(request.Data)))
		}
		f.handleInsertion(now)
	}
	report := wire.ProgressReport{Flow: f.id, ReceivedOffset: receive.buffer.GetContiguousEnd(), Time: wire.ConvertToTicks(receive.progressAt)}
	if report.ReceivedOffset > receive.buffer.GetDrainedOffset() {
		report.Time = wire.ConvertToTicks(now)
	}
	return report
}
