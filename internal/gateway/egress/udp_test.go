package egress

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

type mockDatagram struct{ address, payload string }

type mockPacketConn struct {
	sent, incoming chan mockDatagram
	closed         chan struct{}
}

func (c *mockPacketConn) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	select {
	case datagram := <-c.incoming:
		return copy(buffer, datagram.payload), netip.MustParseAddrPort(datagram.address), nil
	case <-c.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (c *mockPacketConn) WriteToUDPAddrPort(payload []byte, destination netip.AddrPort) (int, error) {
	c.sent <- mockDatagram{destination.String(), string(payload)}
	return len(payload), nil
}

func (c *mockPacketConn) Close() error {
	close(c.closed)
	return nil
}

// udpFlow is the gateway's side of an association.
type udpFlow struct {
	*fixture
	conn     *mockPacketConn
	socket   machine.Socket
	received chan []byte
	ended    chan error
}

func openUDPFlow(t *testing.T) *udpFlow {
	flow := &udpFlow{
		fixture: newFixture(t, Config{}), received: make(chan []byte, 8), ended: make(chan error, 1),
		conn: &mockPacketConn{make(chan mockDatagram, 8), make(chan mockDatagram, 8), make(chan struct{})},
	}
	flow.listenUDP = func(netip.Addr) (packetConn, error) { return flow.conn, nil }
	flow.socket = flow.dialTarget(wire.Target{Network: wire.NetworkUDP}).socket
	flow.loop.Post(func(machine.Time) { flow.socket.SetHandler(flow) })
	return flow
}

func (f *udpFlow) HandleSocketEvents(machine.Time, machine.SocketEvents) {
	buffer := make([]byte, 1024)
	if count, err := f.socket.Read([][]byte{buffer}); err == nil {
		f.received <- buffer[:count]
	} else if !errors.Is(err, machine.ErrWouldBlock) {
		f.socket.Close()
		f.ended <- err
	}
}

func (f *udpFlow) writeBytes(data []byte) {
	f.loop.Post(func(machine.Time) { _, _ = f.socket.Write([][]byte{data}) })
}

func encodeFrame(host string, port uint16, payload string) []byte {
	encoded, _ := udpframe.Frame{Host: host, Port: port, Payload: []byte(payload)}.Append(nil)
	return encoded
}

func TestUDPPolicyAppliesToEachDatagram(t *testing.T) {
	flow := openUDPFlow(t)
	flow.writeBytes(encodeFrame("192.0.2.1", 53, "first"))
	flow.writeBytes(encodeFrame("10.0.0.1", 53, "private"))
	flow.writeBytes(encodeFrame("name/127.0.0.1", 53, "loopback"))
	flow.writeBytes(encodeFrame("unknown", 53, "unresolved"))
	flow.writeBytes(encodeFrame("name/192.0.2.2", 25, "denied port"))
	flow.writeBytes(encodeFrame("name/192.0.2.2", 443, "last"))
	for _, expected := range []mockDatagram{{"192.0.2.1:53", "first"}, {"192.0.2.2:443", "last"}} {
		if actual := receiveValue(t, flow.conn.sent); actual != expected {
			t.Errorf("sent %v, expected %v", actual, expected)
		}
	}
	flow.conn.incoming <- mockDatagram{"192.0.2.3:53", "unsolicited"}
	flow.conn.incoming <- mockDatagram{"10.0.0.1:53", "private"}
	flow.conn.incoming <- mockDatagram{"[::ffff:192.0.2.1]:53", "reply"}
	if actual, expected := receiveValue(t, flow.received), encodeFrame("192.0.2.1", 53, "reply"); !bytes.Equal(actual, expected) {
		t.Errorf("received %q, expected %q", actual, expected)
	}
	flow.loop.Post(func(machine.Time) { _ = flow.socket.CloseWrite() })
	if err := receiveValue(t, flow.ended); !errors.Is(err, io.EOF) {
		t.Errorf("flow ended with %v, expected EOF", err)
	}
	receiveValue(t, flow.conn.closed)
}

func TestOversizedFrameResetsUDPFlow(t *testing.T) {
	flow := openUDPFlow(t)
	flow.writeBytes(bytes.Repeat([]byte{1}, 2*udpframe.MaxEncodedSize))
	if err := receiveValue(t, flow.ended); errors.Is(err, io.EOF) {
		t.Error("flow ended with EOF, expected a reset")
	}
	receiveValue(t, flow.conn.closed)
}

func TestResetClosesUDPSocket(t *testing.T) {
	flow := openUDPFlow(t)
	flow.loop.Post(func(machine.Time) { flow.socket.Reset() })
	receiveValue(t, flow.conn.closed)
}

func (f *udpFlow) expectDatagram(host string, port uint16, expectedAddress string) {
	f.t.Helper()
	f.writeBytes(encodeFrame(host, port, "payload"))
	if actual := receiveValue(f.t, f.conn.sent); actual.address != expectedAddress {
		f.t.Errorf("the datagram for %s went to %s, expected %s", host, actual.address, expectedAddress)
	}
}

func TestUnansweredNameDelaysNoOtherDatagram(t *testing.T) {
	flow := openUDPFlow(t)
	flow.writeBytes(bytes.Repeat(encodeFrame("slow", 443, "payload"), 2*maxWaitingFrameCount))
	flow.expectDatagram("192.0.2.1", 443, "192.0.2.1:443")
	flow.expectDatagram("slow6/192.0.2.2", 443, "192.0.2.2:443")
	flow.loop.Post(func(machine.Time) { flow.socket.Reset() })
}

func TestAssociationKeepsTheAddressOfAName(t *testing.T) {
	flow := openUDPFlow(t)
	flow.expectDatagram("rotating", 443, "192.0.2.1:443")
	flow.expectDatagram("Rotating.", 444, "192.0.2.1:444")
	flow.loop.Post(func(machine.Time) { flow.socket.Reset() })
}

func TestReplyHasTheRequestedName(t *testing.T) {
	knownbug.ExpectFailure(t, "field-14", "the reply lacks the name", func(t *testing.T) {
		flow := openUDPFlow(t)
		flow.expectDatagram("rotating", 443, "192.0.2.1:443")
		flow.conn.incoming <- mockDatagram{"192.0.2.1:443", "reply"}
		if actual := receiveValue(t, flow.received); !bytes.Equal(actual, encodeFrame("rotating", 443, "reply")) {
			t.Errorf("the reply lacks the name: %q", actual)
		}
		flow.resetSockets(flow.socket)
	})
}
