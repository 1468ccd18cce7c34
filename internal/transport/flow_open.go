package transport

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// openRequest is a sender's open until the gateway confirms it.
type openRequest struct {
	wire.Target
	// counters applies while the flow has no session.
	counters  *Counters
	earlyData []byte
	isSent    bool
}

// NewFlow returns a sender's flow, which Session.AddFlow or Fail resolves.
func NewFlow(now machine.Time, target wire.Target, observer FlowObserver, counters *Counters) *Flow {
	flow := newFlow()
	flow.target, flow.observer, flow.deadline = &openRequest{Target: target, counters: counters}, observer, now.Add(openTimeout)
	flow.setNetwork(target.Network)
	flow.send.pauseFlags = wire.FlowPaused
	return flow
}

// SetEarlyData makes data the first bytes of a flow that belongs to no session yet. It retains data.
func (f *Flow) SetEarlyData(data []byte) { f.target.earlyData, f.hasEarlyData = data, len(data) > 0 }

// AddFlow transmits the open of a flow that belongs to no session yet.
func (s *Session) AddFlow(now machine.Time, flow *Flow) {
	switch {
	case flow.isClosed:
	case s.closeReason != wire.ReasonNone:
		flow.Fail(now, s.closeReason)
	case len(s.flows) >= MaxFlowCount:
		flow.Fail(now, wire.ReasonUserLimit)
	case !s.AdmitFlow(now):
		flow.Fail(now, wire.ReasonOverloaded)
	case s.nextFlowID == 1<<32-1:
		flow.Fail(now, wire.ReasonSessionLost)
		s.Close(now, wire.ReasonSessionLost, true)
	default:
		s.insertFlow(flow, s.nextFlowID)
		s.nextFlowID++
		flow.startStallTimer(now)
		flow.queueState(now)
		s.Owner.Wake()
		if flow.hasOpenCredit = s.useOpenCredit(now, flow); flow.hasOpenCredit {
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
	send.buffer.Append(f.session.Resources.pool, request.earlyData)
	f.updateHeldBytes()
	if f.socket != nil || len(request.earlyData) > 0 {
		f.requestProcessing()
	}
}

// markAccepted records, at the sender, evidence that the origin has accepted.
func (f *Flow) markAccepted() {
	if !f.isAccepted && !f.session.traits.acceptsFlows {
		f.isAccepted = true
		f.confirmState(1)
		f.requestProcessing()
	}
}

// retireFlowID reports whether id is new at the gateway, and rejects it from now on.
func (s *Session) retireFlowID(now machine.Time, id wire.FlowID) bool {
	idRange := getFlowIDRange(id)
	if !s.traits.acceptsFlows || s.seenFlowIDs.Contains(idRange) {
		return false
	}
	// Each gap, and each flow here, corresponds to a flow that the sender still holds or has just ended.
	if s.seenFlowIDs.Len() > MaxFlowCount || len(s.flows) >= 4*MaxFlowCount {
		s.Close(now, wire.ReasonProtocolViolation, true)
		return false
	}
	s.seenFlowIDs.Add(idRange)
	return true
}

// findOrCreateFlow returns the flow with the given ID unless it has ended. A gateway creates it for its first frame.
func (s *Session) findOrCreateFlow(now machine.Time, id wire.FlowID) *Flow {
	flow := s.findLiveFlow(id)
	if flow == nil && !s.lacksRoomForFlow(id) && s.retireFlowID(now, id) {
		flow = newFlow()
		s.insertFlow(flow, id)
		flow.setUnadmitted(true)
	}
	return flow
}

func (s *Session) handleOpen(now machine.Time, open wire.Open) response {
	if s.lacksRoomForFlow(open.Flow) {
		return responseDiscard
	}
	if flow := s.findOrCreateFlow(now, open.Flow); flow != nil && s.traits.acceptsFlows && !flow.hasOpenArrived {
		flow.hasOpenArrived, flow.hasOpenCredit = true, open.HasCredit && s.credits.take()
		flow.setNetwork(open.Target.Network)
		flow.setUnadmitted(false)
		s.Acceptor.HandleOpen(now, flow, open.Target)
	}
	return responseAck
}

func (s *Session) handleFlowState(now machine.Time, state wire.FlowState) {
	if flow := s.findLiveFlow(state.Flow); flow != nil {
		flow.handleState(now, state)
	} else if state.Reason != wire.ReasonNone {
		// The reset overtook its open, which must not connect when it arrives.
		s.retireFlowID(now, state.Flow)
		if index, found := s.searchFlow(state.Flow); found && s.flows[index].isClosed {
			// Both ends have ended the flow, so it no longer holds the watermark back.
			s.flows[index].confirmState(s.flows[index].stateVersion)
		}
	}
}
