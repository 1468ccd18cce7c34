package transport

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

func TestProgressReportEndsResendsOfReceivedBytes(t *testing.T) {
	s, scripted := newAcceptedFlow(t)
	gateway, flow := s.gateway.session, scripted.ends[1]
	scripted.sockets[1].availableBytes = 4 * wire.MaxSegmentSize
	scripted.sockets[1].sendEvents(s.now)
	gateway.Advance(s.now)
	s.deliver(&s.gateway, &s.sender, nil)
	// The gateway forgets its packets, as after a long timeout.
	for _, path := range gateway.paths {
		gateway.discardOlderThan(s.now, path, machine.Never)
	}
	if !flow.HasResend() {
		t.Fatal("the gateway has nothing to resend")
	}
	s.now = s.now.Add(flows.MinProgressAge)
	gateway.transmitPoll(s.now)
	s.deliver(&s.gateway, &s.sender, nil)
	s.deliver(&s.sender, &s.gateway, nil)
	if flow.HasResend() || s.gateway.session.Resources.GetBufferedBytes() != 0 {
		t.Errorf("the gateway holds %d bytes for a resend, although the sender has all", gateway.Resources.GetBufferedBytes())
	}
}
