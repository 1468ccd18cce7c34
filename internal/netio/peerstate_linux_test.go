//go:build !portable

package netio

import (
	"testing"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

func TestSocketSeesAFINBehindAFullBuffer(t *testing.T) {
	pair := openSocketPair(t, "accepted")
	requireValue(0, requireValue(pair.peer.(tcpPeer).SyscallConn()).Control(func(fd uintptr) {
		for err := error(nil); err == nil; {
			_, err = unix.Write(int(fd), make([]byte, 1<<16))
		}
	}))
	callOnLoop(t, pair.loop, func() {
		inspector := pair.socket.(machine.PeerInspector)
		wasClosing := inspector.IsPeerClosing()
		requireValue(0, pair.peer.CloseWrite())
		if isClosing := inspector.IsPeerClosing(); wasClosing || !isClosing {
			t.Errorf("IsPeerClosing is %t before the peer's CloseWrite and %t after it", wasClosing, isClosing)
		}
	})
}
