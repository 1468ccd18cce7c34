package netio

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"lirra.example/lirra/internal/machine"
)

// pipe is the state that a PipeSocket and its PipeConn share. It behaves like a
// TCP connection whose peer acknowledges each byte that fits its receive buffer.
type pipe struct {
	post     func(func(machine.Time)) bool
	dispatch func(machine.Time)

	// mutex guards the fields below it.
	mutex                  sync.Mutex
	readable, writable     sync.Cond
	toSocket, toConn       byteQueue
	toSocketEOF, toConnEOF bool
	// window limits toSocket.
	window readWindow
	// socketError and connError are the sticky errors of the two ends.
	socketError, connError error
	// resetError becomes connError on Reset.
	resetError     error
	connClosed     bool
	handler        machine.SocketHandler
	events         machine.SocketEvents
	dispatchPosted bool
	// socketBlocked means that the socket expects a Writable event.
	socketBlocked bool
}

// NewPipe returns the two ends of an in-memory stream. post runs a callback on the
// socket's loop, like Loop.Post. Each direction buffers up to 256 KiB, less toward
// a socket that is read slowly, and holds no buffer while it is empty.
func NewPipe(post func(func(machine.Time)) bool) (*PipeSocket, *PipeConn) {
	shared := &pipe{post: post, resetError: syscall.ECONNRESET, window: newReadWindow(initialReadWindow)}
	shared.dispatch = shared.dispatchEvents
	shared.readable.L, shared.writable.L = &shared.mutex, &shared.mutex
	return &PipeSocket{shared}, &PipeConn{pipe: shared}
}

// unlockAndNotify releases the mutex and posts the delivery of pending events.
func (p *pipe) unlockAndNotify() {
	needsPost := p.events != 0 && p.handler != nil && !p.dispatchPosted
	p.dispatchPosted = p.dispatchPosted || needsPost
	p.mutex.Unlock()
	if needsPost && !p.post(p.dispatch) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.releaseSocket(p.resetError)
	}
}

func (p *pipe) dispatchEvents(now machine.Time) {
	p.mutex.Lock()
	handler, events := p.handler, p.events
	if p.socketError != nil {
		events = machine.Failed
	}
	p.events, p.dispatchPosted = 0, false
	p.mutex.Unlock()
	if handler != nil {
		handler.HandleSocketEvents(now, events)
	}
}

// failSocket makes the socket's calls return err, and Read once it has drained toSocket. The caller holds the mutex.
func (p *pipe) failSocket(err error) {
	switch {
	case p.socketError == nil && p.toSocketEOF:
		p.socketError = machine.WrapAfterEOF(err)
	case p.socketError == nil, !p.toSocketEOF && errors.Is(p.socketError, machine.ErrFailedAfterEOF):
		p.socketError = err
	default:
		return
	}
	p.events |= machine.Failed
}

// releaseSocket closes the socket's end. The caller holds the mutex.
func (p *pipe) releaseSocket(connError error) {
	p.socketError, p.handler, p.toSocket = net.ErrClosed, nil, byteQueue{}
	if p.connError == nil {
		p.connError = connError
	}
	p.readable.Broadcast()
	p.writable.Broadcast()
}

// PipeSocket is the event loop's end of a pipe.
type PipeSocket struct{ pipe *pipe }

var _ machine.Socket = (*PipeSocket)(nil)

// SetError sets the error that the PipeConn returns after Reset. Call it before
// Reset. The default is syscall.ECONNRESET.
func (s *PipeSocket) SetError(err error) {
	s.pipe.mutex.Lock()
	defer s.pipe.mutex.Unlock()
	if err != nil {
		s.pipe.resetError = err
	}
}

// SetHandler implements machine.Socket.
func (s *PipeSocket) SetHandler(handler machine.SocketHandler) {
	p := s.pipe
	p.mutex.Lock()
	defer p.unlockAndNotify()
	if p.connError != nil {
		return
	}
	p.handler = handler
	if p.toSocket.size > 0 || p.socketError != nil {
		p.events |= machine.Readable
	}
	if p.toSocketEOF {
		p.events |= machine.Readable | machine.PeerClosed
	}
}

// Read implements machine.Socket.
func (s *PipeSocket) Read(buffers [][]byte) (int, error) {
	p := s.pipe
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The portable tcpSocket can learn of a failure after the peer's FIN while it still copies the bytes before that FIN.
	if p.toSocket.size == 0 && p.socketError != nil && (p.toSocketEOF || !errors.Is(p.socketError, machine.ErrFailedAfterEOF)) {
		return 0, p.socketError
	}
	if p.toSocket.size == 0 && p.toSocketEOF {
		return 0, io.EOF
	}
	count := 0
	for _, buffer := range buffers {
		count += p.toSocket.read(buffer)
	}
	if count == 0 {
		return 0, machine.ErrWouldBlock
	}
	now := Now()
	p.window.size = min(p.window.getNextSize(now, func() time.Duration { return 0 }), pipeCapacity)
	p.window.recordRead(now, count, p.toSocket.size == 0)
	if p.toSocket.size <= p.window.size/2 {
		p.writable.Broadcast()
	}
	return count, nil
}

// Write implements machine.Socket.
func (s *PipeSocket) Write(buffers [][]byte) (int, error) {
	p := s.pipe
	p.mutex.Lock()
	defer p.unlockAndNotify()
	if p.connClosed || p.toConnEOF {
		p.failSocket(syscall.EPIPE)
	}
	if p.socketError != nil {
		return 0, p.socketError
	}
	count := 0
	for _, buffer := range buffers {
		count += p.toConn.write(buffer)
	}
	p.socketBlocked = p.toConn.size == pipeCapacity
	if count == 0 && p.socketBlocked {
		return 0, machine.ErrWouldBlock
	}
	p.readable.Broadcast()
	return count, nil
}

// CloseWrite implements machine.Socket.
func (s *PipeSocket) CloseWrite() error {
	p := s.pipe
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.socketError == nil {
		p.toConnEOF = true
		p.readable.Broadcast()
	}
	return p.socketError
}

// GetUnacknowledgedBytes implements machine.Socket. The count is always zero,
// because written bytes stay readable from the PipeConn even after Reset.
func (s *PipeSocket) GetUnacknowledgedBytes() (int, error) {
	s.pipe.mutex.Lock()
	defer s.pipe.mutex.Unlock()
	return 0, s.pipe.socketError
}

// Close implements machine.Socket.
func (s *PipeSocket) Close() {
	if s.CloseWrite() == nil {
		s.SetError(syscall.EPIPE)
	}
	s.Reset()
}

// Reset implements machine.Socket.
func (s *PipeSocket) Reset() {
	s.pipe.mutex.Lock()
	defer s.pipe.mutex.Unlock()
	s.pipe.releaseSocket(s.pipe.resetError)
}
