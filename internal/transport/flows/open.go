package flows

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// openRequest is a sender's open until the gateway confirms it.
type openRequest struct {
	wire.Target
	// counters applies while the flow has no session.
	counters             *Counters
	earlyData            []byte
	isSent, mayUseCredit bool
}

// NewFlow returns a sender's flow, which Table.AddFlow or Fail resolves.
func NewFlow(now machine.Time, target wire.Target, observer Observer, counters *Counters) *Flow {
	flow := newFlow()
	flow.target, flow.observer, flow.deadline = &openRequest{Target: target, counters: counters}, observer, now.Add(OpenTimeout)
	flow.setNetwork(target.Network)
	flow.send.pauseFlags = wire.FlowPaused
	if flow.datagrams != nil {
		flow.datagrams.target = &flow.target.Target
	} else {
		flow.resumption = &resumption{target: &flow.target.Target}
	}
	return flow
}

// SetEarlyData makes data the first bytes of a flow that belongs to no session yet. It retains data.
func (f *Flow) SetEarlyData(data []byte) {
	if f.target.earlyData, f.hasEarlyData = data, len(data) > 0; f.hasEarlyData {
		f.recordEarlyWrite(f.deadline.Add(-OpenTimeout))
	}
}

// recordEarlyWrite starts the stall bound of a sender's bytes that precede the origin's acceptance. Only their arrival at the origin ends it.
func (f *Flow) recordEarlyWrite(now machine.Time) {
	if resumption := f.resumption; resumption != nil && resumption.target != nil && resumption.firstWriteAt == 0 {
		resumption.firstWriteAt = now
	}
}

// GetEarlyWriteDeadline returns when the bytes of recordEarlyWrite have used up the stall bound.
func (f *Flow) GetEarlyWriteDeadline() machine.Time {
	if f.resumption == nil || f.resumption.firstWriteAt == 0 {
		return machine.Never
	}
	isFinUnconfirmed := f.endedAt != 0 && f.pendingReset == wire.ReasonNone
	if f.isAccepted && (f.send.buffer.GetStart() > 0 || !f.send.hasPendingBytes() && !isFinUnconfirmed) {
		return machine.Never
	}
	return f.resumption.firstWriteAt.Add(WatermarkTimeout)
}

// AddFlow transmits the open of a flow that belongs to no session yet.
func (t *Table) AddFlow(now machine.Time, flow *Flow) {
	switch {
	case flow.isClosed:
	case t.session.GetCloseReason() != wire.ReasonNone:
		flow.Fail(now, t.session.GetCloseReason())
	case len(t.flows) >= MaxFlowCount:
		flow.Fail(now, wire.ReasonUserLimit)
	case !t.session.AdmitFlow(now):
		flow.Fail(now, wire.ReasonOverloaded)
	case t.nextFlowID == 1<<32-1:
		flow.Fail(now, wire.ReasonSessionLost)
		t.session.Close(now, wire.ReasonSessionLost, true)
	default:
		t.insertFlow(flow, t.nextFlowID)
		t.nextFlowID++
		flow.startStallTimer(now)
		flow.queueState(now)
		t.session.Wake()
		if flow.hasOpenCredit = t.useOpenCredit(now, flow); flow.hasOpenCredit {
			flow.requestProcessing()
		}
	}
}

// startSending lets the flow's data follow the first transmission of its open, which
// would have no copies if it shared a data packet.
func (f *Flow) startSending() {
	request, send := f.target, &f.send
	if request.isSent {
		return
	}
	request.isSent, send.pauseFlags = true, 0
	send.buffer.Append(f.table.memory.pool, request.earlyData)
	f.updateHeldBytes()
	if f.socket != nil || len(request.earlyData) > 0 {
		f.requestProcessing()
	}
}

// markAccepted records, at the sender, evidence that the origin has accepted.
func (f *Flow) markAccepted() {
	if !f.isAccepted && !f.table.traits.acceptsFlows {
		if f.isAccepted = true; f.resumption != nil {
			f.resumption.target = nil
			if f.send.buffer.GetEnd() == 0 && !f.send.isFinished {
				f.resumption.firstWriteAt = 0 // The event had no bytes.
			}
		}
		f.confirmState(1)
		f.requestProcessing()
	}
}

// retireFlowID reports whether id is new at the gateway, and rejects it from now on.
func (t *Table) retireFlowID(now machine.Time, id wire.FlowID) bool {
	idRange := getFlowIDRange(id)
	if !t.traits.acceptsFlows || t.seenFlowIDs.Contains(idRange) {
		return false
	}
	// Each gap, and each flow here, corresponds to a flow that the sender still holds or has just ended. The flows that it resumed leave as many gaps.
	if t.seenFlowIDs.Len() > 2*MaxFlowCount || len(t.flows) >= 4*MaxFlowCount {
		t.session.Close(now, wire.ReasonProtocolViolation, true)
		return false
	}
	t.seenFlowIDs.Add(idRange)
	return true
}

// findOrCreateFlow returns the flow with the given ID unless it has ended. A gateway creates it for its first frame.
func (t *Table) findOrCreateFlow(now machine.Time, id wire.FlowID) *Flow {
	flow := t.findLiveFlow(id)
	if flow == nil && !t.lacksRoomForFlow(id) && t.retireFlowID(now, id) {
		flow = newFlow()
		t.insertFlow(flow, id)
		flow.setUnadmitted(true)
	}
	return flow
}

// HandleOpen reports whether the packet of open may be confirmed.
func (t *Table) HandleOpen(now machine.Time, open wire.Open) bool {
	if t.lacksRoomForFlow(open.Flow) {
		return false
	}
	if flow := t.findOrCreateFlow(now, open.Flow); flow != nil && t.traits.acceptsFlows && !flow.hasOpenArrived {
		flow.hasOpenArrived, flow.hasOpenCredit = true, flow.hasOpenCredit || open.HasCredit && t.credits.take()
		flow.setNetwork(open.Target.Network)
		flow.setUnadmitted(false)
		flow.timer = startPhaseTimer(now)
		t.session.AcceptOpen(now, flow, open.Target)
	}
	return true
}
