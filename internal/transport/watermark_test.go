package transport

import (
	"errors"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

func newAcceptedFlow(t *testing.T) (*scriptedSession, *scriptedFlow) {
	s := newScriptedSession(t, nil)
	flow := s.openFlow(wire.NetworkTCP)
	s.runFor(time.Second, 0)
	flow.acceptOpen(s.now)
	s.runFor(time.Second, 0)
	return s, flow
}

// The origin's bytes, FIN or reset may have waited in the socket for the whole pause.
func TestEndAfterAPauseKeepsTheWatermarkAtItsStart(t *testing.T) {
	for name, endFlow := range map[string]func(now machine.Time, flow *scriptedFlow){
		"FIN":   func(_ machine.Time, flow *scriptedFlow) { flow.sockets[1].hasEOF = true },
		"reset": func(_ machine.Time, flow *scriptedFlow) { flow.sockets[1].err = errors.ErrUnsupported },
		"stall": func(now machine.Time, flow *scriptedFlow) { flow.ends[1].Fail(now, wire.ReasonStalled) },
	} {
		s, flow := newAcceptedFlow(t)
		gateway, pause := s.gateway.session, machine.Pause{Start: s.now, End: s.now.Add(6 * time.Second)}
		s.gateway.pause, s.now = pause, pause.End
		gateway.getWatermarkBesideOtherSessions(s.now)
		endFlow(s.now, flow)
		flow.sockets[1].sendEvents(s.now)
		gateway.Advance(s.now)
		if watermark := gateway.getWatermarkBesideOtherSessions(s.now.Add(time.Second)); watermark > pause.Start {
			t.Errorf("%s: the watermark is %v after the start of the pause", name, watermark.Sub(pause.Start))
		}
	}
}

func TestMessageAfterATailInAProgressRequestIsAnnounced(t *testing.T) {
	s, flow := newAcceptedFlow(t)
	for index := range 2 {
		s.now = s.now.Add(time.Millisecond)
		// The sender confirms an announcement of the previous message, whose bytes the scheduler has not sent.
		s.gateway.session.flows.AppendProgressRequests(s.now.Add(flows.ProgressInterval), nil, 0, 0, 0)
		if _, state, _ := s.gateway.session.flows.AppendState(nil, wire.MaxPayloadSize, false); index > 0 {
			state.Confirm(machine.Never)
		}
		flow.sockets[1].availableBytes += flows.MaxProgressBytes
		flow.sockets[1].sendEvents(s.now)
		if s.gateway.session.flows.ProcessEvents(s.now); flow.ends[1].GetUnannouncedSince(machine.Never) == machine.Never {
			t.Fatalf("the message that ends at offset %d is not announced", flow.sockets[1].readBytes)
		}
	}
}

// The bytes may have been written seconds before the reset, and the reset may be lost.
func TestUploadThatArrivesAfterAStallResetIsNotConfirmed(t *testing.T) {
	pair := newTestPair(t)
	pair.gateway.socket.isSource = false
	pair.runSteps(2000, nil)
	gateway := pair.gateway.session
	gateway.flows.Find(0).Fail(pair.now, wire.ReasonStalled)
	gateway.flows.ProcessEvents(pair.now)
	number := pair.sender.session.paths[0].nextNumber
	pair.injectFrames(append(wire.AppendSegmentHeader(nil, wire.FrameStreamTail, 0, 0), "request"...))
	if gateway.GetCloseReason() != wire.ReasonNone || !gateway.paths[0].received.isNew(number) {
		t.Errorf("packet %d is confirmed, or the session has ended with %v", number, gateway.GetCloseReason())
	}
}

// getWatermarkBesideOtherSessions returns the watermark of a gateway whose other sessions keep receiving packets.
func (s *Session) getWatermarkBesideOtherSessions(now machine.Time) machine.Time {
	s.Resources.lastReceiveAt = now
	return s.role.getWatermark(now, nil)
}

func TestWatermarkStopsWhileTheGatewayReceivesNothing(t *testing.T) {
	pair := newIdlePair(t)
	gateway := pair.gateway.session
	if watermark := gateway.role.getWatermark(pair.now.Add(5*time.Second), nil); watermark != gateway.lastReceiveAt {
		t.Errorf("the watermark is %v after the last packet, expected 0s", watermark.Sub(gateway.lastReceiveAt))
	}
}
