package flows

import (
	"cmp"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// This file times each flow's stalls at the end that knows of them. announcement.go covers the others.
const (
	// StallTimeout leaves time for the reset to reach the other end within the promised 10 s.
	StallTimeout = 8500 * time.Millisecond
	// ReceiveStallTimeout keeps that promise even if the reset never arrives.
	ReceiveStallTimeout = 9200 * time.Millisecond
	// WatermarkTimeout is the age of the watermark at which any flow may have stalled without the sender's knowledge.
	WatermarkTimeout = 9400 * time.Millisecond
	// MaxUnwrittenAge is the time after a reader's last progress in which bytes may be confirmed before their write.
	// The confirmation restarts the peer's timer, and a pause may then delay the write without limit.
	MaxUnwrittenAge = WatermarkTimeout - ReceiveStallTimeout
	// OpenTimeout includes the wait for a session. It exceeds StallTimeout plus the gateway's connect timeout of 8 s.
	OpenTimeout        = 19*time.Second - StallCheckInterval
	StallCheckInterval = 100 * time.Millisecond
)

// startWaiting times a ready reader's wait for bytes that have been pending since pendingSince.
func (f *Flow) startWaiting(pendingSince machine.Time) {
	if receive := &f.receive; receive.isWritable {
		receive.waitingSince = min(cmp.Or(receive.waitingSince, machine.Never), max(pendingSince, receive.progressAt))
		f.table.stallAt = min(f.table.stallAt, receive.waitingSince.Add(ReceiveStallTimeout))
	}
}

// startStallTimer applies when a flow without pending bytes gets some.
func (f *Flow) startStallTimer(now machine.Time) {
	if f.table.traits.acceptsFlows && f.hasResumeFrame() {
		now = now.Add(-MinProgressAge) // The bytes have waited through a restart, so their progress request is due.
	}
	f.progressAt = now
	f.table.stallAt = min(f.table.stallAt, now.Add(StallTimeout), f.getStallDeadline())
	f.table.session.ScheduleProgressRound(now.Add(MinProgressAge))
}

// recordProgress restarts the stall timer for a confirmed packet, which may have arrived as early as its sendTime.
func (f *Flow) recordProgress(now, sendTime machine.Time) {
	f.progressAt = max(f.progressAt, min(now, sendTime.Add(ReceiveStallTimeout-StallTimeout)))
}

// getStallDeadline returns when the flow breaks unless it progresses. Bytes
// beyond the peer's credit wait for a slow reader and are not pending.
func (f *Flow) getStallDeadline() machine.Time {
	if !f.isLive() {
		return machine.Never
	}
	return min(f.getTransferDeadline(), f.GetEarlyWriteDeadline())
}

// getResumeDeadline applies to a flow that no watermark covers yet. Like the watermark's timer, it excludes the user's own outage.
func (f *Flow) getResumeDeadline(now machine.Time) machine.Time {
	if !f.send.isResuming || !f.isLive() {
		return machine.Never
	}
	return max(f.resumption.waitStart.Add(WatermarkTimeout), f.table.session.GetRecoveryEnd(now))
}

func (f *Flow) getTransferDeadline() machine.Time {
	deadline := machine.Never
	if f.receive.waitingSince != 0 {
		deadline = f.receive.waitingSince.Add(ReceiveStallTimeout)
	}
	switch {
	case f.target != nil:
		return min(f.deadline, f.progressAt.Add(StallTimeout))
	case f.send.hasPendingBytes():
		return min(deadline, f.progressAt.Add(StallTimeout))
	case f.endedAt != 0:
		return min(deadline, max(f.endedAt, f.progressAt).Add(StallTimeout))
	case !f.isAccepted && !f.table.traits.acceptsFlows:
		return f.deadline
	default:
		return deadline
	}
}

func (t *Table) breakStalledFlows(now machine.Time) {
	// The peer may already have the confirmation of bytes that wait for their write.
	t.ProcessEvents(now)
	t.stallAt = machine.Never
	for _, flow := range t.flows {
		switch deadline := min(flow.getStallDeadline(), flow.getResumeDeadline(now)); {
		case now < deadline:
			t.stallAt = min(t.stallAt, max(deadline, now.Add(StallCheckInterval)))
		case flow.isAccepted:
			flow.Fail(now, wire.ReasonStalled)
		default:
			flow.Fail(now, wire.ReasonGatewayUnreachable)
		}
	}
}

// mayHideStall reports whether segment has the next byte of an upload that the gateway has reset, unknown to the sender.
// Its confirmation would stop the sender's timer, and the watermark covers only the time since the reset.
// That suffices for a flow that progressed until then.
func (t *Table) mayHideStall(segment wire.Segment) bool {
	flow := t.Find(segment.Flow)
	return flow != nil && t.traits.acceptsFlows && flow.reason == wire.ReasonStalled && segment.Offset <= flow.receive.buffer.GetContiguousEnd() &&
		flow.endedAt.Sub(flow.receive.progressAt) > MaxUnwrittenAge
}

// BreakUnreported breaks a sender's flows that may have stalled without its knowledge since watermark. It returns the time of the next check.
func (t *Table) BreakUnreported(now, watermark machine.Time) machine.Time {
	checkAt := machine.Never
	for _, flow := range t.flows {
		if flow.socket == nil || !flow.receive.isWritable || flow.receive.isFinWritten {
			continue
		}
		if deadline := max(flow.receive.progressAt, watermark).Add(WatermarkTimeout); now >= deadline {
			flow.Fail(now, wire.ReasonStalled)
		} else {
			checkAt = min(checkAt, max(deadline, now.Add(StallCheckInterval)))
		}
	}
	return checkAt
}
