package hold

import (
	"maps"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// Session is the record of a session. Its methods run on the loop of its Arena.
type Session struct {
	arena  *Arena
	serial uint64
	// record is nil once the session has been released.
	record *sessionRecord
	// inheritedPaths waits for Adopt, and each of inheritedFlows for TakeFlow.
	inheritedPaths []*transport.PathRecord
	inheritedFlows map[wire.FlowID]*inheritedFlow
	// openCreditCount is the number of repeated opens that may still bypass admission.
	openCreditCount int
}

// AddSession must precede the handshake's response.
func (a *Arena) AddSession(id wire.SessionID, identity *Identity) *Session {
	t := a.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.sessions.allocate(t, func(record *sessionRecord) { record.state.Store(stateFree) })
	record.generation.Store(0)
	record.firstOpenID.Store(0)
	record.identity, record.estimates = *identity, transport.SessionRecord{}
	t.activateRecord(&record.recordHeader, record.computeIdentityChecksum(), uint64(id), stateOpen)
	return &Session{arena: a, serial: record.serial, record: record}
}

// TakeSessions returns the sessions of the previous process to its first caller, which calls Adopt for each.
func (t *Table) TakeSessions() []*Session {
	sessions := t.inherited
	t.inherited = nil
	return sessions
}

// GetID returns the ID of a session that has not been released.
func (s *Session) GetID() wire.SessionID { return wire.SessionID(s.record.id) }

// InheritedSession is what a process needs to continue a session.
type InheritedSession struct {
	*Identity
	// Generation exceeds that of every earlier process.
	Generation uint64
	Estimates  transport.SessionRecord
	Paths      []*transport.PathRecord
}

// Adopt moves an inherited session to the loop of arena.
func (s *Session) Adopt(arena *Arena) InheritedSession {
	inherited := InheritedSession{&s.record.identity, s.record.generation.Add(1), s.record.estimates, s.inheritedPaths}
	s.arena, s.inheritedPaths = arena, nil
	return inherited
}

// SetEstimates replaces InheritedSession.Estimates.
func (s *Session) SetEstimates(estimates transport.SessionRecord) {
	if s.record != nil {
		s.record.estimates = estimates
	}
}

// AddPathRecord is that of transport.Holder.
func (s *Session) AddPathRecord(content transport.PathRecord) *transport.PathRecord {
	t := s.arena.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.paths.allocate(t, func(record *pathRecord) { record.state.Store(stateFree) })
	record.content = content
	t.activateRecord(&record.recordHeader, s.serial, 0, stateOpen)
	return &record.content
}

// RemovePathRecord is that of transport.Holder.
func (s *Session) RemovePathRecord(content *transport.PathRecord) {
	s.arena.table.freePathRecord(findPathRecord(content))
}

func (t *Table) freePathRecord(record *pathRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record.state.Store(stateFree)
	t.paths.free = append(t.paths.free, record)
}

// ExpireFlows resets the flows that were inherited at least timeout ago, and that the sender has not resumed.
func (s *Session) ExpireFlows(now machine.Time, timeout time.Duration) {
	if len(s.inheritedFlows) == 0 {
		return
	}
	// A fixed order keeps simulations reproducible.
	for _, id := range slices.Sorted(maps.Keys(s.inheritedFlows)) {
		if now.Sub(s.inheritedFlows[id].record.detachedAt) >= timeout {
			s.discardFlow(id)
		}
	}
}

// takeInheritedFlow returns nil if there is no such flow.
func (s *Session) takeInheritedFlow(id wire.FlowID) *inheritedFlow {
	flow := s.inheritedFlows[id]
	if flow != nil {
		delete(s.inheritedFlows, id)
		s.arena.table.inheritedFlowCount.Add(-1)
	}
	return flow
}

// discardFlow deletes an inherited flow, after it has forbidden a repetition of its open.
func (s *Session) discardFlow(id wire.FlowID) {
	if s.record != nil {
		s.record.firstOpenID.Store(max(s.record.firstOpenID.Load(), uint64(id)+1))
	}
	s.takeInheritedFlow(id).discard(s.arena)
}

// Release deletes the record and resets the inherited flows, unless that has happened.
func (s *Session) Release() {
	if s.record == nil {
		return
	}
	record, t := s.record, s.arena.table
	record.state.Store(stateFree)
	record.identity, s.record = Identity{}, nil
	for _, id := range slices.Sorted(maps.Keys(s.inheritedFlows)) {
		s.discardFlow(id)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessions.free = append(t.sessions.free, record)
}
