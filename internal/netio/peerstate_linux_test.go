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
		requireValue(pair.socket.Write([][]byte{make([]byte, 5)}))
		requireValue(pair.peer.Read(make([]byte, 2)))
		before := inspector.InspectPeer()
		requireValue(0, pair.peer.CloseWrite())
		if after := inspector.InspectPeer(); before != (machine.PeerState{IsKnown: true, UnreadBytes: 3}) || !after.IsClosing || !after.IsKnown {
			t.Errorf("InspectPeer returns %+v before the peer's CloseWrite and %+v after it", before, after)
		}
	})
}
