//go:build !portable

package netio

import (
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/closedport"
)

// connectRawSocket returns a connected blocking socket and its peer.
func connectRawSocket(t *testing.T, listener *net.TCPListener) (int, *net.TCPConn) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = unix.Connect(fd, &unix.SockaddrInet4{Port: listener.Addr().(*net.TCPAddr).Port, Addr: [4]byte{127, 0, 0, 1}})
	}
	if err != nil && !errors.Is(err, unix.EINTR) {
		t.Fatal(err)
	}
	peer, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = unix.Close(fd), peer.Close() })
	return fd, peer
}

func waitForPollEvent(fd int, event int16) {
	for descriptors := []unix.PollFd{{Fd: int32(fd), Events: event}}; descriptors[0].Revents&event == 0; time.Sleep(time.Millisecond) {
		_, _ = unix.Poll(descriptors, 0)
	}
}

// After a reset whose error has been taken, a read returns EOF, so only the counters can tell the endings apart.
func TestInspectReportsEveryEndingExactly(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for combination := range 1 << 6 {
		hasBit := func(index int) bool { return combination>>index&1 != 0 }
		hasUnread, hasPeerFIN, hasOwnFIN, hasMark, hasReset, isErrorTaken := hasBit(0), hasBit(1), hasBit(2), hasBit(3), hasBit(4), hasBit(5)
		if hasOwnFIN && !hasMark || hasReset && hasOwnFIN && hasPeerFIN || isErrorTaken && !hasReset {
			continue
		}
		t.Run(fmt.Sprintf("%06b", combination), func(t *testing.T) {
			fd, peer := connectRawSocket(t, listener)
			expected := machine.SocketState{ReadBytes: 10, WrittenBytes: 7, HasUnreadBytes: hasUnread, HasReceivedFIN: hasPeerFIN, HasWrittenFIN: hasOwnFIN, HasFailed: hasReset}
			if hasUnread {
				expected.ReadBytes = 4
			}
			_, _ = peer.Write(make([]byte, 10))
			waitForPollEvent(fd, unix.POLLIN)
			_, _ = unix.Read(fd, make([]byte, expected.ReadBytes))
			_, _ = unix.Write(fd, make([]byte, expected.WrittenBytes))
			_, _ = io.ReadFull(peer, make([]byte, expected.WrittenBytes))
			if hasOwnFIN {
				_ = unix.Shutdown(fd, unix.SHUT_WR)
				_, _ = peer.Read(make([]byte, 1))
			}
			if hasPeerFIN {
				_ = peer.CloseWrite()
				waitForPollEvent(fd, unix.POLLRDHUP)
			}
			if hasReset {
				_, _ = peer.SetLinger(0), peer.Close()
				waitForPollEvent(fd, unix.POLLERR)
			}
			if isErrorTaken {
				_, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
			}
			var finalMark uint64
			if hasMark {
				finalMark = expected.WrittenBytes + 1
			}
			// The process that inspects a socket may crash too.
			for range 2 {
				inherited := NewInheritedTCP(fd)
				if state, err := inherited.Inspect(finalMark); err != nil || state != expected {
					t.Fatalf("state = %+v, %v, expected %+v", state, err, expected)
				}
				if destination := inherited.GetDestination(); destination.String() != listener.Addr().String() {
					t.Fatalf("destination = %v, expected %v", destination, listener.Addr())
				}
			}
		})
	}
}

func TestInspectTellsAFailedConnectFromNone(t *testing.T) {
	fd := requireValue(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0))
	defer unix.Close(fd)
	address := closedport.ReserveAddress(t)
	if state, err := NewInheritedTCP(fd).Inspect(0); err != nil || !state.IsUnconnected {
		t.Fatalf("state before the connect = %+v, %v, expected IsUnconnected", state, err)
	}
	_ = unix.Connect(fd, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	waitForPollEvent(fd, unix.POLLERR)
	state, err := NewInheritedTCP(fd).Inspect(0)
	if code, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR); err != nil || state.IsUnconnected || code != int(unix.ECONNREFUSED) {
		t.Fatalf("state after a refusal = %+v, %v with error %d, expected the refusal to remain", state, err, code)
	}
}
