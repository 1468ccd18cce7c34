// Package tlssocket runs TLS over an event loop's sockets, for the TCP fallback between senders and relays.
// The handshake runs on a goroutine, so its computations do not delay the loop. Records are then processed on the loop.
package tlssocket

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// maxRecordSize holds one frame. A record is readable only as a whole, so a larger one would delay its first datagrams on a slow link.
const maxRecordSize = 2 + wire.MaxDatagramSize

// Loop runs callbacks on the event loop of a socket. *netio.Loop implements it.
type Loop interface {
	Call(callback func(now machine.Time)) bool
}

// HandshakeFunc returns a TLS connection over transport once that may carry data.
type HandshakeFunc func(transport net.Conn) (net.Conn, error)

// Socket is a machine.Socket whose bytes travel in TLS records. Until its handshake has ended, Read and Write return machine.ErrWouldBlock.
type Socket struct {
	machine.Socket
	loop    Loop
	handler machine.SocketHandler
	// stream is set once the handshake has succeeded, and err once it has failed.
	stream net.Conn
	err    error
	// output holds the records that the underlying socket has not taken.
	output []byte

	// ctx ends with the handshake's timeout or the socket's release. events wakes the handshake's goroutine.
	ctx        context.Context
	cancel     context.CancelFunc
	events     chan struct{}
	isReleased bool
}

// Start takes ownership of socket and starts handshake, which fails when ctx ends or after timeout. Unless the result has been
// released by then, done is called on the loop with the handshake's error. done may be nil. Call Start on the loop.
func Start(ctx context.Context, loop Loop, socket machine.Socket, timeout time.Duration, handshake HandshakeFunc, done func(now machine.Time, err error)) *Socket {
	s := &Socket{Socket: socket, loop: loop, events: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithTimeout(ctx, timeout)
	socket.SetHandler(s)
	go func() {
		defer s.cancel()
		stream, err := handshake(transport{socket: s})
		loop.Call(func(now machine.Time) {
			if s.isReleased {
				return
			}
			if s.err = err; err == nil {
				s.stream = stream
			}
			if done != nil {
				done(now, err)
			}
			// The handshake may have read the first records of data.
			s.HandleSocketEvents(now, machine.Readable|machine.Writable)
		})
	}()
	return s
}

// SetHandler implements machine.Socket.
func (s *Socket) SetHandler(handler machine.SocketHandler) { s.handler = handler }

// HandleSocketEvents implements machine.SocketHandler for the underlying socket.
func (s *Socket) HandleSocketEvents(now machine.Time, events machine.SocketEvents) {
	if s.isReleased {
		return
	}
	if s.flushOutput() != nil {
		events |= machine.Failed
	}
	if s.stream == nil && s.err == nil {
		select {
		case s.events <- struct{}{}:
		default:
		}
	} else if s.handler != nil {
		s.handler.HandleSocketEvents(now, events)
	}
}

// flushOutput returns only a fatal error.
func (s *Socket) flushOutput() error {
	if len(s.output) == 0 {
		return nil
	}
	count, err := s.Socket.Write([][]byte{s.output})
	if s.output = append(s.output[:0], s.output[count:]...); errors.Is(err, machine.ErrWouldBlock) {
		return nil
	}
	return err
}

func (s *Socket) checkHandshake() error {
	if s.err == nil && s.stream == nil {
		return machine.ErrWouldBlock
	}
	return s.err
}

// Read implements machine.Socket.
func (s *Socket) Read(buffers [][]byte) (total int, err error) {
	err = s.checkHandshake()
	for _, buffer := range buffers {
		for count := 0; err == nil && len(buffer) > 0; buffer = buffer[count:] {
			count, err = s.stream.Read(buffer)
			total += count
		}
	}
	switch {
	case total > 0:
		return total, nil // The stream returns a fatal error again.
	case s.err == nil && errors.Is(err, os.ErrDeadlineExceeded):
		return 0, machine.ErrWouldBlock
	default:
		return 0, err
	}
}

// Write implements machine.Socket. It takes all of buffers, or nothing while earlier records wait.
func (s *Socket) Write(buffers [][]byte) (total int, err error) {
	if err = s.checkHandshake(); err == nil {
		err = s.flushOutput()
	}
	if err == nil && len(s.output) > 0 {
		err = machine.ErrWouldBlock
	}
	for _, buffer := range buffers {
		for count := 0; err == nil && len(buffer) > 0; buffer = buffer[count:] {
			count, err = s.stream.Write(buffer[:min(len(buffer), maxRecordSize)])
			total += count
		}
	}
	if err != nil {
		return 0, err
	}
	return total, s.flushOutput()
}

// GetUnacknowledgedBytes implements machine.Socket. It counts the bytes of records.
func (s *Socket) GetUnacknowledgedBytes() (int, error) {
	count, err := s.Socket.GetUnacknowledgedBytes()
	if count != machine.UnknownByteCount {
		count += len(s.output)
	}
	return count, err
}

// CloseWrite implements machine.Socket. The fallback only resets its connections.
func (s *Socket) CloseWrite() error { return errors.ErrUnsupported }

// Close implements machine.Socket. It is Reset, because records may still wait.
func (s *Socket) Close() { s.Reset() }

// Reset implements machine.Socket.
func (s *Socket) Reset() {
	s.isReleased = true
	s.cancel()
	s.Socket.Reset()
}

// GetMinRTT returns that of the underlying socket, or zero on systems that do not report it.
func (s *Socket) GetMinRTT() time.Duration {
	if socket, isMeasured := s.Socket.(interface{ GetMinRTT() time.Duration }); isMeasured {
		return socket.GetMinRTT()
	}
	return 0
}

// MeasureTraffic implements machine.TrafficMeter. It includes the handshake.
func (s *Socket) MeasureTraffic(ipHeaderSize uint64) machine.TrafficCounts {
	if meter, isMetered := s.Socket.(machine.TrafficMeter); isMetered {
		return meter.MeasureTraffic(ipHeaderSize)
	}
	return machine.TrafficCounts{}
}
