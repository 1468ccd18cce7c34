//go:build !portable

package netio

import (
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

func TestSegmentsThatALockedBufferDroppedArriveWithoutAnotherRead(t *testing.T) {
	pair := openSocketPair(t, "dialed")
	socket, budget := pair.socket.(*tcpSocket), &pair.loop.poller.windowBudget
	rawPeer := requireValue(pair.peer.(tcpPeer).SyscallConn())
	controlPeer := func(control func(fd int)) { requireValue(0, rawPeer.Control(func(fd uintptr) { control(int(fd)) })) }
	var freeBytes int64
	// The writer fills the window while the buffer is locked for a read.
	callOnLoop(t, pair.loop, func() {
		freeBytes = budget.freeBytes
		previousDropCount := socket.prepareRead()
		// A smaller buffer stands for segments that need more memory than the kernel expected.
		requireValue(0, unix.SetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 1))
		for range initialReadWindow / maxSegmentSize {
			controlPeer(func(fd int) { _, _ = unix.Write(fd, make([]byte, maxSegmentSize)) })
		}
		for deadline := time.Now().Add(testTimeout); getMemoryInfo(socket.fd)[unix.SK_MEMINFO_DROPS] == previousDropCount; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Error("the locked buffer dropped no segment")
				break
			}
		}
		socket.finishRead(previousDropCount)
	})
	waitUntil(t, pair.loop, func() (isAcknowledged bool) {
		controlPeer(func(fd int) {
			isAcknowledged = requireValue(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)).Unacked == 0
		})
		return isAcknowledged
	})

	callOnLoop(t, pair.loop, func() {
		socket.buffers.resendDeadline = pair.loop.now
		requireValue(socket.Read([][]byte{make([]byte, 1)}))
		if size := getMemoryInfo(socket.fd)[unix.SK_MEMINFO_RCVBUF]; size != initialReadWindow || budget.freeBytes != freeBytes {
			t.Errorf("after resendDeadline, SO_RCVBUF is %d and freeBytes %d, expected %d and %d", size, budget.freeBytes, initialReadWindow, freeBytes)
		}
	})
}

func TestWritableEventFollowsTheLastUnsentByte(t *testing.T) {
	pair := openSocketPair(t, "accepted")
	socket, writtenBytes, isSent := pair.socket.(*tcpSocket), int64(0), false
	// Small writes stop below the usual limit on unsent bytes, so no short write has requested the event.
	waitUntil(t, pair.loop, func() bool {
		if unsentBytes := requireValue(unix.IoctlGetUint32(socket.fd, unix.SIOCOUTQNSD)); unsentBytes > 0 {
			return requireValue(unix.IoctlGetUint32(socket.fd, unix.SIOCOUTQ)) == unsentBytes
		}
		writtenBytes += int64(requireValue(socket.Write([][]byte{make([]byte, 4000)})))
		return false
	})
	callOnLoop(t, pair.loop, func() {
		socket.SetHandler(handlerFunc(func(events machine.SocketEvents) {
			isSent = isSent || events&machine.Writable != 0 && !socket.HasUnsentBytes()
		}))
		isSent = !socket.HasUnsentBytes()
	})
	requireValue(io.CopyN(io.Discard, pair.peer, writtenBytes))
	waitUntil(t, pair.loop, func() bool { return isSent })
}
