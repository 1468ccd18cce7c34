package trace

import (
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// Link describes the path of one user. Only the sender's event loop calls it.
type Link interface {
	// EstimateUplinkWait and GetDownlinkWait are those of link.Host.
	EstimateUplinkWait(now machine.Time, wireSize int) time.Duration
	GetDownlinkWait() time.Duration
	// GetPropagation returns the one-way delay, without any queue, through relay to a gateway in the region at gatewayRegion.
	GetPropagation(relay netip.AddrPort, gatewayRegion int) time.Duration
}

// packetEvent is the transmission or the arrival of a packet with the stream bytes from start to end, or with a repair symbol for them.
type packetEvent struct {
	path       wire.PathID
	number     wire.PacketNumber
	start, end int64
	time       machine.Time
	// previousTime is set in a transmission: the time at which the session last sent data of any flow.
	previousTime machine.Time
	// userWait and relay are set in the sender's events.
	userWait time.Duration
	relay    netip.AddrPort
	isRepair bool
}

// streamLog holds the events of one direction's unfinished messages, in order of time.
type streamLog struct {
	sends, arrivals []packetEvent
	sentEnd         int64
}

// Flow is the record of one flow's packets.
type Flow struct {
	tag uint32
	// link is nil if no events are logged.
	link Link
	// session is nil before the first packet of the upload.
	session *sharedSession
	// streams is indexed by the source of the bytes.
	streams [2]streamLog
	endTime machine.Time
}

func newPacketEvent(now machine.Time, packet transport.Packet, content *packetContent) packetEvent {
	return packetEvent{
		path: packet.Path.ID, number: packet.Number, start: content.start, end: content.end, time: now,
		relay: packet.Path.Address, isRepair: content.purpose == purposeRepair,
	}
}

// recordSend changes content's purpose if its bytes were sent before.
func (f *Flow) recordSend(now machine.Time, end source, packet transport.Packet, content *packetContent, previousTime machine.Time) {
	log := &f.streams[end]
	if content.purpose == purposeData {
		if content.end <= log.sentEnd {
			content.purpose = purposeRepeatedData
		}
		log.sentEnd = max(log.sentEnd, content.end)
	}
	if f.link != nil {
		event := newPacketEvent(now, packet, content)
		if event.previousTime = previousTime; end == sourceSender {
			event.userWait = f.link.EstimateUplinkWait(now, len(packet.Frames)+packetOverhead)
		}
		log.sends = append(log.sends, event)
	}
}

func (f *Flow) recordArrival(now machine.Time, end source, packet transport.Packet, content *packetContent) {
	if f.link != nil {
		event, log := newPacketEvent(now, packet, content), &f.streams[sourceSender]
		if end == sourceSender {
			event.userWait, log = f.link.GetDownlinkWait(), &f.streams[sourceGateway]
		}
		log.arrivals = append(log.arrivals, event)
	}
}

// Timeline divides the time from Start to End into consecutive parts, so that they always sum to it.
type Timeline struct {
	// Start advances with each call of AddUntil.
	Start, End machine.Time
	Parts      []time.Duration
}

// AddUntil adds the time from Start to until, if there is any, to the part at index.
func (t *Timeline) AddUntil(index int, until machine.Time) {
	if until = min(until, t.End); until > t.Start {
		t.Parts[index] += until.Sub(t.Start)
		t.Start = until
	}
}

// Message is a request, a response or a flight of a handshake.
type Message struct {
	IsDownload bool
	// Start and End are stream offsets.
	Start, End int64
	// DeliveryTime is when the application or the origin had the last byte.
	DeliveryTime machine.Time
	// GetOriginTime, unless nil, returns when the origin had written the bytes up to the offset end.
	GetOriginTime func(end int64) machine.Time
}

func (m *Message) overlaps(event *packetEvent) bool {
	return event.start < m.End && event.end > m.Start
}

// IsLogged reports whether SplitMessage may be called.
func (f *Flow) IsLogged() bool { return f.link != nil && f.session != nil }

// SplitMessage adds the causes of the time up to the message's delivery to causes, and forgets the message's packets.
func (f *Flow) SplitMessage(causes *Timeline, message Message) {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	log := &f.streams[sourceSender]
	if message.IsDownload {
		log = &f.streams[sourceGateway]
	}
	if sendIndex, arrival := log.findCompletingPacket(&message); sendIndex >= 0 {
		sent := &log.sends[sendIndex]
		splitWait(causes, &message, log.sends[:sendIndex+1])
		causes.AddUntil(checker.CauseRecovery, sent.time)
		atSender := sent
		if message.IsDownload {
			atSender = arrival
		}
		propagationEnd := min(sent.time.Add(f.link.GetPropagation(atSender.relay, f.session.gatewayRegion)), arrival.time)
		causes.AddUntil(checker.CausePropagation, propagationEnd)
		causes.AddUntil(checker.CauseUserLink, min(propagationEnd.Add(atSender.userWait), arrival.time))
		causes.AddUntil(checker.CauseRelay, arrival.time)
	}
	causes.AddUntil(checker.CauseOther, message.DeliveryTime)
	log.sends, log.arrivals = dropEvents(log.sends, message.End), dropEvents(log.arrivals, message.End)
}

// dropEvents removes the events that concern no byte from the offset end on. An idle flow retains no memory.
func dropEvents(events []packetEvent, end int64) []packetEvent {
	if events = slices.DeleteFunc(events, func(event packetEvent) bool { return event.end <= end }); len(events) == 0 {
		return nil
	}
	return events
}

// findCompletingPacket returns the last packet of message that arrived before its delivery. sendIndex is -1 if there is none.
func (l *streamLog) findCompletingPacket(message *Message) (sendIndex int, arrival *packetEvent) {
	for index := len(l.arrivals) - 1; index >= 0; index-- {
		if arrival = &l.arrivals[index]; arrival.time <= message.DeliveryTime && message.overlaps(arrival) {
			return slices.IndexFunc(l.sends, func(sent packetEvent) bool { return sent.path == arrival.path && sent.number == arrival.number }), arrival
		}
	}
	return -1, nil
}

// splitWait covers the time until the first transmission of the bytes of the last of sends.
// Each pause in a session's data is charged to the flow whose packet ends it.
func splitWait(causes *Timeline, message *Message, sends []packetEvent) {
	last := &sends[len(sends)-1]
	for index := range sends {
		sent := &sends[index]
		if !message.overlaps(sent) {
			continue
		}
		if message.GetOriginTime != nil {
			causes.AddUntil(checker.CauseOrigin, min(message.GetOriginTime(min(sent.end, message.End)), sent.time))
		}
		causes.AddUntil(checker.CauseOtherFlows, sent.previousTime)
		causes.AddUntil(checker.CausePacing, sent.time)
		if !sent.isRepair && !last.isRepair && sent.start <= last.start && last.start < sent.end {
			return
		}
	}
}
