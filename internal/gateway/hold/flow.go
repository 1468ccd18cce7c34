package hold

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// Cookie identifies a socket in every process, and is never zero or reused.
type Cookie = uint64

// Flow is the record of a flow that a session of this process serves. It implements flows.Journal.
// AddAttempt is safe for concurrent use, and the other methods run on the loop of its Arena.
type Flow struct {
	arena   *Arena
	session *Session
	// mutex orders AddAttempt with the flow's end. record is nil after Release.
	mutex  sync.Mutex
	record *flowRecord
	// attempts holds the connects of the previous process until TakeAttempts.
	attempts []Socket
}

var _ flows.Journal = (*Flow)(nil)

// AddFlow records a flow before its first connect.
func (s *Session) AddFlow(id wire.FlowID) *Flow {
	t := s.arena.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.flows.allocate(t, func(record *flowRecord) { record.state.Store(stateFree) })
	record.finalMark.Store(0)
	record.lookaheadMark.Store(0)
	record.detachedAt, record.cookie, record.attempts = 0, 0, [MaxAttemptCount]atomic.Uint64{}
	t.activateRecord(&record.recordHeader, s.serial, uint64(id), stateConnecting)
	return &Flow{arena: s.arena, session: s, record: record}
}

func (f *Flow) hasState(state uint32) bool { return f.record != nil && f.record.state.Load() == state }

// AddAttempt must precede the connect call of the socket cookie. It reports false if that call must not be made.
func (f *Flow) AddAttempt(cookie Cookie) bool { return f.replaceAttempt(0, cookie) }

// RemoveAttempt follows the failure of a connect.
func (f *Flow) RemoveAttempt(cookie Cookie) { f.replaceAttempt(cookie, 0) }

func (f *Flow) replaceAttempt(previous, next Cookie) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index := 0; index < MaxAttemptCount && f.hasState(stateConnecting); index++ {
		if f.record.attempts[index].CompareAndSwap(previous, next) {
			return true
		}
	}
	return false
}

// TakeAttempts returns the sockets whose connects the previous process has started. The caller owns them.
func (f *Flow) TakeAttempts() []Socket {
	attempts := f.attempts
	f.attempts = nil
	return attempts
}

// MarkConnected selects the attempt that has succeeded. It must precede the first read or write, and the release of the others.
func (f *Flow) MarkConnected(cookie Cookie, host string, destination netip.AddrPort) {
	if record := f.record; f.hasState(stateConnecting) {
		record.cookie, record.origin.address, record.origin.port = cookie, destination.Addr().As16(), destination.Port()
		record.origin.hostLength = uint8(copy(record.origin.host[:], host))
		record.state.Store(stateOpen)
	}
}

// AllocateChunk implements stream.Store.
func (f *Flow) AllocateChunk(start wire.Offset) *chunkData {
	return f.arena.chunks.allocate(f.arena.table, f.record.serial, start)
}

// FreeChunk implements stream.Store.
func (f *Flow) FreeChunk(data *chunkData) { f.arena.chunks.release(findBuffer(data)) }

// AllocateSmallBuffer implements stream.Store.
func (f *Flow) AllocateSmallBuffer(start wire.Offset) *smallBufferData {
	return f.arena.smallBuffers.allocate(f.arena.table, f.record.serial, start)
}

// FreeSmallBuffer implements stream.Store.
func (f *Flow) FreeSmallBuffer(data *smallBufferData) { f.arena.smallBuffers.release(findBuffer(data)) }

// ReserveLookahead implements stream.Store.
func (f *Flow) ReserveLookahead(offset wire.Offset) []byte {
	f.record.lookaheadMark.Store(uint64(offset) + 1)
	return f.record.lookahead[:]
}

// RecordFinalOffset implements flows.Journal.
func (f *Flow) RecordFinalOffset(offset wire.Offset) { f.record.finalMark.Store(uint64(offset) + 1) }

// RecordEnd implements flows.Journal.
func (f *Flow) RecordEnd(state wire.FlowState) {
	f.record.storeEnding(ending{state.DeliveredOffset, state.FinalOffset, state.Flags &^ (wire.FlowPaused | wire.FlowSuspended), state.Reason})
	resetSockets(f.TakeAttempts())
}

func (r *flowRecord) storeEnding(ending ending) {
	if r.state.Load() != stateEnded {
		r.ending = ending
		r.state.Store(stateEnded)
		r.eraseOrigin()
	}
}

// eraseOrigin keeps a destination from outlasting its flow.
func (r *flowRecord) eraseOrigin() {
	clear(r.origin.host[:r.origin.hostLength])
	r.origin.address, r.origin.port, r.origin.hostLength = [16]byte{}, 0, 0
}

// Release implements flows.Journal.
func (f *Flow) Release(isEndConfirmed bool) {
	f.mutex.Lock()
	record, t := f.record, f.arena.table
	f.record = nil
	f.mutex.Unlock()
	if !isEndConfirmed {
		f.session.Release()
	}
	t.freeFlowRecord(record)
}

func (t *Table) freeFlowRecord(record *flowRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record.state.Store(stateFree)
	record.eraseOrigin()
	t.flows.free = append(t.flows.free, record)
}
