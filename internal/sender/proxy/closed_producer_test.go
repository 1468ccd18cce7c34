package proxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/wire"
)

type closedInput struct{ io.Reader }

func (closedInput) HasProducerClosed() bool { return true }

func TestInputOfAClosedApplicationOutlivesItsOutput(t *testing.T) {
	server, user := startProxy(t, Config{})
	path := filepath.Join(t.TempDir(), "s")
	server.ShareSession(clienttest.RequireValue(net.Listen("unix", path)), "")
	const inputSize = 2 << 20
	for name, relay := range map[string]func(wire.Target, io.Reader, io.WriteCloser) error{
		"own": func(target wire.Target, input io.Reader, output io.WriteCloser) error {
			return RelayStreams(t.Context(), user.Opener, target, input, output)
		},
		"shared": func(target wire.Target, input io.Reader, output io.WriteCloser) error {
			return RelaySharedStreams(t.Context(), path, "", target, input, output)
		},
	} {
		ended := make(chan struct{})
		target := startTarget(t, func(origin *net.TCPConn) {
			writeText(origin, "progress")
			time.Sleep(interruptFlushTimeout + time.Second)
			if size, err := io.Copy(io.Discard, origin); size != inputSize {
				t.Errorf("%s: the origin read %d of %d bytes, and then %v", name, size, inputSize, err)
			}
			close(ended)
			<-t.Context().Done()
		})
		reader, output := io.Pipe()
		_ = reader.Close()
		if err := relay(target, closedInput{bytes.NewReader(make([]byte, inputSize))}, output); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("%s: the result is %v, expected the output's error", name, err)
		}
		<-ended
	}
}

// endedFlow has the origin's bytes and EOF, and accepts no input.
type endedFlow struct {
	streamFlow
	response io.Reader
}

func (f endedFlow) Read(buffer []byte) (int, error)     { return f.response.Read(buffer) }
func (endedFlow) Write([]byte) (int, error)             { return 0, net.ErrClosed }
func (endedFlow) Abort()                                {}
func (endedFlow) HasOriginEOF() bool                    { return true }
func (endedFlow) WaitForDelivery(context.Context) error { return net.ErrClosed }

func TestClosedApplicationDoesNotWaitForAnEndedFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		_ = reader.Close()
		flow, input := endedFlow{response: bytes.NewReader([]byte{1})}, closedInput{bytes.NewReader([]byte{1})}
		if err := copyStreams(t.Context(), flow, input, output, func() {}); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the result is %v, expected the flow's error", err)
		}
	})
}

// blockedFlow has the origin's EOF, and breaks before it has accepted any input.
type blockedFlow struct{ endedFlow }

func (blockedFlow) WaitForEnd(context.Context) error { return net.ErrClosed }

func (blockedFlow) Write([]byte) (int, error) {
	time.Sleep(time.Second)
	return 0, net.ErrClosed
}

func TestClosedProducerGetsNoEOFBeforeItsInputIsDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		flow, input := blockedFlow{endedFlow{response: bytes.NewReader(nil)}}, closedInput{bytes.NewReader([]byte{1})}
		err := copyStreams(t.Context(), flow, input, output, func() {})
		output.CloseWithError(err)
		if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the output ended with %v, expected the flow's error", err)
		}
		time.Sleep(2 * time.Second)
	})
}
