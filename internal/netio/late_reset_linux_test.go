package netio

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

// fillKernelBuffers keeps a later FIN of conn unacknowledged until its peer reads.
func fillKernelBuffers(conn *net.TCPConn) {
	for writtenBytes := 0; writtenBytes == 0; {
		requireValue(0, conn.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
		writtenBytes, _ = conn.Write(make([]byte, 16<<20))
	}
}

func TestResetAfterBothFINsFailsTheSocket(t *testing.T) {
	pair := socketPair{loop: startLoop(t)}
	local, peer := connectTCPPair(t)
	requireValue(0, peer.CloseWrite())
	fillKernelBuffers(local)
	callOnLoop(t, pair.loop, func() { pair.socket = requireValue(pair.loop.AdoptTCP(local)) })
	if _, err := pair.readUntilError(t); !errors.Is(err, io.EOF) {
		t.Fatalf("the read returned %v, expected EOF", err)
	}
	callOnLoop(t, pair.loop, func() { requireValue(0, pair.socket.CloseWrite()) })
	time.Sleep(100 * time.Millisecond) // An earlier reset would fail the shutdown instead.
	tcpPeer{peer}.Abort()
	waitUntil(t, pair.loop, func() bool {
		_, err := pair.socket.GetUnacknowledgedBytes()
		return err != nil
	})
}
