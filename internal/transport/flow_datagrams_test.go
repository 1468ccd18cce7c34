package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// readFirstDatagram returns a session whose gateway has read the first datagram of a flow, and has not sent it.
func readFirstDatagram(t *testing.T) *scriptedSession {
	s := newScriptedSession(t, nil)
	scripted := s.openFlow(wire.NetworkUDP)
	s.runFor(time.Second, 0)
	scripted.sockets[1].availableBytes = 100
	scripted.acceptOpen(s.now)
	s.gateway.session.flows.ProcessEvents(s.now)
	if !scripted.ends[1].HasPacketToSend() {
		t.Fatal("the gateway has no datagram to send")
	}
	return s
}

func TestDatagramThatExpiresInItsTurnIsNotCopied(t *testing.T) {
	s := readFirstDatagram(t)
	s.gateway.session.transmitData(s.now.Add(flows.DatagramLifetime))
	if s.gateway.session.Resources.GetBufferedBytes() != 0 || len(s.gateway.sentSizes) > 1 {
		t.Errorf("the gateway holds %d bytes and sent packets of %v bytes, expected 0 and at most one", s.gateway.session.Resources.GetBufferedBytes(), s.gateway.sentSizes)
	}
}

func TestGatewayExpiresDatagramsWithoutFurtherInput(t *testing.T) {
	s := readFirstDatagram(t)
	if s.runFor(flows.DatagramLifetime+250*time.Millisecond, 3); s.gateway.session.Resources.GetBufferedBytes() != 0 {
		t.Errorf("the gateway holds %d bytes of expired datagrams", s.gateway.session.Resources.GetBufferedBytes())
	}
}

func TestUnconfirmedEndOfDatagramsStallsDespiteSocketEvents(t *testing.T) {
	s := newScriptedSession(t, nil)
	flow := s.openFlow(wire.NetworkUDP)
	s.runFor(time.Second, 0)
	flow.acceptOpen(s.now)
	s.runFor(time.Second, 0)
	flow.sockets[0].hasEOF, flow.sockets[1].hasEOF = true, true
	flow.sockets[1].sendEvents(s.now)
	s.runFor(time.Second, 0)
	for range 10 {
		flow.sockets[0].sendEvents(s.now)
		s.runFor(time.Second, 3)
	}
	if reason := flow.ends[0].GetStatus().Reason; reason != wire.ReasonStalled {
		t.Errorf("reason = %v after 10 s without a confirmation, expected %v", reason, wire.ReasonStalled)
	}
}
