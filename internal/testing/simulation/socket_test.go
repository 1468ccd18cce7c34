package simulation

import (
	"errors"
	"io"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

type eventRecorder struct{ events machine.SocketEvents }

func (r *eventRecorder) HandleSocketEvents(_ machine.Time, events machine.SocketEvents) {
	r.events |= events
}

// newLoadedPair returns a writer that has written "abcdef" to a reader with a window of 4 bytes.
func newLoadedPair(t *testing.T) (w *World, writer, reader *Socket) {
	t.Helper()
	w = NewWorld()
	writer, reader = NewSocketPair(w.NewProcess(0), w.NewProcess(0),
		SocketConfig{Latency: time.Millisecond, SendBufferBytes: 6, ReceiveBufferBytes: 4})
	if count, err := writer.Write([][]byte{[]byte("abc"), nil, []byte("defgh")}); count != 6 || err != nil {
		t.Fatalf("Write = %d, %v, expected 6 bytes", count, err)
	}
	return w, writer, reader
}

func expectRead(t *testing.T, s *Socket, expected string, expectedError error) {
	t.Helper()
	s.process.world.RunFor(time.Second)
	buffer := make([]byte, 16)
	count, err := s.Read([][]byte{buffer[:1], buffer[1:]})
	if string(buffer[:count]) != expected || !errors.Is(err, expectedError) {
		t.Fatalf("Read = %q, %v, expected %q, %v", buffer[:count], err, expected, expectedError)
	}
}

func TestAcknowledgmentTakesOneRoundTrip(t *testing.T) {
	w, writer, _ := newLoadedPair(t)
	var handler eventRecorder
	writer.SetHandler(&handler)
	for _, expected := range []int{6, 2, 2} {
		w.RunFor(time.Millisecond)
		count, _ := writer.GetUnacknowledgedBytes()
		if count != expected || (handler.events == machine.Writable) != (expected < 6) {
			t.Fatalf("unacknowledged bytes = %d with events %b, expected %d", count, handler.events, expected)
		}
	}
}

func TestCloseDeliversEveryByteDespiteKill(t *testing.T) {
	_, writer, reader := newLoadedPair(t)
	writer.Close()
	writer.process.Kill()
	expectRead(t, reader, "abcd", nil)
	expectRead(t, reader, "ef", nil)
	expectRead(t, reader, "", io.EOF)
}

func TestKillResetsOpenSocket(t *testing.T) {
	_, writer, reader := newLoadedPair(t)
	_ = writer.CloseWrite()
	writer.process.Kill()
	expectRead(t, reader, "abcd", nil)
	expectRead(t, reader, "", ErrConnectionReset)
	reader.DrainsAfterReset = true
	expectRead(t, reader, "", ErrConnectionReset)
}

func TestDataForClosedSocketCausesReset(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		w, writer, reader := newLoadedPair(t)
		w.RunFor(delay)
		reader.Close()
		expectRead(t, writer, "", ErrConnectionReset)
	}
}
