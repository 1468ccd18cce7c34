package simulation

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// takePrefix removes and returns up to limit bytes of the first slice of queue.
func takePrefix(queue *[][]byte, limit int) []byte {
	first := (*queue)[0]
	if len(first) > limit {
		(*queue)[0] = first[limit:]
		return first[:limit]
	}
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}

// sendToPeer runs deliver in the peer's world after the latency, in order of sending.
func (s *Socket) sendToPeer(deliver func(machine.Time)) {
	w, delay := s.process.world, s.config.Latency
	if delay > 0 {
		s.lastArrivalTime = max(s.lastArrivalTime+1, w.now.Add(delay))
		delay = s.lastArrivalTime.Sub(w.now)
	}
	w.Call(s.peer.process.world.kernel, delay, deliver)
}

// transmit sends the bytes that fit the peer's receive window, and then the FIN.
func (s *Socket) transmit() {
	if s.isReset {
		return
	}
	var segment [][]byte
	for windowEnd := s.peerReadEnd + wire.Offset(s.config.ReceiveBufferBytes); len(s.unsent) > 0 && s.sentEnd < windowEnd; {
		data := takePrefix(&s.unsent, int(windowEnd-s.sentEnd))
		segment, s.sentEnd = append(segment, data), s.sentEnd+wire.Offset(len(data))
	}
	if hasFIN := s.isWriteClosed && len(s.unsent) == 0; segment != nil || hasFIN != s.isFINSent {
		s.isFINSent = hasFIN
		s.sendToPeer(func(machine.Time) { s.peer.receiveSegment(segment, hasFIN) })
		s.scheduleOrphanReset()
	}
}

func (s *Socket) receiveSegment(segment [][]byte, hasFIN bool) {
	if s.isReleased || s.isReset {
		if segment != nil {
			s.sendReset()
		} else if s.isReleased {
			s.isFINReceived, s.segmentTime = true, s.process.world.now
		}
		return
	}
	for _, data := range segment {
		s.receivedEnd += wire.Offset(len(data))
	}
	s.unread, s.isFINReceived, s.segmentTime = append(s.unread, segment...), hasFIN, s.process.world.now
	s.sendAcknowledgment()
	s.notifyReadable()
}

func (s *Socket) sendAcknowledgment() {
	peer, receivedEnd, readEnd := s.peer, s.receivedEnd, s.readEnd
	s.sendToPeer(func(machine.Time) {
		if receivedEnd > peer.acknowledgedEnd && peer.isWriteBlocked {
			peer.isWriteBlocked = false
			peer.notify(machine.Writable)
		}
		peer.acknowledgedEnd, peer.peerReadEnd = receivedEnd, readEnd
		peer.transmit()
	})
}

func (s *Socket) sendReset() {
	if s.isReset {
		return
	}
	s.isReset, s.unsent = true, nil
	s.sendToPeer(func(machine.Time) {
		if s.peer.isReset = true; s.peer.err == nil {
			if s.peer.err = ErrConnectionReset; s.peer.isFINReceived {
				s.peer.err = machine.WrapAfterEOF(ErrConnectionReset)
			}
			s.peer.notify(machine.Failed)
		}
	})
}

func (s *Socket) notifyReadable() {
	if s.isFINReceived {
		s.notify(machine.Readable | machine.PeerClosed)
	} else if len(s.unread) > 0 {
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
