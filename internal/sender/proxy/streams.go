package proxy

import (
	"context"
	"fmt"
	"io"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

const streamBufferSize = 256 << 10

// RelayStreams connects input and output to target, as ssh's ProxyCommand expects.
// It closes output only after the origin's last byte, and returns nil only once both
// directions are delivered in full. After an error, a Read of input, or after the end of ctx a Write to output, may still be pending.
func RelayStreams(ctx context.Context, opener *client.Opener, target wire.Target, input io.Reader, output io.WriteCloser) error {
	return copyStreams(ctx, opener.StartConn(target, nil), input, output)
}

// streamFlow is the part of client.Conn that copyStreams needs.
type streamFlow interface {
	io.ReadWriter
	CloseWrite() error
	Abort()
	WaitForEnd(ctx context.Context) error
}

func copyStreams(ctx context.Context, conn streamFlow, input io.Reader, output io.WriteCloser) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer conn.Abort()
	context.AfterFunc(ctx, conn.Abort)
	go func() {
		if _, err := io.CopyBuffer(conn, inputReader{input, fail}, make([]byte, streamBufferSize)); err == nil {
			_ = conn.CloseWrite()
		}
	}()
	copied := make(chan error, 1)
	go func() {
		// The ReadFrom method of a file would use a smaller buffer.
		_, err := io.CopyBuffer(struct{ io.Writer }{output}, conn, make([]byte, streamBufferSize))
		copied <- err
	}()
	select {
	case err = <-copied:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil {
		err = output.Close()
	}
	if err == nil {
		err = conn.WaitForEnd(ctx)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// inputReader reports read errors to fail. A write error needs no report: the
// flow's read side returns it too, after the bytes that have already arrived.
type inputReader struct {
	input io.Reader
	fail  context.CancelCauseFunc
}

func (r inputReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if err != nil && err != io.EOF {
		r.fail(fmt.Errorf("read the input: %w", err))
	}
	return count, err
}
