package netio

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

func TestDialFailures(t *testing.T) {
	fd := requireValue(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(fd)
	requireValue(0, unix.Bind(fd, &unix.SockaddrInet4{Addr: loopbackAddress.Addr().As4()}))
	address := netip.AddrPortFrom(loopbackAddress.Addr(), uint16(requireValue(unix.Getsockname(fd)).(*unix.SockaddrInet4).Port))
	loop := startLoop(t)
	checkDial := func(source netip.Addr, timeout time.Duration, expected error) {
		t.Helper()
		results := make(chan error, 1)
		callOnLoop(t, loop, func() {
			if loop.DialTCP(address, source, timeout, func(_ machine.Time, _ machine.Socket, err error) { results <- err }); len(results) > 0 {
				t.Error("done ran inside DialTCP")
			}
		})
		if err := receiveValue(t, results); !errors.Is(err, expected) || err != nil && strings.Contains(err.Error(), "127.0.0.1") {
			t.Errorf("dial returned %v, expected %v without an address", err, expected)
		}
	}
	callOnLoop(t, loop, func() {
		loop.DialTCP(address, netip.Addr{}, 1, func(machine.Time, machine.Socket, error) { t.Error("done ran after cancel") })()
	})
	checkDial(netip.Addr{}, testTimeout, syscall.ECONNREFUSED)
	checkDial(netip.IPv6Loopback(), testTimeout, syscall.EAFNOSUPPORT)
	// One connection fills the accept queue, and the kernel then drops every SYN.
	requireValue(0, unix.Listen(fd, 0))
	checkDial(netip.Addr{}, testTimeout, nil)
	checkDial(netip.Addr{}, 50*time.Millisecond, os.ErrDeadlineExceeded)
}

func TestKilledProcessResetsItsSockets(t *testing.T) {
	const addressVariable = "NETIO_TEST_PEER_ADDRESS"
	if address := os.Getenv(addressVariable); address != "" {
		loop := requireValue(NewLoop(LoopConfig{}))
		loop.DialTCP(netip.MustParseAddrPort(address), netip.Addr{}, testTimeout, func(_ machine.Time, socket machine.Socket, err error) {
			requireValue(requireValue(socket, err).Write([][]byte{{1}}))
		})
		runLoop(t, loop)
		time.Sleep(testTimeout)
		return
	}
	for _, sendsFIN := range []bool{false, true} {
		listener, address := listenPeerTCP(t)
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), addressVariable+"="+address.String())
		requireValue(0, child.Start())
		peer := preparePeer(t, requireValue(listener.AcceptTCP()))
		requireValue(peer.Read(make([]byte, 1)))
		if sendsFIN {
			requireValue(0, peer.CloseWrite())
		}
		_, _ = child.Process.Kill(), child.Wait()
		if _, err := peer.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("sendsFIN=%v: peer read %v, expected a reset", sendsFIN, err)
		}
	}
}

func TestClientOfAListenerWithSmallSegmentsSendsSmallPackets(t *testing.T) {
	listener := requireValue(ListenWithSmallSegments(loopbackAddress))
	defer listener.Close()
	client := preparePeer(t, requireValue(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))))
	requireValue(0, requireValue(client.SyscallConn()).Control(func(fd uintptr) {
		if size := requireValue(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)); size > 960 {
			t.Errorf("segment size = %d, expected at most 960", size)
		}
	}))
}
