package tlssocket

import (
	"cmp"
	"errors"
	"net"
	"os"
	"time"

	"lirra.example/lirra/internal/machine"
)

// transport is the net.Conn under a Socket's TLS connection. During the handshake its calls come from that goroutine, and
// block. Afterwards they come from the loop, and a read that would block times out, which a TLS connection survives.
type transport struct{ socket *Socket }

// callOnLoop runs operation for the handshake's goroutine, and repeats it after each event of the socket while it would block.
func (t transport) callOnLoop(operation func() error) error {
	for s := t.socket; ; {
		err := net.ErrClosed
		s.loop.Call(func(machine.Time) {
			if !s.isReleased {
				err = operation()
			}
		})
		if !errors.Is(err, machine.ErrWouldBlock) {
			return err
		}
		select {
		case <-s.events:
		case <-s.ctx.Done():
			return errHandshakeTimeout
		}
	}
}

func (t transport) Read(buffer []byte) (count int, err error) {
	s := t.socket
	read := func() error {
		count, err = s.Socket.Read([][]byte{buffer})
		return err
	}
	if s.stream != nil {
		if errors.Is(read(), machine.ErrWouldBlock) {
			err = os.ErrDeadlineExceeded
		}
		return count, err
	}
	err = t.callOnLoop(read)
	return count, err
}

var (
	errHandshakeTimeout = errors.New("the TLS handshake has timed out or was canceled")
	errOutputLimit      = errors.New("the peer does not read the TLS records that it has requested")
)

// maxOutputSize exceeds the largest Write with its records' overhead. A peer's key updates could otherwise draw any number of answers.
const maxOutputSize = 64 << 10

func (t transport) Write(records []byte) (int, error) {
	s := t.socket
	enqueue := func() error {
		if len(s.output)+len(records) > maxOutputSize {
			return errOutputLimit
		}
		s.output = append(s.output, records...)
		return nil
	}
	if s.stream != nil {
		return len(records), enqueue()
	}
	return len(records), t.callOnLoop(func() error {
		if err := s.flushOutput(); err != nil || len(s.output) > 0 {
			return cmp.Or(err, machine.ErrWouldBlock)
		}
		return errors.Join(enqueue(), s.flushOutput())
	})
}

// Close does nothing: only the Socket's owner releases it.
func (transport) Close() error { return nil }

func (transport) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (transport) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (transport) SetDeadline(time.Time) error      { return nil }
func (transport) SetReadDeadline(time.Time) error  { return nil }
func (transport) SetWriteDeadline(time.Time) error { return nil }
