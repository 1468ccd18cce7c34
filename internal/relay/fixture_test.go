package relay_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

const roundTrip = 2*registrytest.Latency + time.Millisecond

// fixture is one registered relay in a network of two gateways.
type fixture struct {
	*registrytest.Network
	test  testing.TB
	relay *registrytest.Relay
}

func newFixture(test testing.TB, config relay.Config, linkConfig link.Config) *fixture {
	f := &fixture{Network: registrytest.NewNetwork(test, 1, 2, false), test: test}
	f.relay = f.StartRelay(config, linkConfig)
	f.WaitUntil(5*time.Second, "classification", func() bool { return f.getStatus().Reachability != wire.ReachabilityUnknown })
	return f
}

func (f *fixture) getStatus() relay.Status { return f.relay.GetStatus(f.Now()) }

func (f *fixture) getGateway() *registrytest.Gateway { return f.Gateways[f.getStatus().Gateway-1] }

// testSender is the sender's side of one attachment.
type testSender struct {
	*registrytest.Peer
	fixture      *fixture
	gateway      *registrytest.Gateway
	relayAddress netip.AddrPort
	token        wire.AttachToken
	attachment   wire.AttachmentID
}

func (f *fixture) newSender(ip netip.Addr) *testSender {
	return &testSender{
		Peer: f.NewPeer(netip.AddrPortFrom(ip, 0)), fixture: f, gateway: f.getGateway(),
		relayAddress: f.getStatus().ObservedAddress, token: wire.AttachToken(f.Entropy.Uint64()),
	}
}

func (f *fixture) attachSender() *testSender {
	f.test.Helper()
	s := f.newSender(f.AllocateIP())
	f.expectSignal(s.attach(), wire.TypeAttached, 0)
	return s
}

func (f *fixture) expectSignal(signal wire.Signal, expectedType wire.Type, expectedCause wire.DetachCause) {
	if f.test.Helper(); signal.Type != expectedType || signal.Cause != expectedCause {
		f.test.Fatalf("signal = %+v, expected type %d and cause %d", signal, expectedType, expectedCause)
	}
}

// receiveSignal returns the last signal of one round trip, or the zero Signal.
func (s *testSender) receiveSignal() (last wire.Signal) {
	s.fixture.RunFor(roundTrip)
	for _, datagram := range s.TakeReceived() {
		if signal, err := wire.ParseSignal(datagram); err == nil && signal.Token == s.token {
			last = signal
		}
	}
	return last
}

func (s *testSender) exchangeSignal(signalType wire.Type, cookie wire.Cookie) wire.Signal {
	s.Send(s.relayAddress, wire.Signal{Type: signalType, Token: s.token, Gateway: s.gateway.ID, Cookie: cookie}.Append(nil))
	return s.receiveSignal()
}

func (s *testSender) attach() wire.Signal {
	answer := s.exchangeSignal(wire.TypeAttach, 0)
	if answer.Type == wire.TypeChallenge {
		answer = s.exchangeSignal(wire.TypeAttach, answer.Cookie)
	}
	s.attachment = answer.Attachment
	return answer
}

func (s *testSender) buildDatagram(size int) []byte {
	return append(wire.Route{Type: wire.TypeData, Attachment: s.attachment}.Append(nil), bytes.Repeat([]byte{byte(s.token)}, size-wire.RouteSize)...)
}

// isForwarding reports whether one datagram arrives unchanged in each direction.
func (s *testSender) isForwarding() bool {
	datagram := s.buildDatagram(200)
	s.Received, s.gateway.Data.Received = nil, nil
	s.Send(s.relayAddress, datagram)
	s.gateway.Data.Send(s.relayAddress, datagram)
	s.fixture.RunFor(roundTrip)
	return bytes.Equal(bytes.Join(s.TakeReceived(), nil), datagram) && bytes.Equal(bytes.Join(s.gateway.Data.TakeReceived(), nil), datagram)
}
