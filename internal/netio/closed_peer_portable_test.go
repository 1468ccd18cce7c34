//go:build linux && portable

package netio

import (
	"bytes"
	"errors"
	"testing"

	"lirra.example/lirra/internal/machine"
)

// The pipe is full, so the last bytes and the FIN are still in the kernel when a write fails.
func TestFailedWriteKeepsTheBytesOfAClosedPeer(t *testing.T) {
	pair, data := openSocketPair(t, "adopted"), generateBytes(initialReadWindow+chunkSize+2000)
	requireValue(pair.peer.Write(data))
	requireValue(0, pair.peer.CloseWrite())
	if !pair.waitUntilAcknowledged(testTimeout) {
		t.Fatalf("the socket did not take %d bytes", len(data))
	}
	requireValue(0, pair.peer.Close())
	waitUntil(t, pair.loop, func() bool {
		_, err := pair.socket.Write([][]byte{{1}})
		return isFatal(err)
	})
	if received, err := pair.readUntilError(t); !bytes.Equal(received, data) || !errors.Is(err, machine.ErrFailedAfterEOF) {
		t.Errorf("read %d of %d bytes, then %v", len(received), len(data), err)
	}
}
