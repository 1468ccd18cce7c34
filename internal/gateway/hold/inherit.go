package hold

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// Socket is an origin's socket of a previous process, which no event loop serves yet.
type Socket interface {
	GetCookie() Cookie
	// Inspect returns the kernel's view. finalMark is zero, or one more than the offset after which a FIN may have been written.
	Inspect(finalMark uint64) (machine.SocketState, error)
	// Close and Reset are those of machine.Socket.
	Close()
	Reset()
}

func resetSockets(sockets []Socket) {
	for _, socket := range sockets {
		socket.Reset()
	}
}

type sessionKey struct {
	user        wire.UserID
	association wire.Association
}

// inheritance indexes the records of previous processes that no session has taken.
type inheritance struct {
	sessionsByKey      map[sessionKey]*Session
	sessionsByID       map[wire.SessionID]*Session
	sessionCountByUser map[wire.UserID]int
	flowsByKey         map[recordKey]*inheritedFlow
	// oldestAt is a lower bound of the records' detachedAt.
	oldestAt machine.Time
}

func newInheritance() inheritance {
	return inheritance{
		map[sessionKey]*Session{}, map[wire.SessionID]*Session{}, map[wire.UserID]int{}, map[recordKey]*inheritedFlow{}, machine.Never,
	}
}

type inheritedFlow struct {
	record *flowRecord
	// sockets has at most one element unless the flow is connecting.
	sockets []Socket
	// chunks is indexed by offset / stream.ChunkSize.
	chunks      map[wire.Offset]*chunk
	smallBuffer *smallBuffer
}

// load takes over sockets only if it succeeds.
func (t *Table) load(now machine.Time, sockets []Socket) error {
	segments, err := t.mapSegments()
	flowsBySerial := map[uint64]*inheritedFlow{}
	var inherited []*inheritedFlow
	for index := 0; index < len(segments) && err == nil; index++ {
		switch segment := segments[index]; segment.getHeader().kind {
		case sessionKind:
			err = t.sessions.load(segment, func(record *recordHeader) bool { return t.inheritSession(now, record) })
		case flowKind:
			err = t.flows.load(segment, func(record *flowRecord) bool {
				if record.state.Load() == stateFree {
					t.flows.free = append(t.flows.free, record)
				} else {
					inherited = append(inherited, &inheritedFlow{record: record})
					flowsBySerial[record.serial] = inherited[len(inherited)-1]
				}
				return record.isValid()
			})
		}
	}
	for index := 0; index < len(segments) && err == nil; index++ {
		switch segment := segments[index]; segment.getHeader().kind {
		case sessionKind, flowKind:
		case chunkKind:
			err = loadBuffers(&t.chunks, segment, flowsBySerial, (*inheritedFlow).addChunk)
		case smallBufferKind:
			err = loadBuffers(&t.smallBuffers, segment, flowsBySerial, (*inheritedFlow).addSmallBuffer)
		default:
			err = fmt.Errorf("%w: segment %d has kind %d", errDamaged, index+1, segment.getHeader().kind)
		}
	}
	if err != nil {
		return err
	}
	releasePages(t.memory, t.chunks.free)
	t.inheritFlows(now, inherited, sockets)
	return nil
}

// mapSegments sets the header, and returns the other segments.
func (t *Table) mapSegments() (segments []*Segment, _ error) {
	for index, segmentCount := 0, uint64(1); uint64(index) < segmentCount; index++ {
		segment, err := t.memory.MapSegment(index)
		if err != nil {
			return nil, err
		}
		if layout := segment.getHeader().layout.Load(); layout != layoutID {
			return nil, fmt.Errorf("segment %d of the table of flows has layout %#x, expected %#x", index, layout, uint64(layoutID))
		}
		if index > 0 {
			segments = append(segments, segment)
			continue
		}
		t.header = segment.getTableHeader()
		// The previous process may have ended before it counted its last segment.
		if segmentCount = t.header.segmentCount.Load(); uint64(t.memory.CountSegments())-segmentCount > 1 {
			return nil, fmt.Errorf("%w: it lists %d of %d segments", errDamaged, segmentCount, t.memory.CountSegments())
		}
	}
	return segments, nil
}

func (t *Table) markDetached(now machine.Time, record *recordHeader) {
	if record.detachedAt == 0 || record.detachedAt > now {
		record.detachedAt = now
	}
	t.oldestAt = min(t.oldestAt, record.detachedAt)
}

func (t *Table) inheritSession(now machine.Time, record *recordHeader) (isValid bool) {
	if record.state.Load() == stateFree {
		t.sessions.free = append(t.sessions.free, record)
		return true
	}
	t.markDetached(now, record)
	session := &Session{table: t, record: record, openCreditCount: flows.OpenCreditCount}
	t.sessionsByKey[sessionKey{record.key.user, record.key.Association}], t.sessionsByID[wire.SessionID(record.key.Flow)] = session, session
	t.sessionCountByUser[record.key.user]++
	return record.isValid()
}

// forgetSession removes session from the indexes if it is inherited.
func (t *Table) forgetSession(session *Session) {
	user, id := session.record.key.user, wire.SessionID(session.record.key.Flow)
	if key := (sessionKey{user, session.record.key.Association}); t.sessionsByKey[key] == session {
		delete(t.sessionsByKey, key)
		if t.sessionCountByUser[user]--; t.sessionCountByUser[user] == 0 {
			delete(t.sessionCountByUser, user)
		}
	}
	if t.sessionsByID[id] == session {
		delete(t.sessionsByID, id)
	}
}

// loadBuffers passes the buffers with an owner to add, which reports false for a duplicate.
func loadBuffers[Data any](s *slab[buffer[Data]], segment *Segment, flowsBySerial map[uint64]*inheritedFlow, add func(*inheritedFlow, *buffer[Data]) bool) error {
	return s.load(segment, func(loaded *buffer[Data]) bool {
		owner := loaded.owner
		if owner == 0 {
			s.free = append(s.free, loaded)
			return true
		}
		return loaded.check == owner^uint64(loaded.start) && flowsBySerial[owner] != nil && add(flowsBySerial[owner], loaded)
	})
}

func (f *inheritedFlow) addChunk(added *chunk) bool {
	if f.chunks == nil {
		f.chunks = map[wire.Offset]*chunk{}
	}
	isNew := f.chunks[added.start/stream.ChunkSize] == nil
	f.chunks[added.start/stream.ChunkSize] = added
	return isNew
}

func (f *inheritedFlow) addSmallBuffer(added *smallBuffer) bool {
	isNew := f.smallBuffer == nil
	f.smallBuffer = added
	return isNew
}

// inheritFlows gives each flow its sockets, and resets the other sockets.
func (t *Table) inheritFlows(now machine.Time, inherited []*inheritedFlow, sockets []Socket) {
	socketsByCookie := make(map[Cookie]Socket, len(sockets))
	for _, socket := range sockets {
		socketsByCookie[socket.GetCookie()] = socket
	}
	arena := t.NewArena()
	for _, flow := range inherited {
		record := flow.record
		t.markDetached(now, &record.recordHeader)
		if !flow.claimSockets(socketsByCookie) || record.state.Load() == stateEnded {
			flow.end(arena, wire.ReasonSessionLost)
		}
		// Only a sender that breaks the protocol uses a key twice.
		if duplicate := t.flowsByKey[record.key]; duplicate != nil {
			t.discardFlow(arena, duplicate)
		}
		t.flowsByKey[record.key] = flow
	}
	t.chunks.free, t.smallBuffers.free = append(t.chunks.free, arena.chunks.free...), append(t.smallBuffers.free, arena.smallBuffers.free...)
	for _, socket := range sockets {
		if socketsByCookie[socket.GetCookie()] != nil {
			socket.Reset()
		}
	}
}

// claimSockets removes the flow's sockets from socketsByCookie, and reports whether it has found them all.
func (f *inheritedFlow) claimSockets(socketsByCookie map[Cookie]Socket) (isComplete bool) {
	cookies := []Cookie{f.record.cookie}
	if f.record.state.Load() == stateConnecting {
		cookies = nil
		for index := range f.record.attempts {
			if cookie := f.record.attempts[index].Load(); cookie != 0 {
				cookies = append(cookies, cookie)
			}
		}
	}
	for _, cookie := range cookies {
		if socket := socketsByCookie[cookie]; socket != nil {
			f.sockets = append(f.sockets, socket)
			delete(socketsByCookie, cookie)
		}
	}
	return len(f.sockets) == len(cookies)
}

// end releases the flow's sockets and buffers. reason applies unless the flow has already ended.
func (f *inheritedFlow) end(arena *Arena, reason wire.Reason) {
	lost := ending{reason: reason}
	if f.record.state.Load() == stateOpen {
		lost.flags = wire.FlowAccepted
	}
	if f.record.storeEnding(lost); f.record.ending.reason == wire.ReasonNone && len(f.sockets) == 1 {
		f.sockets[0].Close()
	} else {
		resetSockets(f.sockets)
	}
	f.sockets = nil
	f.freeBuffers(arena)
}

func (f *inheritedFlow) freeBuffers(arena *Arena) {
	for _, number := range slices.Sorted(maps.Keys(f.chunks)) {
		arena.chunks.release(f.chunks[number])
	}
	if f.smallBuffer != nil {
		arena.smallBuffers.release(f.smallBuffer)
	}
	f.chunks, f.smallBuffer = nil, nil
}

// discardFlow deletes a flow that no sender has taken. The caller holds the mutex.
func (t *Table) discardFlow(arena *Arena, flow *inheritedFlow) {
	key := flow.record.key
	if session := t.sessionsByKey[sessionKey{key.user, key.Association}]; session != nil {
		session.releaseLocked()
	}
	flow.end(arena, wire.ReasonSessionLost)
	delete(t.flowsByKey, key)
	t.freeFlowRecord(flow.record)
}

// Expire resets the flows, and deletes the sessions, that were inherited at least timeout ago.
func (a *Arena) Expire(now machine.Time, timeout time.Duration) {
	t := a.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Add(-timeout) < t.oldestAt {
		return
	}
	t.oldestAt = machine.Never
	isExpired := func(record *recordHeader) bool {
		if now.Sub(record.detachedAt) < timeout {
			t.oldestAt = min(t.oldestAt, record.detachedAt)
			return false
		}
		return true
	}
	for _, session := range t.sessionsByKey {
		if isExpired(session.record) {
			session.releaseLocked()
		}
	}
	// A fixed order keeps simulations reproducible.
	for _, flow := range slices.SortedFunc(maps.Values(t.flowsByKey), compareSerials) {
		if isExpired(&flow.record.recordHeader) {
			t.discardFlow(a, flow)
		}
	}
}

func compareSerials(a, b *inheritedFlow) int { return cmp.Compare(a.record.serial, b.record.serial) }

// HasInheritedSession reports whether a previous process had the session id when it ended.
func (t *Table) HasInheritedSession(id wire.SessionID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sessionsByID[id] != nil
}

// HasInheritedUser reports whether HasInheritedSession holds for a session of user.
func (t *Table) HasInheritedUser(user wire.UserID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sessionCountByUser[user] > 0
}

// CountInheritedFlows returns the number of flows that wait for their senders.
func (t *Table) CountInheritedFlows() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.flowsByKey)
}
