package client

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

// prefixedSocket reads prefix before the bytes of Socket.
type prefixedSocket struct {
	machine.Socket
	loop    *netio.Loop
	handler machine.SocketHandler
	prefix  []byte
}

func (s *prefixedSocket) SetHandler(handler machine.SocketHandler) {
	s.handler = handler
	s.Socket.SetHandler(handler)
	s.loop.Post(s.reportReadable)
}

func (s *prefixedSocket) reportReadable(now machine.Time) {
	if s.handler != nil {
		s.handler.HandleSocketEvents(now, machine.Readable)
	}
}

func (s *prefixedSocket) Read(buffers [][]byte) (int, error) {
	if len(s.prefix) == 0 {
		return s.Socket.Read(buffers)
	}
	count := 0
	for _, buffer := range buffers {
		count += copy(buffer, s.prefix[count:])
	}
	s.prefix = s.prefix[count:]
	// After a short read the caller waits for an event, although Socket may have data.
	s.loop.Post(s.reportReadable)
	return count, nil
}

func (s *prefixedSocket) Close() {
	s.handler = nil
	s.Socket.Close()
}

func (s *prefixedSocket) Reset() {
	s.handler = nil
	s.Socket.Reset()
}
