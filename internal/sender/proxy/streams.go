package proxy

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

const (
	streamBufferSize      = 256 << 10
	maxDiscardedInputSize = 64 << 10
	// maxDiscardDuration leaves time for the reset within 10 s of the first lost byte.
	maxDiscardDuration = 7 * time.Second
	// failureFlushTimeout is how long the failure of a flow waits for the reader of the bytes before it, as with a socket.
	failureFlushTimeout = 500 * time.Millisecond
	// interruptFlushTimeout is how long the reset of an interrupted flow waits for the bytes before it, as that of a socket does.
	interruptFlushTimeout = 2 * time.Second
)

// RelayStreams connects input and output to target, as ssh's ProxyCommand expects.
// It closes output only after the origin's last byte, and returns nil only once both
// directions are delivered in full. After an error, a Read of input, or after the end of ctx a Write to output, may still be pending.
func RelayStreams(ctx context.Context, opener *client.Opener, target wire.Target, input io.Reader, output io.WriteCloser) error {
	return copyStreams(ctx, localFlow{opener.StartCopiedConn(target), context.Background()}, input, output, func() {})
}

// localFlow is a flow of this process.
type localFlow struct {
	*client.Conn
	// senderLifetime ends when the sender stops.
	senderLifetime context.Context
}

// WaitForEnd follows the origin's EOF. It accepts a reset that loses no byte, with which an origin answers long after its close.
func (f localFlow) WaitForEnd(ctx context.Context) error {
	if err := f.Conn.WaitForEnd(ctx); ctx.Err() != nil || f.IsBroken() {
		return err
	}
	return nil
}

// Abort does not discard input silently, because its producer may have finished before the interruption.
// Input that has ended continues to the origin while the sender runs, and any loss is reported.
func (f localFlow) Abort() {
	ctx, cancel := context.WithTimeout(f.senderLifetime, interruptFlushTimeout)
	defer cancel()
	// ssh's last bytes race with its SIGHUP, so the input is copied for as long as some follows, and stopped before the last wait.
	for f.WaitForDelivery(ctx) == nil {
		if f.GetDeliveredOffset() == f.GetWrittenOffset() {
			_ = f.SetWriteDeadline(time.Now())
			break
		}
	}
	switch err := f.WaitForDelivery(ctx); {
	case f.senderLifetime.Err() != nil:
		f.Fail(wire.ReasonShutdown)
	case err != nil && f.HasWrittenEOF():
		f.ResetAfterDelivery()
	default:
		f.Fail(wire.ReasonConnectionReset)
	}
}

// streamFlow is the part of client.Conn that copyStreams needs.
type streamFlow interface {
	io.ReadWriter
	CloseWrite() error
	Abort()
	HasOriginEOF() bool
	WaitForEnd(ctx context.Context) error
	// WaitForDelivery follows CloseWrite. After its success, Abort loses no written byte.
	WaitForDelivery(ctx context.Context) error
}

// hasProducerClosed reports whether input knows that only buffered bytes precede its end.
func hasProducerClosed(input io.Reader) bool {
	inspector, canInspect := input.(interface{ HasProducerClosed() bool })
	return canInspect && inspector.HasProducerClosed()
}

// outputWriter lets an application that has closed normally lose no input. While that is on its way, output is discarded, as for a closed socket.
type outputWriter struct {
	output io.Writer
	// handleFailure gets the first error, and reports whether further bytes are discarded.
	handleFailure  func(error) bool
	err            error
	discardedBytes int
}

func (w *outputWriter) Write(data []byte) (int, error) {
	if w.err == nil {
		var count int
		if count, w.err = w.output.Write(data); w.err == nil || !w.handleFailure(w.err) {
			return count, w.err
		}
	}
	if w.discardedBytes += len(data); w.discardedBytes > maxDiscardedResponseSize {
		return 0, w.err
	}
	return len(data), nil
}

// discardInput keeps an application from blocking in a write to a flow that has ended, so that it can
// read the rest of the origin's complete stream. It returns false if input exceeds maxSize or maxDiscardDuration.
func discardInput(input io.Reader, maxSize int64) bool {
	deadline := time.Now().Add(maxDiscardDuration)
	for buffer := make([]byte, maxDiscardedInputSize); maxSize > 0 && time.Now().Before(deadline); {
		count, err := input.Read(buffer)
		if maxSize -= int64(count); err != nil {
			return true
		}
	}
	return false
}

// copyStreams calls abandonOutput, possibly after its return, if the output must no longer wait for its reader.
func copyStreams(ctx context.Context, conn streamFlow, input io.Reader, output io.WriteCloser, abandonOutput func()) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	abort := sync.OnceFunc(conn.Abort)
	defer abort()
	context.AfterFunc(ctx, abort)
	inputEnded, inputErrors, inputCopied := make(chan struct{}), make(chan error, 1), make(chan struct{})
	go func() {
		_, err := io.CopyBuffer(conn, inputReader{input, fail}, make([]byte, streamBufferSize))
		// The signal that ends ctx may also have ended the input's producer, whose EOF then means nothing.
		if err = cmp.Or(err, ctx.Err()); err == nil {
			close(inputEnded)
			_ = conn.CloseWrite()
		}
		close(inputCopied)
		switch inputErrors <- err; {
		case err == nil:
		case conn.HasOriginEOF() && discardInput(input, maxDiscardedInputSize):
			close(inputEnded)
		default:
			// The bytes that have arrived precede the failure, unless their reader is blocked in its write to input.
			time.AfterFunc(failureFlushTimeout, func() {
				fail(err)
				abandonOutput()
			})
		}
	}()
	writer := &outputWriter{output: output, handleFailure: func(err error) bool {
		if !isClosed(inputEnded) && !hasProducerClosed(input) {
			return false
		}
		go func() {
			select {
			case <-inputCopied:
				fail(cmp.Or(conn.WaitForDelivery(ctx), err))
			case <-ctx.Done():
			}
		}()
		return true
	}}
	copied := make(chan error, 1)
	go func() {
		_, err := io.CopyBuffer(writer, conn, make([]byte, streamBufferSize))
		if err == nil && writer.err != nil {
			<-ctx.Done()
			err = ctx.Err()
		}
		// An EOF that waited behind unread bytes would reach the reader even if its input is lost meanwhile.
		if socket, canWait := output.(interface{ WaitUntilAcknowledged() }); canWait && err == nil {
			socket.WaitUntilAcknowledged()
		}
		copied <- err
	}()
	select {
	case err = <-copied:
	case <-ctx.Done():
		err = ctx.Err()
	}
	// A reader that has finished writing would take EOF as proof of delivery.
	withholdsEOF := isClosed(inputEnded) || hasProducerClosed(input)
	if err == nil && !withholdsEOF {
		err = output.Close()
	}
	if err == nil {
		err = conn.WaitForEnd(ctx)
	}
	if err == nil {
		select {
		case err = <-inputErrors:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err == nil && withholdsEOF {
		err = output.Close()
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// inputReader reports read errors to fail.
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
