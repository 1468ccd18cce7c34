package egress

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
)

// checkBatchSize bounds the connections that one callback on the loop compares with the deny list.
const checkBatchSize = 256

// originSocket is an established TCP connection, which is in Dialer.sockets until it is released.
type originSocket struct {
	machine.Socket
	dialer      *Dialer
	handler     machine.SocketHandler
	host        string
	destination netip.AddrPort
	// index is the position in dialer.sockets, or -1.
	index int
}

func (d *Dialer) trackSocket(socket machine.Socket, host string, destination netip.AddrPort) machine.Socket {
	tracked := &originSocket{Socket: socket, dialer: d, host: host, destination: destination, index: len(d.sockets)}
	d.sockets = append(d.sockets, tracked)
	return tracked
}

func (s *originSocket) untrack() {
	if s.index < 0 {
		return
	}
	sockets, lastIndex := s.dialer.sockets, len(s.dialer.sockets)-1
	sockets[s.index], sockets[lastIndex].index = sockets[lastIndex], s.index
	sockets[lastIndex], s.dialer.sockets, s.index = nil, sockets[:lastIndex], -1
}

func (s *originSocket) SetHandler(handler machine.SocketHandler) {
	s.handler = handler
	s.Socket.SetHandler(handler)
}

func (s *originSocket) Close() {
	s.untrack()
	s.Socket.Close()
}

func (s *originSocket) Reset() {
	s.untrack()
	s.Socket.Reset()
}

// ResetDeniedConnections resets the open TCP connections that the current deny list covers. It is safe for concurrent use.
func (d *Dialer) ResetDeniedConnections() {
	d.loop.Post(func(now machine.Time) { d.checkSockets(now, len(d.sockets)) })
}

// checkSockets checks those below endIndex in descending order, so that untrack moves no unchecked socket out of that range.
func (d *Dialer) checkSockets(now machine.Time, endIndex int) {
	for range checkBatchSize {
		if endIndex = min(endIndex, len(d.sockets)) - 1; endIndex < 0 {
			return
		}
		if s := d.sockets[endIndex]; d.policy.isListed(s.host, s.destination) {
			if s.Reset(); s.handler != nil {
				s.handler.HandleSocketEvents(now, machine.Failed)
			}
		}
	}
	d.loop.Post(func(now machine.Time) { d.checkSockets(now, endIndex) })
}
