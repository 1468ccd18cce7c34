package simulation

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/stream"
	"lirra.example/lirra/internal/wire"
)

const defaultSocketBufferBytes = 128 << 10

// ErrConnectionReset is the error of a Socket whose peer was reset or killed.
var ErrConnectionReset error = syscall.ECONNRESET

// SocketConfig describes both directions of a socket pair.
type SocketConfig struct {
	// Latency is the one-way delay of data, acknowledgments, FINs and resets.
	Latency time.Duration
	// SendBufferBytes bounds the unacknowledged bytes, and ReceiveBufferBytes the
	// acknowledged bytes that the peer has not read. Zero selects 128 KiB.
	SendBufferBytes, ReceiveBufferBytes int
}

// Socket is one end of a lossless virtual TCP connection. It implements machine.Socket.
type Socket struct {
	event
	// DrainsAfterReset lets Read return the bytes that arrived before a reset, as
	// Linux does. Applications and origins set it to count what was delivered.
	DrainsAfterReset bool

	peer         *Socket
	config       SocketConfig
	processIndex int
	handler      machine.SocketHandler
	events       machine.SocketEvents
	err          error

	// output holds the written bytes that the peer has not read. The following
	// fields describe that direction too.
	output                                 stream.SendBuffer
	sentEnd, arrivedEnd, acknowledgedEnd   wire.Offset
	isWriteClosed, isFINSent, isFINArrived bool
	isWriteBlocked, isReleased, isReset    bool
}

// NewSocketPair connects two processes of one world.
func NewSocketPair(first, second *Process, config SocketConfig) (*Socket, *Socket) {
	config.SendBufferBytes = cmp.Or(config.SendBufferBytes, defaultSocketBufferBytes)
	config.ReceiveBufferBytes = cmp.Or(config.ReceiveBufferBytes, defaultSocketBufferBytes)
	a, b := first.newSocket(config), second.newSocket(config)
	a.peer, b.peer = b, a
	for _, s := range []*Socket{a, b} {
		if s.process.isKilled {
			s.Reset()
		}
	}
	return a, b
}

func (p *Process) newSocket(config SocketConfig) *Socket {
	s := &Socket{config: config, processIndex: len(p.sockets)}
	s.initialize(p, s)
	p.sockets = append(p.sockets, s)
	return s
}

// GetReceivedBytes returns the number of bytes that have arrived, read or not.
func (s *Socket) GetReceivedBytes() wire.Offset { return s.peer.arrivedEnd }

func (s *Socket) getUnreadBytes() int {
	return int(s.peer.arrivedEnd - min(s.peer.arrivedEnd, s.peer.output.GetStart()))
}

// SetHandler implements machine.Socket.
func (s *Socket) SetHandler(handler machine.SocketHandler) {
	s.handler = handler
	if s.err != nil {
		s.notify(machine.Readable | machine.Failed)
	}
	s.notifyReadable()
}

// Read implements machine.Socket.
func (s *Socket) Read(buffers [][]byte) (int, error) {
	available, input := s.getUnreadBytes(), &s.peer.output
	switch {
	case s.err != nil && (available == 0 || !s.DrainsAfterReset):
		return 0, s.err
	case available == 0 && s.peer.isFINArrived:
		return 0, io.EOF
	}
	count := 0
	for index := 0; index < len(buffers) && count < available; index++ {
		buffer := buffers[index][:min(len(buffers[index]), available-count)]
		input.CopyTo(buffer, input.GetStart()+wire.Offset(count))
		count += len(buffer)
	}
	if count == 0 {
		return 0, machine.ErrWouldBlock
	}
	input.Release(s.process.world.pool, input.GetStart()+wire.Offset(count))
	s.peer.transmit()
	return count, nil
}

// Write implements machine.Socket.
func (s *Socket) Write(buffers [][]byte) (int, error) {
	if s.err == nil && s.isWriteClosed {
		s.err = syscall.EPIPE
	}
	if s.err != nil {
		return 0, s.err
	}
	size := 0
	for _, buffer := range buffers {
		size += len(buffer)
	}
	w, room := s.process.world, s.config.SendBufferBytes-int(s.output.GetEnd()-s.acknowledgedEnd)
	if s.isWriteBlocked = size > room; s.isWriteBlocked && room == 0 {
		return 0, machine.ErrWouldBlock
	}
	w.source.buffers = buffers
	count, err := s.output.Fill(w.pool, min(size, room), &w.source)
	s.transmit()
	return count, err
}

// CloseWrite implements machine.Socket.
func (s *Socket) CloseWrite() error {
	if s.err != nil {
		return s.err
	}
	s.isWriteClosed = true
	s.transmit()
	return nil
}

// GetUnacknowledgedBytes implements machine.Socket.
func (s *Socket) GetUnacknowledgedBytes() (int, error) {
	return int(s.output.GetEnd() - s.acknowledgedEnd), s.err
}

// Close implements machine.Socket. Written bytes are still delivered. As on
// Linux, unread bytes, or bytes that arrive later, cause a reset.
func (s *Socket) Close() {
	if s.getUnreadBytes() > 0 || s.CloseWrite() != nil {
		s.Reset()
	}
	s.release()
}

// Reset implements machine.Socket. Bytes beyond the peer's receive window are lost.
func (s *Socket) Reset() {
	if !s.isReleased {
		s.release()
		s.sendReset()
	}
}

func (s *Socket) release() {
	if s.isReleased {
		return
	}
	s.isReleased, s.err, s.handler = true, net.ErrClosed, nil
	s.peer.output.Clear(s.process.world.pool)
	sockets := s.process.sockets
	last := sockets[len(sockets)-1]
	sockets[s.processIndex], last.processIndex = last, s.processIndex
	sockets[len(sockets)-1], s.process.sockets = nil, sockets[:len(sockets)-1]
}
