//go:build !portable

package netio

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/testing/knownbug"
)

// Linux wakes a writer once a third of its send buffer has drained. At 4 kB/s that must take under nginx's 60 s.
func TestNearbyWriterWithBBRKeepsASmallSendBuffer(t *testing.T) {
	const maxSendBufferBytes = 3 * 60 * 4000
	knownbug.AllowFailure(t, "known-2", "the writer's send buffer has", func(t *testing.T) {
		pair := openSocketPair(t, "dialed")
		rawPeer := requireValue(pair.peer.(tcpPeer).SyscallConn())
		// A kernel without BBR keeps its default algorithm.
		requireValue(0, rawPeer.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") }))
		size, data := 0, make([]byte, 4<<20)
		for range 10 {
			requireValue(0, rawPeer.Control(func(fd uintptr) {
				_, _ = unix.Write(int(fd), data)
				size = requireValue(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF))
			}))
			time.Sleep(batchDuration)
			callOnLoop(t, pair.loop, func() { _, _ = pair.socket.Read([][]byte{data[:initialReadWindow]}) })
		}
		if size > maxSendBufferBytes {
			t.Errorf("the writer's send buffer has %d bytes, expected at most %d", size, maxSendBufferBytes)
		}
	})
}
