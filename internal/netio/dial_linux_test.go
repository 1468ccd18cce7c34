//go:build !portable

package netio

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

// dialMany starts dialCount connections to one listener, cancels the second, and returns the others' errors.
func dialMany(t *testing.T, ports portRange, dialCount int) (failures []error) {
	loop, results := startLoop(t), make(chan error, dialCount)
	_, address := listenPeerTCP(t)
	callOnLoop(t, loop, func() {
		loop.poller.ports = ports
		for index := range dialCount {
			if cancel := loop.DialTCP(address, netip.Addr{}, testTimeout, func(_ machine.Time, _ machine.Socket, err error) { results <- err }); index == 1 {
				cancel()
			}
		}
	})
	for range dialCount - 1 {
		if err := receiveValue(t, results); err != nil {
			failures = append(failures, err)
		}
	}
	waitUntil(t, loop, func() bool { return len(loop.poller.connectQueues) == 0 })
	return failures
}

func TestConnectSearchesOnlyTheGivenPorts(t *testing.T) {
	ports := getPortRange()
	if ports == (portRange{}) {
		t.Skip("the kernel has no IP_LOCAL_PORT_RANGE")
	}
	const portCount, dialCount = 8, 20
	failures := dialMany(t, portRange{ports.first, ports.first + portCount - 1}, dialCount)
	if len(failures) < dialCount-1-portCount || !errors.Is(failures[0], unix.EADDRNOTAVAIL) {
		t.Errorf("%d dials with %d ports failed with %v, expected EADDRNOTAVAIL for the excess", dialCount-1, portCount, failures)
	}
}

func TestConnectWithoutPortRangeOption(t *testing.T) {
	if failures := dialMany(t, portRange{}, 50); len(failures) > 0 {
		t.Errorf("dials failed with %v", failures)
	}
}

func TestEveryTCPSocketHasKeepalives(t *testing.T) {
	for _, kind := range []string{"adopted", "dialed", "accepted"} {
		fd := openSocketPair(t, kind).socket.(*tcpSocket).fd
		isEnabled := requireValue(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE)) != 0
		if idleSeconds := requireValue(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)); !isEnabled || idleSeconds != 15 {
			t.Errorf("%s: SO_KEEPALIVE = %t and TCP_KEEPIDLE = %d, expected true and 15", kind, isEnabled, idleSeconds)
		}
	}
}

func TestLoopWithoutPeerTimeoutWatchesNoPeer(t *testing.T) {
	for _, hasNoPeerTimeout := range []bool{false, true} {
		loop := requireValue(NewLoop(LoopConfig{HasNoPeerTimeout: hasNoPeerTimeout}))
		local, _ := connectTCPPair(t)
		socket := requireValue(loop.AdoptTCP(local)).(*tcpSocket)
		requireValue(socket.Write([][]byte{{0}}))
		hasKeepalive := requireValue(unix.GetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE)) != 0
		hasTimer := loop.timers.GetNextDeadline() != machine.Never
		if hasKeepalive == hasNoPeerTimeout || hasTimer == hasNoPeerTimeout {
			t.Errorf("HasNoPeerTimeout = %t: SO_KEEPALIVE = %t, and the peer timer is scheduled = %t", hasNoPeerTimeout, hasKeepalive, hasTimer)
		}
		loop.Close()
	}
}

func TestOnlyUnansweredSegmentsCauseAPeerTimeout(t *testing.T) {
	for info, expected := range map[unix.TCPInfo]bool{
		{Last_ack_recv: 61_000, Retransmits: 7}: true,
		{Last_ack_recv: 300_000, Probes: 3}:     true,
		{Last_ack_recv: 30_000, Retransmits: 7}: false,
		{Last_ack_recv: 120_000, Probes: 1}:     false,
	} {
		if isPeerSilent(&info) != expected {
			t.Errorf("isPeerSilent is not %t after %d ms, %d retransmissions and %d probes", expected, info.Last_ack_recv, info.Retransmits, info.Probes)
		}
	}
}

func TestWindowBudgetBoundsAllWindows(t *testing.T) {
	const limit = 4 << 20
	budget, sizes, extraBytes := windowBudget{limit, limit}, make([]int, 100), 0
	for index := range sizes {
		sizes[index] = budget.resizeWindow(0, maxReadWindow)
		extraBytes += sizes[index] - minReceiveBuffer
	}
	for _, size := range sizes {
		budget.resizeWindow(size, 0)
	}
	if extraBytes > limit || sizes[0] < limit/2 || budget.freeBytes != limit {
		t.Errorf("granted %d bytes, %d to the first window, and freed %d of %d", extraBytes, sizes[0], budget.freeBytes, limit)
	}
}

func TestGrownWindowIsAdvertisedAndUnlocked(t *testing.T) {
	const size = 1 << 20
	for _, kind := range []string{"dialed", "accepted"} {
		pair := openSocketPair(t, kind)
		callOnLoop(t, pair.loop, func() {
			socket := pair.socket.(*tcpSocket)
			socket.buffers.roundTrip = time.Second / roundTripsPerWindow
			socket.buffers.window.recordRead(pair.loop.now.Add(-time.Second), size, true)
			_, _ = socket.Read([][]byte{{0}})
			if locks, _ := unix.GetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK); locks != 0 {
				t.Errorf("%s: SO_BUF_LOCK = %d after a read, expected 0", kind, locks)
			}
			if clamp := requireValue(unix.GetsockoptInt(socket.fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP)); clamp < size/2 {
				t.Errorf("%s: TCP_WINDOW_CLAMP = %d for a window of %d bytes", kind, clamp, size)
			}
		})
	}
}

func TestSlowReadsShrinkTheWindowButNotTheBuffer(t *testing.T) {
	pair := openSocketPair(t, "dialed")
	callOnLoop(t, pair.loop, func() {
		socket, start := pair.socket.(*tcpSocket), pair.loop.now.Add(-time.Minute)
		socket.buffers.window.markReadable(start)
		socket.buffers.window.recordRead(start, 2*initialReadWindow, false)
		_, _ = socket.Read([][]byte{{0}})
		clamp := requireValue(unix.GetsockoptInt(socket.fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP))
		bufferSize := requireValue(unix.GetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_RCVBUF))
		if clamp != minReadWindow || bufferSize != initialReadWindow {
			t.Errorf("TCP_WINDOW_CLAMP = %d and SO_RCVBUF = %d, expected %d and %d", clamp, bufferSize, minReadWindow, initialReadWindow)
		}
		socket.Reset()
		if budget := pair.loop.poller.windowBudget; budget.freeBytes != budget.totalBytes {
			t.Errorf("freeBytes = %d after Reset, expected %d", budget.freeBytes, budget.totalBytes)
		}
	})
}
