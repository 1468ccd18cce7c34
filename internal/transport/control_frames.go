package transport

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

const maxMessageCount = 128

// controlState holds a session's unconfirmed messages, and times all control frames.
type controlState struct {
	controlAt machine.Time
	messages  []*pendingMessage
	// unconfirmedMessageCount includes the messages in flight.
	unconfirmedMessageCount int
}

// pendingMessage is a message that the peer has not confirmed.
type pendingMessage struct {
	wire.Message
	isResent, isResolved bool
}

// canResend allows an introduction and its decline only one resend. Every copy of an introduction
// causes an answer or a key exchange, so under delay the copies would multiply. The attach has its own retries.
func (m *pendingMessage) canResend() bool {
	return !m.isResent || m.Kind != wire.MessageIntroduce && m.Kind != wire.MessageDecline
}

// controlItem is one reliable frame: a message, or a version of a flow's state.
type controlItem struct {
	message *pendingMessage
	state   flows.SentState
}

// controlList holds the reliable frames that one or more packets carry.
type controlList struct {
	items []controlItem
	// packetCount packets in flight carry the list, and lateCount of them are late.
	packetCount, lateCount  int
	isConfirmed, isRequeued bool
	// isUrgent is set if an application is waiting for one of the frames to connect, or the watermark is.
	isUrgent bool
}

// SendMessage queues message for reliable delivery. Messages are advisory, so
// one beyond the limit on unconfirmed messages is dropped.
func (s *Session) SendMessage(now machine.Time, message wire.Message) {
	if s.unconfirmedMessageCount < maxMessageCount {
		s.unconfirmedMessageCount++
		s.messages = append(s.messages, &pendingMessage{Message: message})
		s.controlAt = now
		s.Owner.Wake()
	}
}

func (s *Session) hasPendingControl() bool { return s.flows.HasPendingState() || len(s.messages) > 0 }

// appendControls appends pending control frames while packet stays within
// sizeLimit. It returns their list, or nil if there are none.
func (s *Session) appendControls(now machine.Time, packet []byte, sizeLimit int) ([]byte, *controlList) {
	if !s.hasPendingControl() {
		return packet, nil
	}
	list := s.Resources.controls.get()
	for {
		extended, state, isUrgent := s.flows.AppendState(packet, sizeLimit-len(packet), s.isCapacityScarce(now))
		if state.GetFlow() == nil {
			break
		}
		packet, list.items, list.isUrgent = extended, append(list.items, controlItem{state: state}), list.isUrgent || isUrgent
	}
	for len(s.messages) > 0 && len(packet)+flows.MaxFrameSize <= sizeLimit {
		packet = s.messages[0].Append(packet)
		list.items = append(list.items, controlItem{message: s.messages[0]})
		s.messages = s.messages[1:]
	}
	if !s.hasPendingControl() {
		s.controlAt, s.messages = machine.Never, nil
	}
	if len(list.items) == 0 {
		s.Resources.controls.put(list)
		return packet, nil
	}
	return packet, list
}

func (p *sentPacket) attachControls(list *controlList) {
	if list != nil {
		p.controls = list
		list.packetCount++
	}
}

// markControlsLate queues packet's control frames again once every packet that carries them is late or lost.
func (s *Session) markControlsLate(now machine.Time, packet *sentPacket) {
	list := packet.controls
	packet.areControlsLate = true
	if list.lateCount++; list.lateCount == list.packetCount {
		s.requeueControls(now, list)
	}
}

func (s *Session) requeueControls(now machine.Time, list *controlList) {
	if list.isConfirmed || list.isRequeued {
		return
	}
	list.isRequeued = true
	for _, item := range list.items {
		if item.message == nil {
			item.state.Resend(now)
		} else {
			s.resolveMessage(now, item.message, false)
		}
	}
}

// confirmControls also counts for a late packet.
func (s *Session) confirmControls(now machine.Time, packet *sentPacket) {
	if packet.controls.isConfirmed {
		return
	}
	packet.controls.isConfirmed = true
	for _, item := range packet.controls.items {
		if item.message == nil {
			item.state.Confirm(packet.sendTime)
		} else {
			s.resolveMessage(now, item.message, true)
		}
	}
}

// releaseControls frees the list of a resolved packet unless another packet carries it.
func (s *Session) releaseControls(packet *sentPacket) {
	list := packet.controls
	if packet.areControlsLate {
		list.lateCount--
	}
	if list.packetCount--; list.packetCount == 0 {
		clear(list.items)
		*list = controlList{items: list.items[:0]}
		s.Resources.controls.put(list)
	}
}

func (s *Session) resolveMessage(now machine.Time, message *pendingMessage, isConfirmed bool) {
	switch {
	case message.isResolved:
	case isConfirmed || !message.canResend():
		message.isResolved = true
		s.unconfirmedMessageCount--
		if message.Kind == wire.MessageClosePath {
			s.removeClosingPath(wire.PathID(message.Subject))
		}
	default:
		message.isResent = true
		s.messages, s.controlAt = append(s.messages, message), now
	}
}
