package flows

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// A flow without recent progress adds a few of its first unconfirmed bytes to the session's polls.
// The peer reports what has arrived and when, which restarts the flow's stall timer.
const (
	// MinProgressAge is the time without progress from which a flow sends requests.
	MinProgressAge = 1500 * time.Millisecond
	// ProgressInterval is the usual time between two requests of a flow, and the age from which a wait is announced.
	ProgressInterval = 700 * time.Millisecond
	// MaxProgressBytes is the longest segment, because each round of a stall adds one byte.
	MaxProgressBytes = int(StallTimeout / ProgressInterval)
)

// GetProgressDueTime returns from when any flow has a request or an announcement. If that has passed, it may return now.
func (t *Table) GetProgressDueTime(now machine.Time) machine.Time {
	dueAt := machine.Never
	for _, flow := range t.flows {
		if dueAt = min(dueAt, flow.getProgressDueTime(), flow.getAnnouncementTime()); dueAt <= now {
			return now
		}
	}
	return dueAt
}

// Round describes one call of AppendProgressRequests.
type Round struct {
	VisitedCount, RequestCount int
	// Next is the ID at which the next call continues.
	Next wire.FlowID
	// MaxAge is the longest time without progress.
	MaxAge time.Duration
}

// AppendProgressRequests visits the flows in a circle from the ID first on, and appends their due requests while frames
// stays within sizeLimit. It queues the states of flows with an overdue announcement, or with an open that is older than rtt.
// If sizeLimit is zero, it queues only those.
func (t *Table) AppendProgressRequests(now machine.Time, frames []byte, first wire.FlowID, sizeLimit int, rtt time.Duration) (_ []byte, round Round) {
	start, _ := t.searchFlow(first)
	for ; round.VisitedCount < len(t.flows); round.VisitedCount++ {
		flow := t.flows[(start+round.VisitedCount)%len(t.flows)]
		flow.announceWait(now, rtt)
		if now < flow.getProgressDueTime() {
			continue
		}
		age := now.Sub(flow.progressAt)
		if round.MaxAge = max(round.MaxAge, age); flow.target != nil || flow.send.isResuming {
			if age > rtt {
				flow.repeatState(now) // An unconfirmed open has the same deadline as data.
			}
		} else if extended := flow.appendProgressRequest(now, frames); len(extended) <= sizeLimit {
			frames = extended
			round.RequestCount++
		} else if round.RequestCount > 0 {
			round.Next = flow.id
			break
		}
	}
	return frames, round
}

// HandleProgressRequest stores the segment of request, and returns its report if the flow exists.
func (t *Table) HandleProgressRequest(now machine.Time, request wire.ProgressRequest) (_ wire.ProgressReport, found bool) {
	flow := t.findReceivingFlow(now, request.Flow, request.Offset+wire.Offset(len(request.Data)))
	if flow == nil || flow.datagrams != nil {
		return wire.ProgressReport{}, false
	}
	return flow.handleProgressRequest(now, request), true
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

// getProgressDueTime returns from when the flow sends requests.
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
