package netio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

func TestByteQueueMatchesBuffer(t *testing.T) {
	var queue byteQueue
	var reference bytes.Buffer
	random, pattern, output := rand.New(rand.NewPCG(3, 4)), generateBytes(2*pipeCapacity), make([]byte, pipeCapacity)
	for step := range 5000 {
		size := []int{0, 1, chunkSize, random.IntN(chunkSize), random.IntN(pipeCapacity)}[random.IntN(5)]
		if random.IntN(2) == 0 {
			data := pattern[random.IntN(pipeCapacity):][:size]
			expected, _ := reference.Write(data[:min(size, pipeCapacity-reference.Len())])
			if count := queue.write(data); count != expected {
				t.Fatalf("step %d: wrote %d bytes, expected %d", step, count, expected)
			}
		} else if !bytes.Equal(output[:queue.read(output[:size])], reference.Next(size)) {
			t.Fatalf("step %d: read of %d bytes differs", step, size)
		}
		if reference.Len() == 0 && queue != (byteQueue{}) {
			t.Fatalf("step %d: the empty queue holds a chunk", step)
		}
	}
}

func TestPipeReturnsBufferedBytesBeforeResetError(t *testing.T) {
	socket, conn := NewPipe(startLoop(t).Post)
	cause := errors.New("flow broken")
	requireValue(socket.Write([][]byte{[]byte("data")}))
	socket.SetError(cause)
	socket.Reset()
	if data, err := io.ReadAll(conn); string(data) != "data" || !errors.Is(err, cause) {
		t.Errorf("read %q and %v, expected the data and %v", data, err, cause)
	}
	if _, err := conn.Write([]byte{1}); !errors.Is(err, cause) {
		t.Errorf("write returned %v, expected %v", err, cause)
	}
}

func TestBlockedPipeCallsAreInterrupted(t *testing.T) {
	cause := errors.New("flow broken")
	for expected, interrupt := range map[error]func(*PipeSocket, *PipeConn){
		os.ErrDeadlineExceeded: func(_ *PipeSocket, conn *PipeConn) { _ = conn.SetDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          func(_ *PipeSocket, conn *PipeConn) { _ = conn.Close() },
		cause:                  func(socket *PipeSocket, _ *PipeConn) { socket.Reset() },
	} {
		socket, conn := NewPipe(startLoop(t).Post)
		socket.SetError(cause)
		results := make(chan error)
		for _, call := range []func([]byte) (int, error){conn.Read, conn.Write} {
			go func() {
				_, err := call(make([]byte, pipeCapacity+1))
				results <- err
			}()
		}
		time.Sleep(10 * time.Millisecond)
		interrupt(socket, conn)
		for range 2 {
			if err := receiveValue(t, results); !errors.Is(err, expected) {
				t.Errorf("blocked call returned %v, expected %v", err, expected)
			}
		}
	}
}

func TestPipeCloseWithUnreadBytesIsReset(t *testing.T) {
	pair := openSocketPair(t, "pipe")
	pair.fillSocket(t)
	_ = pair.peer.Close()
	pair.waitForEvents(t, machine.Failed)
}

func TestPipeFailsWhenLoopHasStopped(t *testing.T) {
	socket, conn := NewPipe(func(func(machine.Time)) bool { return false })
	socket.SetHandler(&echoHandler{socket: socket})
	requireValue(preparePeer(t, conn).Write([]byte{1}))
	if _, err := conn.Read(make([]byte, 1)); !isFatal(err) || os.IsTimeout(err) {
		t.Errorf("read returned %v, expected a reset", err)
	}
}
