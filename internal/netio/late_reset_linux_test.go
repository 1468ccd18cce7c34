package netio

import (
	"errors"
	"io"
	"testing"
	"time"
)

func TestResetAfterBothFINsFailsTheSocket(t *testing.T) {
	pair := socketPair{loop: startLoop(t)}
	local, peer := connectTCPPair(t)
	requireValue(0, peer.CloseWrite())
	// These bytes keep the socket's FIN unacknowledged in its kernel.
	for writtenBytes := 0; writtenBytes == 0; {
		requireValue(0, local.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
		writtenBytes, _ = local.Write(make([]byte, 16<<20))
	}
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
