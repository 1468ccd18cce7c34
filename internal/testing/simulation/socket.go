package simulation

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	defaultSocketBufferBytes = 128 << 10
	// orphanTimeout is how long Linux keeps a closed socket after its FIN. The peer's next keepalive probe then draws a reset.
	orphanTimeout = time.Minute
)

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
	// DrainsAfterReset lets Read return not only the bytes but also the FIN that arrived
	// before a reset, as Linux does. Applications and origins set it.
	DrainsAfterReset bool
	// WritesImmutableData lets Write keep a single buffer instead of a copy.
	WritesImmutableData bool

	peer         *Socket
	config       SocketConfig
	processIndex int
	handler      machine.SocketHandler
	events       machine.SocketEvents
	err          error

	// unsent waits for the peer's receive window, and unread for Read.
	unsent, unread                                    [][]byte
	writtenEnd, sentEnd, acknowledgedEnd, peerReadEnd wire.Offset
	receivedEnd, readEnd                              wire.Offset
	lastArrivalTime, segmentTime                      machine.Time
	isWriteClosed, isFINSent, isFINReceived           bool
	isWriteBlocked, isReleased, isReset               bool
}

// NewSocketPair connects two processes of one world or one Group. In a Group, call it
// from first's world, and pass the second socket to its process with World.Call.
func NewSocketPair(first, second *Process, config SocketConfig) (*Socket, *Socket) {
	config.SendBufferBytes = cmp.Or(config.SendBufferBytes, defaultSocketBufferBytes)
	config.ReceiveBufferBytes = cmp.Or(config.ReceiveBufferBytes, defaultSocketBufferBytes)
	a, b := first.newSocket(config), second.newSocket(config)
	a.peer, b.peer = b, a
	a.register()
	if first.world == second.world {
		b.register()
	} else {
		first.world.Call(second.world.kernel, 0, func(machine.Time) { b.register() })
	}
	return a, b
}

func (p *Process) newSocket(config SocketConfig) *Socket {
	s := &Socket{config: config}
	s.initialize(p, s)
	return s
}

func (s *Socket) register() {
	s.processIndex, s.process.sockets = len(s.process.sockets), append(s.process.sockets, s)
	if s.process.isKilled {
		s.Reset()
	}
}

// GetReceivedBytes returns the number of bytes that have arrived, read or not.
func (s *Socket) GetReceivedBytes() wire.Offset { return s.receivedEnd }

// GetFINTime returns the world's time at which the peer's FIN arrived, or machine.Never.
func (s *Socket) GetFINTime() machine.Time {
	if !s.isFINReceived {
		return machine.Never
	}
	return s.segmentTime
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
	if s.err != nil && (!s.DrainsAfterReset && len(s.unread) == 0 || s.isReleased) {
		return 0, s.err
	}
	total := 0
	for _, buffer := range buffers {
		for len(buffer) > 0 && len(s.unread) > 0 {
			count := copy(buffer, takePrefix(&s.unread, len(buffer)))
			buffer, total = buffer[count:], total+count
		}
	}
	switch {
	case total > 0:
		s.readEnd += wire.Offset(total)
		s.sendAcknowledgment()
		return total, nil
	case s.isFINReceived && len(s.unread) == 0:
		return 0, io.EOF
	default:
		return 0, cmp.Or(s.err, machine.ErrWouldBlock)
	}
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
	room := s.config.SendBufferBytes - int(s.writtenEnd-s.acknowledgedEnd)
	if s.isWriteBlocked = size > room; s.isWriteBlocked && room == 0 {
		return 0, machine.ErrWouldBlock
	}
	var data []byte
	if s.WritesImmutableData && len(buffers) == 1 {
		data = buffers[0][:min(size, room)]
	} else {
		data = make([]byte, 0, min(size, room))
		for _, buffer := range buffers {
			data = append(data, buffer[:min(len(buffer), cap(data)-len(data))]...)
		}
	}
	if len(data) > 0 {
		s.unsent, s.writtenEnd = append(s.unsent, data), s.writtenEnd+wire.Offset(len(data))
		s.transmit()
	}
	return len(data), nil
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
	return int(s.writtenEnd - s.acknowledgedEnd), s.err
}

// Close implements machine.Socket. Written bytes are still delivered. As on
// Linux, unread bytes, bytes that arrive later, or orphanTimeout without the peer's FIN cause a reset.
func (s *Socket) Close() {
	if len(s.unread) > 0 || s.CloseWrite() != nil {
		s.Reset()
	}
	s.release()
	s.scheduleOrphanReset()
}

func (s *Socket) scheduleOrphanReset() {
	if s.isReleased && s.isFINSent && !s.isFINReceived && !s.isReset {
		s.process.world.Schedule(orphanTimeout, func(machine.Time) {
			if !s.isFINReceived {
				s.sendReset()
			}
		})
	}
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
	s.isReleased, s.err, s.handler, s.unread = true, net.ErrClosed, nil, nil
	sockets := s.process.sockets
	last := sockets[len(sockets)-1]
	sockets[s.processIndex], last.processIndex = last, s.processIndex
	sockets[len(sockets)-1], s.process.sockets = nil, sockets[:len(sockets)-1]
}
