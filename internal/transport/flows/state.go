package flows

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A flow tells its peer of every change by repeating its whole state, so only the newest version needs a resend.
const (
	// maxStateSize bounds an encoded state with its announcement, and MaxFrameSize an open that precedes them, or a message.
	maxStateSize = 56
	MaxFrameSize = 288
)

// HasPendingState reports whether a flow's open or state waits for a packet.
func (t *Table) HasPendingState() bool { return !t.controlQueue.IsEmpty() }

// SentState is a version of a flow's state that a packet carries.
type SentState struct {
	flow    *Flow
	version uint32
}

// AppendState appends the frames of the first flow with a pending state. It returns the zero SentState if none fits within roomBytes.
// isUrgent reports whether an application is waiting for the frames to connect, or the watermark is.
func (t *Table) AppendState(packet []byte, roomBytes int, isCapacityScarce bool) (_ []byte, _ SentState, isUrgent bool) {
	flow := t.controlQueue.GetHead()
	if flow == nil || flow.target != nil && roomBytes < MaxFrameSize ||
		(roomBytes < maxStateSize || flow.hasResumeFrame()) && len(flow.appendControlFrame(make([]byte, 0, maxStateSize))) > roomBytes {
		return packet, SentState{}, false
	}
	t.controlQueue.Pop()
	packet = flow.appendControlFrame(packet)
	// A saturated cell refuses most opens, and copies of those or of their refusals would displace accepted data.
	isRefusalUnderLoad := isCapacityScarce && (flow.reason != wire.ReasonNone || flow.target != nil)
	// All of a cell's resumptions are answered at once, so copies would only delay them.
	isFirstState := flow.confirmedVersion == 0 && (flow.resumption == nil || !t.traits.acceptsFlows)
	isUrgent = (isFirstState || flow.isAnnouncementOverdue) && !isRefusalUnderLoad
	flow.isAnnouncementOverdue = false
	return packet, SentState{flow, flow.stateVersion}, isUrgent
}

// GetFlow returns nil for the zero value.
func (s SentState) GetFlow() *Flow { return s.flow }

// IncludesEnd reports whether the state has the flow's FIN or reset, if the flow has one.
func (s SentState) IncludesEnd() bool { return s.version >= s.flow.endVersion }

// Confirm records that the peer has the state, which left at sendTime.
func (s SentState) Confirm(sendTime machine.Time) {
	s.flow.confirmState(s.version)
	s.flow.confirmAnnouncement(sendTime)
}

// Resend queues the state again, unless a newer version has replaced it.
func (s SentState) Resend(now machine.Time) {
	if s.version == s.flow.stateVersion && s.flow.confirmedVersion < s.version {
		s.flow.repeatState(now)
	}
}

// repeatState sends the flow's unchanged state by deadline.
func (f *Flow) repeatState(deadline machine.Time) {
	f.table.controlQueue.Push(f)
	f.table.session.ScheduleControl(deadline)
}

// queueState sends the flow's state with the next packet that has room, and by deadline at the latest.
func (f *Flow) queueState(deadline machine.Time) {
	f.stateVersion++
	f.repeatState(deadline)
}

// queueEnd is queueState for a FIN or a reset, which the peer should have known of by since.
// After a pause that may be earlier, because the end, or bytes that it discards, waited in the socket.
func (f *Flow) queueEnd(now, since machine.Time) {
	f.queueState(now)
	f.endedAt, f.endVersion = min(since, f.table.session.RecordEvent(now)), f.stateVersion
	f.table.stallAt = min(f.table.stallAt, now.Add(StallTimeout))
}

func (f *Flow) confirmState(version uint32) {
	f.target, f.confirmedVersion = nil, max(f.confirmedVersion, version)
	if f.confirmedVersion >= f.endVersion {
		f.endedAt = 0
	}
	if f.isClosed && f.confirmedVersion == f.stateVersion {
		f.table.removeFlow(f)
	}
}

func (f *Flow) appendControlFrame(packet []byte) []byte {
	if f.hasResumeFrame() {
		packet = f.appendResume(packet)
	}
	if f.target != nil {
		f.startSending() // The final offset must include the early data.
		if packet = (wire.Open{Flow: f.id, Target: f.target.Target, HasCredit: f.hasOpenCredit}).Append(packet); !f.send.isFinished {
			return packet
		}
	}
	return f.appendAnnouncement(f.buildState().Append(packet))
}

func (f *Flow) buildState() wire.FlowState {
	state := wire.FlowState{
		Flow: f.id, Flags: f.receive.pauseFlags, Reason: f.reason,
		DeliveredOffset: f.receive.deliveredOffset, CreditOffset: f.receive.creditOffset,
	}
	if f.isAccepted {
		state.Flags |= wire.FlowAccepted
	}
	if f.send.isFinished {
		state.Flags |= wire.FlowFinished
		state.FinalOffset = f.send.buffer.GetEnd()
	}
	if f.receive.isFinishDelivered {
		state.Flags |= wire.FlowFinishDelivered
	}
	return state
}

func (f *Flow) handleState(now machine.Time, state wire.FlowState) {
	if !f.applyPeerProgress(now, state) || state.Flags&wire.FlowFinished != 0 && !f.receive.setFinalOffset(state.FinalOffset) {
		f.table.session.Close(now, wire.ReasonProtocolViolation, true)
		return
	}
	if state.Flags&wire.FlowAccepted != 0 {
		f.markAccepted()
	}
	if state.Reason != wire.ReasonNone {
		f.handlePeerReset(now, state.Reason)
	}
	f.requestProcessing()
}

// HandleState applies the state of a flow of the peer.
func (t *Table) HandleState(now machine.Time, state wire.FlowState) {
	if flow := t.findLiveFlow(state.Flow); flow != nil {
		flow.handleState(now, state)
	} else if state.Reason != wire.ReasonNone {
		// The reset overtook its open, which must not connect when it arrives.
		t.retireFlowID(now, state.Flow)
		if index, found := t.searchFlow(state.Flow); found && t.flows[index].isClosed {
			// Both ends have ended the flow, so it no longer holds the watermark back.
			t.flows[index].confirmState(t.flows[index].stateVersion)
		}
	}
}
