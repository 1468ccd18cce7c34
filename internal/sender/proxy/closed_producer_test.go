package proxy

import (
	"bytes"
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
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
