package hold

import (
	"fmt"
	"maps"
	"slices"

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
	var paths []*pathRecord
	for index := 0; index < len(segments) && err == nil; index++ {
		switch segment := segments[index]; segment.getHeader().kind {
		case sessionKind:
			err = t.sessions.load(segment, t.inheritSession)
		case pathKind:
			err = t.paths.load(segment, func(record *pathRecord) bool {
				paths = append(paths, record)
				return record.isValid()
			})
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
		case sessionKind, pathKind, flowKind:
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
	arena, sessionsBySerial := t.NewArena(), map[uint64]*Session{}
	for _, session := range t.inherited {
		session.arena, sessionsBySerial[session.serial] = arena, session
	}
	for _, record := range paths {
		if session := sessionsBySerial[record.owner]; session != nil && record.state.Load() != stateFree {
			session.inheritedPaths = append(session.inheritedPaths, &record.content)
		} else {
			t.freePathRecord(record)
		}
	}
	arena.inheritFlows(now, inherited, sessionsBySerial, sockets)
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

func (t *Table) inheritSession(record *sessionRecord) (isValid bool) {
	if record.state.Load() == stateFree {
		record.identity, t.sessions.free = Identity{}, append(t.sessions.free, record)
		return true
	}
	t.inherited = append(t.inherited, &Session{
		serial: record.serial, record: record, inheritedFlows: map[wire.FlowID]*inheritedFlow{}, openCreditCount: flows.OpenCreditCount,
	})
	return record.isValid() && record.owner == record.computeIdentityChecksum()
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

// inheritFlows gives each flow its sockets and its session, and resets the other sockets.
func (a *Arena) inheritFlows(now machine.Time, inherited []*inheritedFlow, sessionsBySerial map[uint64]*Session, sockets []Socket) {
	t := a.table
	socketsByCookie := make(map[Cookie]Socket, len(sockets))
	for _, socket := range sockets {
		socketsByCookie[socket.GetCookie()] = socket
	}
	for _, flow := range inherited {
		record := flow.record
		if record.detachedAt == 0 || record.detachedAt > now {
			record.detachedAt = now
		}
		if !flow.claimSockets(socketsByCookie) || record.state.Load() == stateEnded {
			flow.end(a, wire.ReasonSessionLost)
		}
		// Only a sender that breaks the protocol uses an ID twice.
		if session, id := sessionsBySerial[record.owner], wire.FlowID(record.id); session == nil || session.inheritedFlows[id] != nil {
			flow.discard(a)
		} else {
			session.inheritedFlows[id] = flow
			t.inheritedFlowCount.Add(1)
		}
	}
	t.chunks.free, t.smallBuffers.free = append(t.chunks.free, a.chunks.free...), append(t.smallBuffers.free, a.smallBuffers.free...)
	a.chunks.free, a.smallBuffers.free = nil, nil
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

// discard deletes a flow that no sender has taken.
func (f *inheritedFlow) discard(arena *Arena) {
	f.end(arena, wire.ReasonSessionLost)
	arena.table.freeFlowRecord(f.record)
}

// CountInheritedFlows returns the number of flows that wait for their senders.
func (t *Table) CountInheritedFlows() int { return int(t.inheritedFlowCount.Load()) }
