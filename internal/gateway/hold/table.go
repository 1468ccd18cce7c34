// Package hold keeps a gateway's sessions and flows in memory that outlives its process (docs/gateway-restarts.md).
//
// Every store precedes the system call that it describes. The kernel's counters tell the next process how far that call got.
package hold

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"lirra.example/lirra/internal/machine"
)

// Memory is a sequence of segments that outlives the process.
type Memory interface {
	// CountSegments returns the number of segments that exist.
	CountSegments() int
	// MapSegment returns the segment at index, which it creates with zeros if index is CountSegments.
	MapSegment(index int) (*Segment, error)
	// Truncate deletes all segments.
	Truncate() error
	// ReleasePages frees memory within data, whose bytes then are zero or unchanged.
	ReleasePages(data []byte)
}

// Table holds the records of sessions and flows, and the flows' unconfirmed downloads. It is safe for concurrent use.
type Table struct {
	memory Memory
	header *tableHeader
	// failure is the reason for which the next process will get no flows.
	failure            atomic.Pointer[error]
	inheritedFlowCount atomic.Int64

	// mutex guards the fields below it, and the allocation of slots.
	mutex        sync.Mutex
	sessions     slab[sessionRecord]
	paths        slab[pathRecord]
	flows        slab[flowRecord]
	chunks       slab[chunk]
	smallBuffers slab[smallBuffer]
	// inherited holds the sessions of the previous process until TakeSessions.
	inherited []*Session
}

// Open returns the table in memory, with the flows of the previous process, whose sockets it takes over. If the table
// is damaged or has another layout, it resets the sockets, and returns an empty table together with the cause.
func Open(now machine.Time, memory Memory, sockets []Socket) (*Table, error) {
	var cause error
	if memory.CountSegments() > 0 {
		table := newTable(memory)
		if cause = table.load(now, sockets); cause == nil {
			return table, nil
		}
	}
	for _, socket := range sockets {
		socket.Reset()
	}
	table := newTable(memory)
	if err := memory.Truncate(); err != nil {
		table.recordFailure(err)
	}
	table.header = table.mapSegment(0).getTableHeader()
	table.header.segmentCount.Store(1)
	table.header.layout.Store(layoutID)
	return table, cause
}

func newTable(memory Memory) *Table {
	table := &Table{memory: memory, paths: slab[pathRecord]{kind: pathKind}}
	table.sessions.kind, table.flows.kind, table.chunks.kind, table.smallBuffers.kind = sessionKind, flowKind, chunkKind, smallBufferKind
	return table
}

// mapSegment continues on the heap after a failure, so that the process still serves its flows.
func (t *Table) mapSegment(index int) *Segment {
	if t.failure.Load() == nil {
		segment, err := t.memory.MapSegment(index)
		if err == nil {
			return segment
		}
		t.recordFailure(err)
	}
	return new(Segment)
}

// recordFailure invalidates the table, because the next process would take a missing record for proof that no connect was made.
func (t *Table) recordFailure(err error) {
	t.failure.Store(new(fmt.Errorf("a crash or an upgrade will reset all flows: %w", err)))
	if t.header != nil {
		t.header.layout.Store(0)
	}
}

// GetError returns nil while the flows can outlive the process.
func (t *Table) GetError() error { return *cmp.Or(t.failure.Load(), new(error)) }

// RecordManifest stores the version of a manifest that the directories have confirmed, or of a successor of one.
func (t *Table) RecordManifest(version uint64) { t.header.manifestMark.Store(version + 1) }

// IsManifestCurrent reports whether version is at least that of the last RecordManifest.
func (t *Table) IsManifestCurrent(version uint64) bool {
	mark := t.header.manifestMark.Load()
	return mark != 0 && version >= mark-1
}

// activateRecord fills a record whose state is stateFree. The caller holds the mutex.
func (t *Table) activateRecord(record *recordHeader, owner, id uint64, state uint32) {
	t.header.lastSerial++
	record.serial, record.owner, record.id = t.header.lastSerial, owner, id
	record.checksum = record.computeChecksum()
	record.state.Store(state)
}

// slab allocates the slots of one kind.
type slab[Slot any] struct {
	kind    segmentKind
	free    []*Slot
	current *Segment
}

// allocate calls initialize for a slot that has never been used.
func (s *slab[Slot]) allocate(t *Table, initialize func(*Slot)) *Slot {
	if last := len(s.free) - 1; last >= 0 {
		slot := s.free[last]
		s.free = s.free[:last]
		return slot
	}
	if s.current == nil || int(s.current.getHeader().slotCount.Load()) == len(getSlots[Slot](s.current)) {
		s.current = t.mapSegment(int(t.header.segmentCount.Load()))
		s.current.getHeader().kind = s.kind
		s.current.getHeader().layout.Store(layoutID)
		t.header.segmentCount.Add(1)
	}
	header := s.current.getHeader()
	slot := &getSlots[Slot](s.current)[header.slotCount.Load()]
	initialize(slot)
	header.slotCount.Add(1)
	return slot
}

var errDamaged = errors.New("the table of flows is damaged")

// load calls visit for each initialized slot of segment, until that returns false for a damaged one.
func (s *slab[Slot]) load(segment *Segment, visit func(*Slot) bool) error {
	slots, slotCount := getSlots[Slot](segment), segment.getHeader().slotCount.Load()
	if slotCount > uint32(len(slots)) {
		return fmt.Errorf("%w: a segment of kind %d has %d slots", errDamaged, s.kind, slotCount)
	}
	for index := range slotCount {
		if !visit(&slots[index]) {
			return fmt.Errorf("%w: slot %d of a segment of kind %d is invalid", errDamaged, index, s.kind)
		}
	}
	s.current = segment
	return nil
}
