package transport

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

type refusingAcceptor struct{ Acceptor }

func (refusingAcceptor) HandleOpen(now machine.Time, flow *Flow, _ wire.Target) {
	flow.Fail(now, wire.ReasonUserLimit)
}

func buildProgressRequest(segment wire.Segment) []byte {
	return wire.ProgressRequest{Segment: segment}.Append([]byte{byte(wire.FrameProgressRequests)})
}

func TestUnadmittedFlowsAreBoundedPerUser(t *testing.T) {
	const sessionCount = 4
	for name, buildFrame := range map[string]func(wire.FlowID) []byte{
		"progress request": func(id wire.FlowID) []byte { return buildProgressRequest(wire.Segment{Flow: id}) },
		"segment":          func(id wire.FlowID) []byte { return append(wire.AppendSegmentHeader(nil, wire.FrameStream, id, 0), 1) },
		"refused open":     func(id wire.FlowID) []byte { return wire.Open{Flow: id}.Append(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var account MemoryAccount
			var pairs [sessionCount]*testPair
			flowCount := 0
			for index := range pairs {
				pair := newTestPair(t)
				session := pair.gateway.session
				session.SetMemoryAccount(&account)
				if pair.runSteps(5, nil); pair.gateway.openCount != 1 {
					t.Fatalf("session %d took no honest open", index)
				}
				session.Acceptor = refusingAcceptor{session.Acceptor}
				for id := range wire.FlowID(3 * MaxFlowCount) {
					pair.injectFrames(buildFrame(1 + id))
				}
				pairs[index], flowCount = pair, flowCount+session.GetFlowCount()
			}
			if limit := maxUserUnadmittedCount + sessionCount*(minUnadmittedCount+1); flowCount > limit {
				t.Errorf("the sessions hold %d flows, expected at most %d", flowCount, limit)
			}
			for _, pair := range pairs {
				pair.gateway.session.Close(pair.now, wire.ReasonShutdown, false)
				pair.gateway.session.Advance(pair.now)
			}
			if count := account.unadmittedFlowCount.Load(); count != 0 {
				t.Errorf("%d flows are charged after the sessions' end, expected 0", count)
			}
		})
	}
}

func TestResetRefusalsDoNotAccumulateInTheControlQueue(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(5, nil)
	session := pair.gateway.session
	session.Acceptor = refusingAcceptor{session.Acceptor}
	for id := range wire.FlowID(MaxFlowCount) {
		pair.injectFrames(wire.Open{Flow: 1 + id}.Append(nil))
		session.serviceFlows(pair.now)
		pair.injectFrames(wire.FlowState{Flow: 1 + id, Reason: wire.ReasonAborted}.Append(nil))
	}
	if count, limit := session.controlQueue.length, int32(maxQueuedRemovedCount+2); count > limit {
		t.Errorf("the control queue holds %d flows, expected at most %d", count, limit)
	}
}
