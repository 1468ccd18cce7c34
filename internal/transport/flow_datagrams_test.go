package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

// readFirstDatagram returns a session whose gateway has read the first datagram of flow, and has not sent it.
func readFirstDatagram(t *testing.T) (_ *scriptedSession, flow *Flow) {
	s := newScriptedSession(t, nil)
	scripted := s.openFlow(wire.NetworkUDP)
	s.runFor(time.Second, 0)
	scripted.sockets[1].availableBytes = 100
	scripted.acceptOpen(s.now)
	s.gateway.session.serviceFlows(s.now)
	if !scripted.ends[1].send.hasPacketToSend() {
		t.Fatal("the gateway has no datagram to send")
	}
	return s, scripted.ends[1]
}

func TestDatagramThatExpiresInItsTurnIsNotCopied(t *testing.T) {
	s, flow := readFirstDatagram(t)
	s.gateway.session.transmitData(s.now.Add(datagramLifetime))
	if flow.send.heldBytes != 0 || len(s.gateway.sentSizes) > 1 {
		t.Errorf("the gateway holds %d bytes and sent packets of %v bytes, expected 0 and at most one", flow.send.heldBytes, s.gateway.sentSizes)
	}
}

func TestGatewayExpiresDatagramsWithoutFurtherInput(t *testing.T) {
	s, flow := readFirstDatagram(t)
	if s.runFor(datagramLifetime+2*datagramPollInterval, 3); flow.send.heldBytes != 0 {
		t.Errorf("the gateway holds %d bytes of expired datagrams", flow.send.heldBytes)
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
	if reason := flow.ends[0].reason; reason != wire.ReasonStalled {
		t.Errorf("reason = %v after 10 s without a confirmation, expected %v", reason, wire.ReasonStalled)
	}
}
