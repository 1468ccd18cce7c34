package netio

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

// readUntilError returns the socket's bytes and the error that follows them.
func (p socketPair) readUntilError(t *testing.T) (data []byte, err error) {
	buffer := make([]byte, 1<<16)
	waitUntil(t, p.loop, func() bool {
		var count int
		count, err = p.socket.Read([][]byte{buffer})
		data = append(data, buffer[:count]...)
		return err != nil && !errors.Is(err, machine.ErrWouldBlock)
	})
	return data, err
}

// waitUntilAcknowledged reports whether the socket's kernel takes all that the peer has written.
func (p socketPair) waitUntilAcknowledged(timeout time.Duration) bool {
	peer, isTCP := p.peer.(tcpPeer)
	count := 1
	for deadline := time.Now().Add(timeout); isTCP && count > 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		requireValue(0, requireValue(peer.SyscallConn()).Control(func(fd uintptr) { count = requireValue(getKernelSendQueueBytes(fd, false)) }))
	}
	return !isTCP || count == 0
}

func TestErrorTellsWhetherThePeersFINPrecededIt(t *testing.T) {
	triggers := map[string]func(machine.Socket) error{
		"event": nil,
		"write": func(socket machine.Socket) error {
			_, err := socket.Write([][]byte{{1}})
			return err
		},
		"shutdown": machine.Socket.CloseWrite,
	}
	for name, trigger := range triggers {
		for suffix, sendsFIN := range map[string]bool{"_after_fin": true, "_without_fin": false} {
			t.Run(name+suffix, func(t *testing.T) {
				runForEachSocketKind(t, func(t *testing.T, pair socketPair) {
					data := generateBytes(5000)
					requireValue(pair.peer.Write(data))
					// The loop is blocked, so it sees no event between the FIN and the reset.
					callOnLoop(t, pair.loop, func() {
						if sendsFIN {
							requireValue(0, pair.peer.CloseWrite())
						}
						pair.waitUntilAcknowledged(testTimeout)
						if pair.peer.Abort(); trigger != nil {
							_ = trigger(pair.socket)
						}
					})
					pair.waitForEvents(t, machine.Failed)
					if received, err := pair.readUntilError(t); !bytes.Equal(received, data) || !isFatal(err) || errors.Is(err, machine.ErrFailedAfterEOF) != sendsFIN {
						t.Errorf("read %d of %d bytes, then %v", len(received), len(data), err)
					}
				})
			})
		}
	}
}
