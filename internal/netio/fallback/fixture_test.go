package fallback

import (
	"bytes"
	"log/slog"
	"net/netip"
	"os"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

const (
	latency      = 10 * time.Millisecond
	sendInterval = 250 * time.Millisecond
)

var (
	senderAddress  = netip.MustParseAddrPort("192.0.2.1:1000")
	relayAddresses = []netip.AddrPort{netip.MustParseAddrPort("198.51.100.1:2000"), netip.MustParseAddrPort("198.51.100.2:2000")}
	attachRequest  = wire.Signal{Type: wire.TypeAttach, Token: 7}.Append(nil)
)

// recordingMachine records datagrams, answers Attach with Attached, and challenges a receipt request.
type recordingMachine struct {
	host      machine.Host
	sources   []netip.AddrPort
	datagrams [][]byte
}

func (m *recordingMachine) HandleDatagram(_ machine.Time, source netip.AddrPort, datagram []byte) {
	m.sources, m.datagrams = append(m.sources, source), append(m.datagrams, bytes.Clone(datagram))
	responseTypes := map[wire.Type]wire.Type{wire.TypeAttach: wire.TypeAttached, wire.TypeReceiptRequest: wire.TypeChallenge}
	if request, err := wire.ParseSignal(datagram); err == nil && request.Type.IsRequest() {
		m.host.Send(source, wire.AppendPadding(wire.Signal{Type: responseTypes[request.Type], Token: request.Token, ObservedAddress: source}.Append(nil), len(datagram)))
	}
}

func (m *recordingMachine) Advance(machine.Time) machine.Time { return machine.Never }

func (m *recordingMachine) isLastSourceTCP() bool {
	return len(m.sources) > 0 && m.sources[len(m.sources)-1].Addr().Zone() == peerZone
}

// fixture is a wrapped sender and two wrapped relays in virtual time.
type fixture struct {
	*simulation.World
	process                    *simulation.Process
	senderWrapper              *SenderWrapper
	sender                     *recordingMachine
	relayWrappers              map[netip.AddrPort]*RelayWrapper
	relays                     []*recordingMachine
	isUDPBlocked, isTCPBlocked bool
	tcpLatency                 time.Duration
	dialCount                  int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{World: simulation.NewWorld(), relayWrappers: map[netip.AddrPort]*RelayWrapper{}, tcpLatency: latency}
	f.Latency, f.process = latency, f.NewProcess(0)
	f.Filter = func(_, _ netip.AddrPort, _ []byte) bool { return !f.isUDPBlocked }
	bindEndpoint := func(address netip.AddrPort) *simulation.Endpoint {
		endpoint, err := f.process.ListenUDP(address)
		if err != nil {
			t.Fatal(err)
		}
		return endpoint
	}
	endpoint := bindEndpoint(senderAddress)
	f.senderWrapper = NewSenderWrapper(endpoint, f, slog.New(slog.DiscardHandler))
	f.sender = &recordingMachine{host: f.senderWrapper}
	f.senderWrapper.SetMachine(f.sender)
	endpoint.Start(f.senderWrapper)
	for _, address := range relayAddresses {
		endpoint := bindEndpoint(address)
		wrapper := NewRelayWrapper(endpoint)
		relay := &recordingMachine{host: wrapper}
		f.relayWrappers[address], f.relays = wrapper, append(f.relays, relay)
		wrapper.SetMachine(relay)
		endpoint.Start(wrapper)
	}
	t.Cleanup(func() {
		if err := f.Err(); err != nil {
			t.Error(err)
		}
	})
	return f
}

func (f *fixture) connectSocket(source, relay netip.AddrPort) *simulation.Socket {
	local, remote := simulation.NewSocketPair(f.process, f.process, simulation.SocketConfig{Latency: f.tcpLatency, SendBufferBytes: 5000})
	f.relayWrappers[relay].Post(func(now machine.Time) { f.relayWrappers[relay].AcceptConnection(now, remote, source) })
	return local
}

func (f *fixture) DialTCP(address netip.AddrPort, _ netip.Addr, _ time.Duration, done func(machine.Time, machine.Socket, error)) func() {
	f.dialCount++
	isCanceled := false
	f.process.Schedule(2*f.tcpLatency, func(now machine.Time) {
		switch {
		case isCanceled:
		case f.isTCPBlocked:
			done(now, nil, os.ErrDeadlineExceeded)
		default:
			done(now, f.connectSocket(senderAddress, address), nil)
		}
	})
	return func() { isCanceled = true }
}

// sendAttaches sends an Attach to one relay every sendInterval for duration.
func (f *fixture) sendAttaches(relayIndex int, duration time.Duration) {
	for range duration / sendInterval {
		f.senderWrapper.Post(func(machine.Time) { f.senderWrapper.Send(relayAddresses[relayIndex], attachRequest) })
		f.RunFor(sendInterval)
	}
}

// newConnectedFixture returns a fixture whose sender reaches relay 0 over TCP.
func newConnectedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.isUDPBlocked = true
	f.sendAttaches(0, 2*time.Second)
	if !f.relays[0].isLastSourceTCP() || len(f.sender.sources) == 0 || f.sender.sources[0] != relayAddresses[0] {
		t.Fatalf("after 2 s without UDP, the relay received from %v and the sender from %v", f.relays[0].sources, f.sender.sources)
	}
	return f
}
