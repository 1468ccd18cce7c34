package browsertls

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/netio/tlssocket"
	"lirra.example/lirra/internal/wire"
)

const testTimeout, contactResponseSize = 30 * time.Second, 8 << 20

var relayKey = wire.PublicKey{1, 2, 3}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// streamEnd writes output and collects input. With isEcho, the input becomes output.
type streamEnd struct {
	socket        machine.Socket
	input, output []byte
	isEcho        bool
	// done receives the input once it has expectedSize bytes, or the socket has failed.
	expectedSize int
	done         chan []byte
}

func (e *streamEnd) HandleSocketEvents(machine.Time, machine.SocketEvents) {
	var err error
	for buffer := make([]byte, 5000); err == nil; {
		var count int
		if count, err = e.socket.Read([][]byte{buffer}); e.isEcho {
			e.output = append(e.output, buffer[:count]...)
		} else {
			e.input = append(e.input, buffer[:count]...)
		}
	}
	if e.done != nil && (len(e.input) == e.expectedSize || !errors.Is(err, machine.ErrWouldBlock)) {
		e.done <- e.input
		e.done = nil
	}
	for err = nil; err == nil && len(e.output) > 0; {
		var count int
		count, err = e.socket.Write([][]byte{e.output[:min(len(e.output), 32<<10)]})
		e.output = e.output[count:]
	}
}

// startEchoRelay returns a running loop, and the address at which it echoes the bytes of the senders that know relayKey.
func startEchoRelay(t *testing.T) (*netio.Loop, netip.AddrPort) {
	loop := requireValue(netio.NewLoop(netio.LoopConfig{}))
	server := requireValue(tlssocket.NewServer(loop, relayKey))
	server.ServeContact = func(stream io.ReadWriter) { _, _ = stream.Write(make([]byte, contactResponseSize)) }
	listener := requireValue(loop.ListenTCP(netip.MustParseAddrPort("127.0.0.1:0"), func(now machine.Time, socket machine.Socket, remote netip.AddrPort) {
		if secured := server.Accept(t.Context(), now, socket, remote.Addr()); secured != nil {
			secured.SetHandler(&streamEnd{socket: secured, isEcho: true})
		}
	}))
	var group sync.WaitGroup
	group.Go(func() { _ = loop.Run(t.Context()) })
	t.Cleanup(group.Wait)
	return loop, listener.GetLocalAddress()
}

// exchangeBytes sends content to a relay, and returns what it has received within timeout.
func exchangeBytes(t *testing.T, loop *netio.Loop, address netip.AddrPort, key wire.PublicKey, content []byte, timeout time.Duration) []byte {
	dialer := &RelayDialer{Dialer: NewDialer(&netio.NAT64{}, 0), Context: t.Context(), Loop: loop, GetKey: func(netip.AddrPort) wire.PublicKey { return key }}
	done := make(chan []byte, 1)
	end := &streamEnd{output: content, expectedSize: len(content), done: done}
	loop.Call(func(machine.Time) {
		dialer.DialTCP(address, netip.Addr{}, testTimeout, func(_ machine.Time, socket machine.Socket, err error) {
			if end.socket = socket; err != nil {
				t.Errorf("DialTCP: %v", err)
				close(done)
				return
			}
			socket.SetHandler(end)
		})
	})
	select {
	case received := <-done:
		return received
	case <-time.After(timeout):
		var received []byte
		loop.Call(func(machine.Time) { received = bytes.Clone(end.input) })
		return received
	}
}

func TestRelayConnectionCarriesMoreThanItsBuffers(t *testing.T) {
	loop, address := startEchoRelay(t)
	content := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if received := exchangeBytes(t, loop, address, relayKey, content, testTimeout); !bytes.Equal(received, content) {
		t.Errorf("received %d bytes, expected the %d that were sent", len(received), len(content))
	}
}

func TestRelaySendsNothingWithoutTheProofOfItsKey(t *testing.T) {
	loop, address := startEchoRelay(t)
	if received := exchangeBytes(t, loop, address, wire.PublicKey{9}, []byte("request"), time.Second); len(received) > 0 {
		t.Errorf("a sender with another key received %q", received)
	}
	connect := func() *tls.Conn {
		stream := requireValue(tls.Dial("tcp", address.String(), &tls.Config{InsecureSkipVerify: true}))
		t.Cleanup(func() { _ = stream.Close() })
		return stream
	}
	first, second := connect(), connect()
	state := first.ConnectionState()
	request := append(requireValue(tlssocket.BuildPreface(relayKey, state.ExportKeyingMaterial, tlssocket.PurposeFrames)), "request"...)
	requireValue(first.Write(request))
	requireValue(io.ReadFull(first, make([]byte, len("request"))))
	requireValue(second.Write(request))
	_ = second.SetReadDeadline(time.Now().Add(time.Second))
	if count, err := second.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the proof of another connection got %d bytes and %v, expected silence", count, err)
	}
}

func TestRelayLimitsTheHandshakesOfAHost(t *testing.T) {
	_, address := startEchoRelay(t)
	for range 1000 {
		stream, err := tls.Dial("tcp", address.String(), &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			return
		}
		_ = stream.Close()
	}
	t.Error("the relay accepted 1,000 consecutive handshakes of one host")
}

func TestCanceledAndSilentDialsReleaseTheirSockets(t *testing.T) {
	loop, _ := startEchoRelay(t)
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialer := &RelayDialer{Dialer: NewDialer(&netio.NAT64{}, 0), Context: context.Background(), Loop: loop, GetKey: func(netip.AddrPort) wire.PublicKey { return relayKey }}
	for _, isCanceled := range []bool{true, false} {
		var cancel func()
		results, timeout := make(chan error, 1), 2*time.Second
		if isCanceled {
			timeout = time.Hour
		}
		loop.Call(func(machine.Time) {
			cancel = dialer.DialTCP(listener.Addr().(*net.TCPAddr).AddrPort(), netip.Addr{}, timeout, func(_ machine.Time, _ machine.Socket, err error) { results <- err })
		})
		server := requireValue(listener.Accept())
		_ = server.SetDeadline(time.Now().Add(testTimeout))
		if requireValue(server.Read(make([]byte, 1))); isCanceled {
			loop.Call(func(machine.Time) { cancel() })
		} else if <-results == nil {
			t.Error("a handshake with a silent server has succeeded")
		}
		if _, err := io.Copy(io.Discard, server); errors.Is(err, os.ErrDeadlineExceeded) || len(results) > 0 {
			t.Errorf("isCanceled = %t: the server's read ended with %v, and %d results remain", isCanceled, err, len(results))
		}
		_ = server.Close()
	}
}

func TestContactGetsAResponseLargerThanTheBuffers(t *testing.T) {
	_, address := startEchoRelay(t)
	socket := requireValue(net.Dial("tcp", address.String()))
	defer socket.Close()
	stream := requireValue(NewDialer(&netio.NAT64{}, 0).StartRelayContact(t.Context(), socket, relayKey))
	if count, err := io.ReadFull(stream, make([]byte, contactResponseSize)); err != nil {
		t.Errorf("received %d bytes and %v", count, err)
	}
}
