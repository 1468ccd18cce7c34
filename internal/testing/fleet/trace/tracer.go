// Package trace counts a fleet's datagrams by purpose, and finds the causes of a request's time.
// It reads the plaintext of the sessions' packets through transport.PacketObserver, and changes nothing.
package trace

import (
	"encoding/binary"
	"maps"
	"sync"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

const (
	// An ended flow is ignored after flowLinger, and deleted after twice that. The gateway's thread
	// therefore gets the same result whether it runs before or after the sender's within one step.
	flowLinger = 2 * time.Second
	// sessionTimeout is the time without a packet after which a session is forgotten.
	sessionTimeout = time.Minute
	packetOverhead = wire.PacketHeaderSize + wire.TagSize + wire.IPOverhead
)

// SessionTable pairs the two ends of the sessions of one process. It is safe for concurrent use.
type SessionTable struct{ unpaired sync.Map }

// sharedSession belongs to the tracers of both ends. mutex also protects the flows.
type sharedSession struct {
	mutex         sync.Mutex
	flows         map[wire.FlowID]*Flow
	gatewayRegion int
}

// sessionEnd is one tracer's state of a session.
type sessionEnd struct {
	*sharedSession
	lastPacketTime, lastDataTime machine.Time
}

// Tracer observes the senders, or the gateway, of one event loop.
type Tracer struct {
	// table is nil if the gateways run in other processes.
	table       *SessionTable
	end         source
	regionIndex int
	census      census
	parser      frameParser
	sessions    map[*transport.Session]*sessionEnd
	sweepTime   machine.Time
	flowsByTag  map[uint32]*Flow
}

// NewSenderTracer returns the tracer of a population. With a nil table, it finds no causes and counts a gateway's packets when they arrive.
func NewSenderTracer(s *scenario.Scenario, startTime machine.Time, table *SessionTable) *Tracer {
	return &Tracer{table: table, census: newCensus(s, startTime), sessions: map[*transport.Session]*sessionEnd{}, flowsByTag: map[uint32]*Flow{}}
}

// NewGatewayTracer returns the tracer of a gateway in the region at regionIndex.
func NewGatewayTracer(s *scenario.Scenario, startTime machine.Time, table *SessionTable, regionIndex int) *Tracer {
	t := NewSenderTracer(s, startTime, table)
	t.end, t.regionIndex = sourceGateway, regionIndex
	return t
}

// Finish passes the counts of datagrams to recorder. Call it once.
func (t *Tracer) Finish(recorder *checker.Recorder) {
	t.census.flushSecond()
	recorder.RecordDatagrams(t.census.counts, t.census.wireBytes)
}

// ObserveDatagram receives the datagrams, other than those of wire.TypeData, that leave or reach an emulated link. It counts each on one hop only.
func (t *Tracer) ObserveDatagram(now machine.Time, datagramType wire.Type, wireSize int, isInbound, isOperatorPeer bool) {
	if isOperatorPeer || !isInbound && !datagramType.IsForwarded() {
		t.census.addDatagram(now, sourceOther, classifyDatagram(datagramType), wireSize)
	}
}

// ObserveSent implements transport.PacketObserver.
func (t *Tracer) ObserveSent(now machine.Time, packet transport.Packet) {
	content, session := t.parser.parseFrames(packet.Frames), t.getSession(now, packet.Session)
	if content.end > content.start {
		session.mutex.Lock()
		if t.end == sourceSender && content.start == 0 && len(content.data) >= checker.TagSize {
			t.bindFlow(now, session.sharedSession, &content)
		}
		if flow := session.findFlow(now, content.flow); flow != nil {
			flow.recordSend(now, t.end, packet, &content, session.lastDataTime)
		}
		session.mutex.Unlock()
		session.lastDataTime = now
	}
	t.census.addDatagram(now, t.end, content.purpose, len(packet.Frames)+packetOverhead)
}

// ObserveReceived implements transport.PacketObserver.
func (t *Tracer) ObserveReceived(now machine.Time, packet transport.Packet) {
	content := t.parser.parseFrames(packet.Frames)
	if t.table == nil {
		t.census.addDatagram(now, sourceGateway, content.purpose, len(packet.Frames)+packetOverhead)
	} else if content.end > content.start {
		session := t.getSession(now, packet.Session)
		session.mutex.Lock()
		if flow := session.findFlow(now, content.flow); flow != nil {
			flow.recordArrival(now, t.end, packet, &content)
		}
		session.mutex.Unlock()
	}
}

func (t *Tracer) getSession(now machine.Time, observed *transport.Session) *sessionEnd {
	if now >= t.sweepTime {
		t.sweepTime = now.Add(sessionTimeout)
		maps.DeleteFunc(t.sessions, func(_ *transport.Session, session *sessionEnd) bool {
			return now.Sub(session.lastPacketTime) > sessionTimeout
		})
	}
	session := t.sessions[observed]
	if session == nil {
		session = &sessionEnd{sharedSession: t.pairSession(observed.ID)}
		t.sessions[observed] = session
	}
	session.lastPacketTime = now
	return session
}

// pairSession identifies a session by its random ID, which has to be unique only until both ends have seen a packet.
func (t *Tracer) pairSession(id wire.SessionID) *sharedSession {
	shared := &sharedSession{flows: map[wire.FlowID]*Flow{}}
	if t.table == nil {
		return shared
	}
	if stored, found := t.table.unpaired.LoadOrStore(id, shared); found {
		t.table.unpaired.Delete(id)
		shared = stored.(*sharedSession)
	}
	if t.end == sourceGateway {
		shared.gatewayRegion = t.regionIndex
	}
	return shared
}

// bindFlow learns a flow's session and ID from the tag at the start of its upload.
func (t *Tracer) bindFlow(now machine.Time, session *sharedSession, content *packetContent) {
	if flow := t.flowsByTag[binary.BigEndian.Uint32(content.data)]; flow != nil && flow.session == nil {
		maps.DeleteFunc(session.flows, func(_ wire.FlowID, other *Flow) bool { return other.endTime < now.Add(-2*flowLinger) })
		flow.session, session.flows[content.flow] = session, flow
	}
}

func (s *sharedSession) findFlow(now machine.Time, id wire.FlowID) *Flow {
	if flow := s.flows[id]; flow != nil && flow.endTime >= now.Add(-flowLinger) {
		return flow
	}
	return nil
}

// StartFlow announces a flow whose upload starts with tag. With a nil link, its packets are counted but not logged.
func (t *Tracer) StartFlow(tag uint32, link Link) *Flow {
	flow := &Flow{tag: tag, endTime: machine.Never}
	if t.table != nil {
		flow.link = link
	}
	t.flowsByTag[tag] = flow
	return flow
}

// EndFlow releases a flow of StartFlow.
func (t *Tracer) EndFlow(now machine.Time, flow *Flow) {
	delete(t.flowsByTag, flow.tag)
	if flow.session != nil {
		flow.session.mutex.Lock()
		defer flow.session.mutex.Unlock()
	}
	flow.endTime, flow.link = now, nil
	for index := range flow.streams {
		flow.streams[index].sends, flow.streams[index].arrivals = nil, nil
	}
}
