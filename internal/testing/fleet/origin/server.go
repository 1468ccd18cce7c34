// Package origin is the destination of the fleet's flows. A Server shares an
// event loop with the applications that it serves: requests and responses cross
// the system under test, while their sizes and delays pass in memory.
package origin

import (
	"fmt"
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
)

const (
	// A tag is a flow's serial number times tagMultiplier, modulo 2^32, so that
	// a corrupted tag is unlikely to be another flow's. tagInverse undoes that.
	tagMultiplier = 0x9e3779b1
	tagInverse    = 0x0e8b2f51

	readBufferSize = 64 << 10
)

// Server answers the requests of one loop's flows. It is a machine.Machine without datagrams.
type Server struct {
	// AcceptPending, unless nil, passes the listener's queued connections to Accept.
	AcceptPending func()

	host      machine.Host
	recorder  *checker.Recorder
	timers    machine.TimerQueue[*connection]
	exchanges map[uint32]*Exchange
	// untagged holds the open connections whose tag has not been read.
	untagged map[*connection]bool
	// hasConnected is indexed by serial number minus one, and outlives the exchanges.
	hasConnected                    []bool
	connectionCount, movedOpenCount int
	// emptyEOFCount connections ended cleanly before their first byte, and emptyFlowCount flows ended without sending one.
	emptyEOFCount, emptyFlowCount int
	proxyClocks                   map[netip.Addr]*proxyClock
	readBuffers                   [][]byte
	writeBuffers                  [][]byte
	hasLostReports                bool
}

// NewServer returns a server that uses host for its timers.
// With recorder.UsesOriginProxy, all connections must come from a Proxy.
func NewServer(host machine.Host, recorder *checker.Recorder) *Server {
	return &Server{
		host: host, recorder: recorder, exchanges: map[uint32]*Exchange{}, untagged: map[*connection]bool{},
		readBuffers: [][]byte{make([]byte, readBufferSize)}, writeBuffers: make([][]byte, 1), proxyClocks: map[netip.Addr]*proxyClock{},
	}
}

func (s *Server) usesProxy() bool { return s.recorder.UsesOriginProxy }

// Accept takes ownership of a connection from remote.
func (s *Server) Accept(_ machine.Time, socket machine.Socket, remote netip.AddrPort) {
	s.connectionCount++
	accepted := &connection{server: s, socket: socket, source: remote.Addr()}
	accepted.timer.Owner = accepted
	if accepted.clock = s.proxyClocks[accepted.source]; accepted.clock == nil && s.usesProxy() {
		accepted.clock = &proxyClock{}
		s.proxyClocks[accepted.source] = accepted.clock
	}
	s.untagged[accepted] = true
	socket.SetHandler(accepted)
}

// drainUntagged reads every connection whose flow is unknown. An event loop can be seconds behind its sockets.
func (s *Server) drainUntagged(now machine.Time) {
	if s.AcceptPending != nil {
		s.AcceptPending()
	}
	for untagged := range s.untagged {
		untagged.HandleSocketEvents(now, machine.Readable)
	}
}

// claimExchange returns the exchange that a connection's tag names, or nil if the connection must be reset.
func (s *Server) claimExchange(now machine.Time, tag uint32) *Exchange {
	index, exchange := tag*tagInverse-1, s.exchanges[tag]
	switch {
	case int64(index) >= int64(len(s.hasConnected)):
		s.recorder.RecordUnattributedViolation(now, checker.IntegrityErrors, "a connection starts with bytes that no flow sent")
	case !s.hasConnected[index]:
		s.hasConnected[index] = true
		return exchange
	case exchange != nil:
		exchange.Monitor.RecordIntegrityError(now, "the flow reached the origin twice")
	default:
		s.recorder.RecordUnattributedViolation(now, checker.IntegrityErrors, "a flow reached the origin again after its end")
	}
	s.connectionCount-- // Finish must not count this connection again.
	return nil
}

// AddMovedOpens excuses one connection without bytes for each unanswered open that a sender repeated at another gateway.
func (s *Server) AddMovedOpens(count int) { s.movedOpenCount += count }

// Finish evaluates deferred flows, and counts the connections in excess of the opened flows. They are second
// connects that carried no bytes and so named no flow.
func (s *Server) Finish(now machine.Time) {
	if s.usesProxy() {
		s.finishReports()
	}
	for range s.connectionCount - len(s.hasConnected) - s.movedOpenCount {
		detail := fmt.Sprintf("%d connections for %d flows", s.connectionCount, len(s.hasConnected))
		s.recorder.RecordUnattributedViolation(now, checker.IntegrityErrors, detail)
	}
	for range s.emptyEOFCount - s.emptyFlowCount {
		s.recorder.RecordUnattributedViolation(now, checker.SilentTruncations, "EOF before a flow's first byte")
	}
	s.recorder.AddDiagnostic("fleet.empty_eof_count", float64(s.emptyEOFCount))
}

// HandleDatagram implements machine.Machine. The server has no UDP socket.
func (s *Server) HandleDatagram(machine.Time, netip.AddrPort, []byte) {}

// Advance implements machine.Machine.
func (s *Server) Advance(now machine.Time) machine.Time {
	for expired, found := s.timers.PopExpired(now); found; expired, found = s.timers.PopExpired(now) {
		// A failed write makes the error sticky, so read first whatever may have arrived.
		var events machine.SocketEvents
		if expired.exchange.Monitor.Upload.HasPendingBytes() {
			events = machine.Readable
		}
		expired.HandleSocketEvents(now, events)
	}
	return s.timers.GetNextDeadline()
}
