package fallback

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

func isReset(socket *simulation.Socket) bool {
	_, err := socket.GetUnacknowledgedBytes()
	return errors.Is(err, simulation.ErrConnectionReset)
}

func TestIdlenessAfterUnansweredDatagramCausesNoDial(t *testing.T) {
	f := newFixture(t)
	for range 5 {
		f.sendAttaches(0, 3*time.Second)
		f.senderWrapper.Post(func(machine.Time) { f.senderWrapper.Send(relayAddresses[0], []byte{byte(wire.TypeData)}) })
		f.RunFor(time.Minute)
	}
	if f.dialCount != 0 {
		t.Fatalf("dial count = %d, expected 0", f.dialCount)
	}
}

// A window's reconnect sends its requests at this interval.
func TestSparseRequestsActivateTCPInTime(t *testing.T) {
	const interval = 700 * time.Millisecond
	f := newFixture(t)
	f.isUDPBlocked = true
	for range activationDelay/interval + 2 {
		f.RunFor(interval - sendInterval)
		f.sendAttaches(0, sendInterval)
	}
	if !f.relays[0].isLastSourceTCP() {
		t.Fatal("the first request after activationDelay did not arrive over TCP")
	}
}

func TestAllRelaysUseUDPOnceItWorks(t *testing.T) {
	f := newConnectedFixture(t)
	f.sendAttaches(0, 2*idleTimeout)
	f.isUDPBlocked = false
	f.sendAttaches(1, time.Second)
	f.sendAttaches(0, maxProbeInterval+time.Second)
	if f.relays[0].isLastSourceTCP() || f.relays[1].isLastSourceTCP() || f.process.GetSocketCount() != 0 {
		t.Fatalf("%d sockets remain, expected UDP for both relays", f.process.GetSocketCount())
	}
}

func TestConnectionLastsUntilIdleTimeoutWhileUDPIsBlocked(t *testing.T) {
	f, probeCount := newConnectedFixture(t), 0
	f.Filter = func(_, _ netip.AddrPort, _ []byte) bool { probeCount++; return false }
	if f.sendAttaches(0, 2*idleTimeout); f.dialCount != 1 || probeCount > 16 {
		t.Fatalf("%d dials and %d UDP datagrams, expected 1 and at most 16", f.dialCount, probeCount)
	}
	if f.RunFor(idleTimeout + time.Second); f.process.GetSocketCount() != 0 {
		t.Fatalf("%d sockets remain after the idle timeout", f.process.GetSocketCount())
	}
}

func TestUDPSignalWithoutTokenKeepsConnection(t *testing.T) {
	f := newConnectedFixture(t)
	f.Inject(relayAddresses[0], senderAddress, wire.Signal{Type: wire.TypeChallenge, Token: 8}.Append(nil))
	if f.RunFor(time.Second); f.process.GetSocketCount() != 2 {
		t.Fatalf("socket count = %d, expected 2", f.process.GetSocketCount())
	}
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	f := newConnectedFixture(t)
	f.relayWrappers[relayAddresses[0]].connections[0].socket.SetHandler(stalledReader{})
	f.sender.datagrams = nil
	if f.sendAttaches(0, dialInterval+2*sendInterval); len(f.sender.datagrams) == 0 {
		t.Fatalf("no answer after %d dials", f.dialCount)
	}
}

func TestLateAnswerKeepsItsConnection(t *testing.T) {
	f := newFixture(t)
	f.isUDPBlocked, f.tcpLatency = true, 1200*time.Millisecond
	f.sendAttaches(0, 10*time.Second)
	socket := f.senderWrapper.connections[0].socket
	for range 5 {
		f.RunFor(5 * time.Second)
		f.sendAttaches(0, sendInterval)
	}
	if current := f.senderWrapper.connections[0]; current.socket != socket || !current.isAttached {
		t.Fatal("the connection was replaced, although each answer preceded the dial's")
	}
}

func TestRequestIsRepeatedWhenTheLinkReturns(t *testing.T) {
	f := newFixture(t)
	f.isUDPBlocked, f.isTCPBlocked = true, true
	f.sendAttaches(0, 2*time.Second)
	f.RunFor(4 * time.Second)
	f.isTCPBlocked = false
	if f.RunFor(dialInterval + 4*latency); len(f.sender.datagrams) != 1 {
		t.Fatalf("%d answers without a new request, expected 1", len(f.sender.datagrams))
	}
}

func TestDialsEndAfterTheLastRequest(t *testing.T) {
	f := newFixture(t)
	f.isUDPBlocked, f.isTCPBlocked = true, true
	f.sendAttaches(0, 2*time.Second)
	f.RunFor(attachTimeout + sweepInterval)
	f.dialCount = 0
	if f.RunFor(time.Minute); f.dialCount != 0 {
		t.Fatalf("%d dials after attachTimeout, expected 0", f.dialCount)
	}
}

func TestFirstUDPAnswerEndsTheProbeBackoffOfAllRelays(t *testing.T) {
	f := newConnectedFixture(t)
	f.sendAttaches(0, 2*maxProbeInterval)
	f.isUDPBlocked = false
	f.sendAttaches(1, sendInterval)
	if f.sendAttaches(0, 2*sendInterval); f.relays[0].isLastSourceTCP() {
		t.Fatal("relay 0 still uses TCP after relay 1 has answered over UDP")
	}
}

// stalledReader never reads, like the peer of a connection whose retransmission timeout has grown.
type stalledReader struct{}

func (stalledReader) HandleSocketEvents(machine.Time, machine.SocketEvents) {}

func TestSenderRedialsAtLimitedRate(t *testing.T) {
	f := newConnectedFixture(t)
	wrapper := f.relayWrappers[relayAddresses[0]]
	wrapper.Post(func(machine.Time) { wrapper.removeConnections(func(*connection) bool { return true }) })
	const outageDuration = 10 * time.Second
	f.isTCPBlocked, f.sender.datagrams = true, nil
	if f.sendAttaches(0, outageDuration); f.dialCount > int(outageDuration/dialInterval)+1 || len(f.sender.datagrams) > 0 {
		t.Fatalf("%d dials and %d answers during the outage", f.dialCount, len(f.sender.datagrams))
	}
	f.isTCPBlocked = false
	if f.sendAttaches(0, 2*time.Second); len(f.sender.datagrams) == 0 {
		t.Fatal("no answer after the outage")
	}
}

func TestFullQueueDropsWholeDatagrams(t *testing.T) {
	f := newConnectedFixture(t)
	buildDatagram := func(index int) []byte {
		return append([]byte{byte(wire.TypeData)}, bytes.Repeat([]byte{byte(index)}, wire.MaxDatagramSize-1)...)
	}
	// The limit grows with the delivered bytes, from minBacklogBytes to maxOutputBytes.
	for _, expected := range []int{1, 2, 4, 7, 14, 26, 27} {
		f.relays[0].datagrams = nil
		f.senderWrapper.Post(func(machine.Time) {
			for index := range 200 {
				f.senderWrapper.Send(relayAddresses[0], buildDatagram(index))
			}
		})
		f.RunFor(16 * latency)
		// The wrapper adds receipt requests of its own.
		f.relays[0].datagrams = slices.DeleteFunc(f.relays[0].datagrams, func(datagram []byte) bool { return wire.Type(datagram[0]) == wire.TypeReceiptRequest })
		if actual := len(f.relays[0].datagrams); actual != expected {
			t.Fatalf("received %d datagrams, expected %d", actual, expected)
		}
		for index, datagram := range f.relays[0].datagrams {
			if !bytes.Equal(datagram, buildDatagram(index)) {
				t.Fatalf("datagram %d is corrupt", index)
			}
		}
	}
}

func TestTCPPeerGetsNoDatagramOfUDPPeerWithSameAddress(t *testing.T) {
	f := newFixture(t)
	socket := f.connectSocket(senderAddress, relayAddresses[0])
	if f.sendAttaches(0, sendInterval); socket.GetReceivedBytes() != 0 || len(f.sender.datagrams) != 1 {
		t.Fatalf("the TCP peer received %d bytes and the UDP peer %d datagrams", socket.GetReceivedBytes(), len(f.sender.datagrams))
	}
}

func TestRelayResetsInvalidConnections(t *testing.T) {
	for name, test := range map[string]struct {
		input   []byte
		timeout time.Duration
	}{
		"HTTP request":     {[]byte("GET / HTTP/1.1\r\n"), 0},
		"gateway control":  {appendFrame(nil, []byte{byte(wire.FirstRelayControlType)}), 0},
		"incomplete frame": {[]byte{1}, attachTimeout},
		"never attached":   {appendFrame(nil, []byte{byte(wire.TypeData)}), attachTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			socket := f.connectSocket(senderAddress, relayAddresses[0])
			for range 1 + test.timeout/time.Second {
				_, _ = socket.Write([][]byte{test.input}) // It fails after the reset.
				f.RunFor(time.Second)
			}
			if !isReset(socket) {
				t.Fatal("the connection is still open")
			}
		})
	}
}

func TestRelayLimitsConnections(t *testing.T) {
	for name, test := range map[string]struct {
		firstIP       string
		variesIP      bool
		expectedCount int
	}{
		"one IPv4 address": {"192.0.2.1", false, maxHostConnectionCount},
		"one IPv6 prefix":  {"2001:db8::1", true, maxHostConnectionCount},
		"many addresses":   {"198.18.0.1", true, maxRelayConnectionCount},
	} {
		t.Run(name, func(t *testing.T) {
			f, ip, openCount := newFixture(t), netip.MustParseAddr(test.firstIP), 0
			for index := range uint16(maxRelayConnectionCount + 10) {
				socket := f.connectSocket(netip.AddrPortFrom(ip, 1+index), relayAddresses[0])
				if f.RunFor(2 * latency); !isReset(socket) {
					openCount++
				}
				if test.variesIP {
					ip = ip.Next()
				}
			}
			if openCount != test.expectedCount {
				t.Fatalf("%d connections were accepted, expected %d", openCount, test.expectedCount)
			}
		})
	}
}

// A relay moves an attachment to the source of the last Attach, and challenges any other source.
func TestRelayIsProbedAfterUDPOvertakesAnAttachOverTCP(t *testing.T) {
	f := newFixture(t)
	f.isUDPBlocked, f.tcpLatency = true, latency+time.Millisecond
	sendAttach := func(machine.Time) { f.senderWrapper.Send(relayAddresses[0], attachRequest) }
	for index := range 8 {
		f.process.Schedule(time.Duration(index)*sendInterval, func(machine.Time) { f.senderWrapper.Post(sendAttach) })
	}
	if !f.RunUntil(3*time.Second, func() bool { c := f.senderWrapper.byPeer[relayAddresses[0]]; return c != nil && c.socket != nil }) {
		t.Fatal("the sender established no connection")
	}
	f.isUDPBlocked = false
	f.senderWrapper.Post(sendAttach)
	f.RunFor(10 * latency)
	if len(f.senderWrapper.connections) > 0 || f.relays[0].isLastSourceTCP() {
		t.Fatalf("%d connections, and the relay's sources are %v; expected none, and UDP last", len(f.senderWrapper.connections), f.relays[0].sources)
	}
}
