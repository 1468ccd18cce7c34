package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// inspectedSocket is an application's socket that reports PeerClosed only once all bytes are read.
type inspectedSocket struct {
	*scriptedSocket
	isClosing          bool
	unacknowledgedSize int
}

func (s *inspectedSocket) InspectPeer() machine.PeerState {
	return machine.PeerState{IsKnown: true, IsClosing: s.isClosing}
}

func (s *inspectedSocket) GetUnacknowledgedBytes() (int, error) { return s.unacknowledgedSize, nil }

// openInspectedFlow returns an accepted flow whose origin has sent 10 bytes and its FIN.
func (s *scriptedSession) openInspectedFlow(socket *inspectedSocket, uploadBytes int) *scriptedFlow {
	flow := &scriptedFlow{}
	flow.ends[0], s.flows = flows.NewFlow(s.now, wire.Target{Port: uint16(len(s.flows))}, flow, &flows.Counters{}), append(s.flows, flow)
	flow.sockets = [2]scriptedSocket{{availableBytes: uploadBytes, hasEOF: uploadBytes == 0, roomBytes: 10}, {availableBytes: 10, hasEOF: true}}
	socket.scriptedSocket = &flow.sockets[0]
	flow.ends[0].Attach(s.now, socket)
	s.sender.session.flows.AddFlow(s.now, flow.ends[0])
	s.runFor(time.Second, 0)
	flow.acceptOpen(s.now)
	s.runFor(3*time.Second, 0)
	return flow
}

func TestEOFIsWithheldOnlyIfAFINWaitsBehindTheUpload(t *testing.T) {
	for _, isClosing := range []bool{false, true} {
		s := newScriptedSession(t, nil)
		flow := s.openInspectedFlow(&inspectedSocket{isClosing: isClosing}, 2*flows.InitialWindow)
		if hasEOF := flow.sockets[0].isFinWritten; hasEOF == isClosing {
			t.Errorf("the application's EOF is %t while its blocked upload's FIN is %t", hasEOF, isClosing)
		}
		if s.finishFlows(); !flow.sockets[0].isFinWritten {
			t.Error("the application got no EOF after its upload")
		}
	}
}

func TestFlowDoesNotFinishWhileItsDeliveryIsUnknown(t *testing.T) {
	s, socket := newScriptedSession(t, nil), &inspectedSocket{unacknowledgedSize: machine.UnknownByteCount}
	flow := s.openInspectedFlow(socket, 0)
	hadEnded := flow.ends[0].HasEnded() || flow.ends[1].IsFinishDelivered()
	socket.unacknowledgedSize = 0
	if s.runFor(3*time.Second, 0); hadEnded || !flow.ends[0].HasEnded() {
		t.Errorf("the flow's end is %t before the acknowledgment and %t after it", hadEnded, flow.ends[0].HasEnded())
	}
}

func TestSuspendedUploadEndsDuringAnOutage(t *testing.T) {
	const dropBothDirections, timeout = 3, linkDownTimeout + 2*maxPollInterval
	for _, blockedDuration := range []time.Duration{0, 20 * time.Second} {
		s := newScriptedSession(t, nil)
		s.gateway.session.Resources.Memory = flows.NewMemory(256 << 10)
		sender := s.openInspectedFlow(&inspectedSocket{}, 2*flows.InitialWindow).ends[0]
		if s.runFor(blockedDuration, 0); !sender.GetStatus().IsSuspended || sender.HasEnded() {
			t.Fatalf("expected a suspended upload: %+v", sender)
		}
		if s.runFor(time.Minute, dropBothDirections); sender.HasEnded() {
			t.Errorf("an upload that was blocked for %v has ended within a minute of an outage", blockedDuration)
		}
		if s.runFor(timeout-time.Minute, dropBothDirections); !sender.GetStatus().IsClosed {
			t.Errorf("an upload that was blocked for %v is open after an outage of %v", blockedDuration, timeout)
		}
	}
}

func TestResetBeforeTheOpenLeavesNoEarlyData(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(5, nil)
	flow := flows.NewFlow(pair.now, wire.Target{Host: "origin.test", Port: 2}, &pair.sender, &flows.Counters{})
	flow.SetEarlyData([]byte("request"))
	pair.sender.session.flows.AddFlow(pair.now, flow)
	pair.injectFramesFrom(&pair.gateway, &pair.sender, wire.FlowState{Flow: flow.GetID(), Reason: wire.ReasonConnectionReset}.Append(nil))
	if pair.runSteps(5, nil); pair.gateway.openCount != 1 {
		t.Errorf("the gateway saw %d opens, expected only that of the first flow", pair.gateway.openCount)
	}
	requireReleasedMemory(t, pair.now, pair.sender.session)
}
