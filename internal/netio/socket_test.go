package netio

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

type peerConn interface {
	net.Conn
	CloseWrite() error
	Abort()
}

type tcpPeer struct{ *net.TCPConn }

func (p tcpPeer) Abort() {
	_ = p.SetLinger(0)
	_ = p.Close()
}

// socketPair is a machine.Socket and the blocking connection at its other end.
type socketPair struct {
	loop   *Loop
	socket machine.Socket
	peer   peerConn
}

func listenPeerTCP(t testing.TB) (*net.TCPListener, netip.AddrPort) {
	listener := requireValue(net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(loopbackAddress)))
	t.Cleanup(func() { _ = listener.Close() })
	_ = listener.SetDeadline(time.Now().Add(testTimeout))
	return listener, listener.Addr().(*net.TCPAddr).AddrPort()
}

func preparePeer[T net.Conn](t testing.TB, conn T) T {
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	return conn
}

func connectTCPPair(t testing.TB) (local, peer *net.TCPConn) {
	listener, address := listenPeerTCP(t)
	local = requireValue(net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(address)))
	return local, preparePeer(t, requireValue(listener.AcceptTCP()))
}

func openSocketPair(t testing.TB, kind string) socketPair {
	pair, sockets := socketPair{loop: requireValue(NewLoop(LoopConfig{}))}, make(chan machine.Socket, 1)
	switch kind {
	case "pipe":
		socket, conn := NewPipe(pair.loop.Post)
		sockets <- socket
		pair.peer = preparePeer(t, conn)
	case "adopted":
		local, peer := connectTCPPair(t)
		sockets <- requireValue(pair.loop.AdoptTCP(local))
		pair.peer = tcpPeer{peer}
	case "dialed":
		listener, address := listenPeerTCP(t)
		pair.loop.DialTCP(address, address.Addr(), testTimeout, func(_ machine.Time, socket machine.Socket, err error) { sockets <- requireValue(socket, err) })
		pair.peer = tcpPeer{preparePeer(t, requireValue(listener.AcceptTCP()))}
	case "accepted":
		listener := requireValue(pair.loop.ListenTCP(loopbackAddress, func(_ machine.Time, socket machine.Socket, _ netip.AddrPort) { sockets <- socket }))
		pair.peer = tcpPeer{preparePeer(t, requireValue(net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(listener.GetLocalAddress()))))}
	}
	runLoop(t, pair.loop)
	pair.socket = receiveValue(t, sockets)
	return pair
}

func runForEachSocketKind(t *testing.T, test func(t *testing.T, pair socketPair)) {
	for _, kind := range []string{"pipe", "adopted", "dialed", "accepted"} {
		t.Run(kind, func(t *testing.T) { test(t, openSocketPair(t, kind)) })
	}
}

// echoHandler echoes a socket's bytes, and relies on every event that machine.Socket promises.
type echoHandler struct {
	socket                        machine.Socket
	buffer                        [100_000]byte
	pending                       []byte
	readable, blocked, peerClosed bool
}

func (h *echoHandler) HandleSocketEvents(_ machine.Time, events machine.SocketEvents) {
	h.readable = h.readable || events&machine.Readable != 0
	h.blocked = h.blocked && events&machine.Writable == 0
	h.peerClosed = h.peerClosed || events&machine.PeerClosed != 0
	for !h.blocked && (h.readable || len(h.pending) > 0) {
		if split := len(h.pending) / 3; len(h.pending) > 0 {
			count, _ := h.socket.Write([][]byte{h.pending[:split], h.pending[split:]})
			h.pending, h.blocked = h.pending[count:], count < len(h.pending)
			continue
		}
		count, err := h.socket.Read([][]byte{h.buffer[:777], nil, h.buffer[777:]})
		if errors.Is(err, io.EOF) {
			h.socket.Close()
		}
		h.pending, h.readable = h.buffer[:count], err == nil && (count == len(h.buffer) || h.peerClosed)
	}
}

// fillSocket writes until the socket blocks, and returns the byte count.
func (p socketPair) fillSocket(t *testing.T) (total int) {
	callOnLoop(t, p.loop, func() {
		for buffers := [][]byte{make([]byte, 1<<16)}; ; {
			count, err := p.socket.Write(buffers)
			if total += count; err != nil {
				return
			}
		}
	})
	return total
}

func (p socketPair) waitForEvents(t *testing.T, expected machine.SocketEvents) {
	t.Helper()
	var seen machine.SocketEvents
	callOnLoop(t, p.loop, func() {
		if p.socket.SetHandler(handlerFunc(func(events machine.SocketEvents) { seen |= events })); seen != 0 {
			t.Error("the handler ran inside SetHandler")
		}
	})
	waitUntil(t, p.loop, func() bool { return seen&expected == expected })
}

func isFatal(err error) bool {
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, machine.ErrWouldBlock)
}

// checkCallsFail must run on the loop.
func (p socketPair) checkCallsFail(t *testing.T) {
	_, readError := p.socket.Read([][]byte{{0}})
	_, writeError := p.socket.Write([][]byte{{0}})
	_, countError := p.socket.GetUnacknowledgedBytes()
	for index, err := range []error{readError, writeError, countError, p.socket.CloseWrite()} {
		if !isFatal(err) {
			t.Errorf("call %d returned %v, expected a fatal error", index, err)
		}
	}
}

func TestEchoEndsWithEOFAfterEveryByte(t *testing.T) {
	runForEachSocketKind(t, func(t *testing.T, pair socketPair) {
		data := generateBytes(16<<20 + 1)
		requireValue(pair.peer.Write(data[:10]))
		pair.waitForEvents(t, machine.Readable)
		callOnLoop(t, pair.loop, func() { pair.socket.SetHandler(&echoHandler{socket: pair.socket}) })
		requireValue(io.ReadFull(pair.peer, make([]byte, 10)))
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			if _, err := pair.peer.Write(data); err == nil {
				_ = pair.peer.CloseWrite()
			}
		})
		time.Sleep(50 * time.Millisecond)
		if echoed, err := io.ReadAll(pair.peer); err != nil || !bytes.Equal(echoed, data) {
			t.Errorf("echo of %d bytes differs: %d bytes, error %v", len(data), len(echoed), err)
		}
	})
}

func TestResetReachesPeer(t *testing.T) {
	runForEachSocketKind(t, func(t *testing.T, pair socketPair) {
		_ = pair.peer.CloseWrite()
		pair.waitForEvents(t, machine.Readable|machine.PeerClosed)
		pair.fillSocket(t)
		callOnLoop(t, pair.loop, func() {
			pair.socket.Reset()
			pair.socket.Close()
			pair.checkCallsFail(t)
		})
		if _, err := io.ReadAll(pair.peer); !machine.HasErrno(err, syscall.ECONNRESET) {
			t.Errorf("peer read ended with %v, expected a reset", err)
		}
	})
}

func TestPeerResetIsSticky(t *testing.T) {
	for _, sendsFIN := range []bool{false, true} {
		runForEachSocketKind(t, func(t *testing.T, pair socketPair) {
			if sendsFIN {
				_ = pair.peer.CloseWrite()
				pair.waitForEvents(t, machine.PeerClosed)
			}
			callOnLoop(t, pair.loop, func() { requireValue(pair.socket.Write([][]byte{{1}})) })
			time.Sleep(10 * time.Millisecond)
			pair.peer.Abort()
			pair.waitForEvents(t, machine.Failed)
			callOnLoop(t, pair.loop, func() { pair.checkCallsFail(t) })
		})
	}
}

func TestResetConsumedByWriteIsNotEOF(t *testing.T) {
	for range 5 {
		runForEachSocketKind(t, func(t *testing.T, pair socketPair) {
			pair.fillSocket(t)
			callOnLoop(t, pair.loop, func() {
				pair.peer.Abort()
				for err := error(nil); !isFatal(err); time.Sleep(time.Millisecond) {
					_, err = pair.socket.Write([][]byte{{1}})
				}
				pair.checkCallsFail(t)
			})
		})
	}
}

func TestUnacknowledgedBytesFollowThePeer(t *testing.T) {
	pair := openSocketPair(t, "adopted")
	_ = pair.peer.(tcpPeer).SetReadBuffer(64 << 10)
	writtenCount := 0
	for range 5 {
		writtenCount += pair.fillSocket(t)
		time.Sleep(10 * time.Millisecond)
	}
	callOnLoop(t, pair.loop, func() {
		err := pair.socket.CloseWrite()
		if count := requireValue(pair.socket.GetUnacknowledgedBytes()); count == 0 || err != nil {
			t.Errorf("%d of %d bytes are unacknowledged at a blocked reader, error %v", count, writtenCount, err)
		}
	})
	if count, err := io.Copy(io.Discard, pair.peer); int(count) != writtenCount || err != nil {
		t.Errorf("peer read %d of %d bytes, error %v", count, writtenCount, err)
	}
	waitUntil(t, pair.loop, func() bool { return requireValue(pair.socket.GetUnacknowledgedBytes()) == 0 })
}

func BenchmarkEcho(b *testing.B) {
	for _, kind := range []string{"pipe", "adopted"} {
		b.Run(kind, func(b *testing.B) {
			pair, data := openSocketPair(b, kind), generateBytes(64<<10)
			callOnLoop(b, pair.loop, func() { pair.socket.SetHandler(&echoHandler{socket: pair.socket}) })
			go func() {
				for err := error(nil); err == nil; {
					_, err = pair.peer.Write(data)
				}
			}()
			b.SetBytes(int64(len(data)))
			for echoed := make([]byte, len(data)); b.Loop(); {
				if requireValue(io.ReadFull(pair.peer, echoed)); !bytes.Equal(echoed, data) {
					b.Fatal("echoed bytes differ")
				}
			}
		})
	}
}

func TestBytesBeforeResetAreReadable(t *testing.T) {
	runForEachSocketKind(t, func(t *testing.T, pair socketPair) {
		requireValue(pair.peer.Write([]byte("413")))
		pair.peer.Abort()
		pair.waitForEvents(t, machine.Failed)
		callOnLoop(t, pair.loop, func() {
			buffer := make([]byte, 10)
			if count, err := pair.socket.Read([][]byte{buffer}); string(buffer[:count]) != "413" {
				t.Errorf("read returned %q and %v, expected the bytes before the reset", buffer[:count], err)
			}
			pair.checkCallsFail(t)
		})
	})
}
