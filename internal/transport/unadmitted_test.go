package transport

import (
	"testing"

	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// Package flows tests the limit with a stub of the session. This test adds the frames and the end of real sessions.
func TestClosedSessionsReleaseTheirUnadmittedFlows(t *testing.T) {
	const sessionCount, reservedPerSession = 4, 65
	for name, buildFrame := range map[string]func(wire.FlowID) []byte{
		"progress request": func(id wire.FlowID) []byte { return wire.ProgressRequest{Segment: wire.Segment{Flow: id}}.Append(nil) },
		"segment":          func(id wire.FlowID) []byte { return append(wire.AppendSegmentHeader(nil, wire.FrameStream, id, 0), 1) },
		"refused open":     func(id wire.FlowID) []byte { return wire.Open{Flow: id}.Append(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var account flows.MemoryAccount
			for generation := range 2 {
				var pairs [sessionCount]*testPair
				flowCount := 0
				for index := range pairs {
					pair := newTestPair(t)
					session := pair.gateway.session
					session.flows.SetMemoryAccount(&account)
					if pair.runSteps(5, nil); pair.gateway.openCount != 1 {
						t.Fatalf("session %d took no honest open", index)
					}
					session.Acceptor = refusingAcceptor{session.Acceptor}
					for id := range wire.FlowID(flows.MaxFlowCount) {
						pair.injectFrames(buildFrame(1 + id))
					}
					pairs[index], flowCount = pair, flowCount+session.flows.Len()
				}
				if limit := flows.MaxFlowCount + sessionCount*reservedPerSession; flowCount < flows.MaxFlowCount || flowCount > limit {
					t.Errorf("the sessions of generation %d hold %d flows, expected %d to %d", generation, flowCount, flows.MaxFlowCount, limit)
				}
				for _, pair := range pairs {
					pair.gateway.session.Close(pair.now, wire.ReasonShutdown, false)
					pair.gateway.session.Advance(pair.now)
				}
			}
		})
	}
}
