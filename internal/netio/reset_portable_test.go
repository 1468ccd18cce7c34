//go:build linux && portable

package netio

import (
	"errors"
	"io"
	"testing"

	"lirra.example/lirra/internal/machine"
)

func TestResetSendsOnlyAQueuedFIN(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		pair := openSocketPair(t, "adopted")
		pair.loop.Post(func(machine.Time) {
			if socket, isPortable := pair.socket.(*tcpSocket); isPortable && hasFailed {
				socket.fail(errors.New("injected failure"))
			}
			_ = pair.socket.CloseWrite()
			pair.socket.Reset()
		})
		if _, err := io.ReadAll(pair.peer); (err != nil) != hasFailed {
			t.Errorf("with hasFailed = %t the peer's read error is %v, expected one only after a failure", hasFailed, err)
		}
	}
}
