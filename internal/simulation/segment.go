package simulation

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// transmit sends the bytes that fit the peer's receive window, and then the FIN.
func (s *Socket) transmit() {
	end := min(s.output.GetEnd(), s.output.GetStart()+wire.Offset(s.config.ReceiveBufferBytes))
	hasFIN := s.isWriteClosed && end == s.output.GetEnd()
	if s.isReset || end == s.sentEnd && hasFIN == s.isFINSent {
		return
	}
	s.sentEnd, s.isFINSent = end, hasFIN
	if s.config.Latency == 0 {
		s.deliverSegment(end, hasFIN)
		return
	}
	s.process.world.Schedule(s.config.Latency, func(machine.Time) { s.deliverSegment(end, hasFIN) })
}

func (s *Socket) deliverSegment(end wire.Offset, hasFIN bool) {
	if s.peer.isReleased || s.peer.isReset {
		if end > s.arrivedEnd {
			s.peer.sendReset()
		}
		return
	}
	s.arrivedEnd, s.isFINArrived = max(s.arrivedEnd, end), s.isFINArrived || hasFIN
	s.peer.notifyReadable()
	if s.config.Latency == 0 {
		s.handleAcknowledgment(end)
		return
	}
	s.process.world.Schedule(s.config.Latency, func(machine.Time) { s.handleAcknowledgment(end) })
}

func (s *Socket) handleAcknowledgment(end wire.Offset) {
	if end <= s.acknowledgedEnd {
		return
	}
	if s.acknowledgedEnd = end; s.isWriteBlocked {
		s.isWriteBlocked = false
		s.notify(machine.Writable)
	}
}

func (s *Socket) sendReset() {
	if s.isReset {
		return
	}
	s.isReset = true
	// The extra nanosecond orders the reset after the segments sent before it.
	s.process.world.Schedule(s.config.Latency+1, func(machine.Time) {
		if s.peer.isReset = true; s.peer.err == nil {
			s.peer.err = ErrConnectionReset
			s.peer.notify(machine.Readable | machine.Writable | machine.Failed)
		}
	})
}

func (s *Socket) notifyReadable() {
	if s.peer.isFINArrived {
		s.notify(machine.Readable | machine.PeerClosed)
	} else if s.getUnreadBytes() > 0 {
		s.notify(machine.Readable)
	}
}

func (s *Socket) notify(events machine.SocketEvents) {
	if s.handler == nil {
		return
	}
	if s.events == 0 {
		s.process.world.ready = append(s.process.world.ready, &s.event)
	}
	s.events |= events
}

func (s *Socket) run() {
	events := s.events
	if s.events = 0; s.handler != nil {
		s.handler.HandleSocketEvents(s.process.Now(), events)
	}
}

// vectorSource presents the argument of a Write as a socket, for stream.SendBuffer.Fill.
type vectorSource struct {
	machine.Socket
	buffers [][]byte
}

// Read fills destinations, which must not be longer than the source.
func (v *vectorSource) Read(destinations [][]byte) (int, error) {
	var source []byte
	total := 0
	for _, destination := range destinations {
		for total += len(destination); len(destination) > 0; {
			if len(source) == 0 {
				source, v.buffers = v.buffers[0], v.buffers[1:]
			}
			count := copy(destination, source)
			destination, source = destination[count:], source[count:]
		}
	}
	return total, nil
}
