package hold

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"
	"time"
	"unsafe"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

const (
	testTime                         = machine.Time(time.Hour)
	testUser        wire.UserID      = 7
	testAssociation wire.Association = 0xabcdef
	testSessionID   wire.SessionID   = 99
	// The test flow has read testReadBytes, and its sender has confirmed testConfirmedBytes.
	testConfirmedBytes, testReadBytes = stream.ChunkSize + 100, 2*stream.ChunkSize + 50
)

var testKey = wire.FlowKey{Association: testAssociation, Flow: 3}

type testMemory struct {
	segments      []*Segment
	segmentLimit  int
	releasedBytes int
}

func (m *testMemory) CountSegments() int { return len(m.segments) }

func (m *testMemory) MapSegment(index int) (*Segment, error) {
	if index == m.segmentLimit {
		return nil, errors.New("no memory")
	} else if index == len(m.segments) {
		m.segments = append(m.segments, new(Segment))
	}
	return m.segments[index], nil
}

func (m *testMemory) Truncate() error {
	m.segments = nil
	return nil
}

func (m *testMemory) ReleasePages(data []byte) {
	m.releasedBytes += len(data)
	clear(data)
}

type testSocket struct {
	machine.Socket
	isReset bool
}

func (*testSocket) GetCookie() Cookie { return 5 }
func (s *testSocket) Reset()          { s.isReset = true }

func (*testSocket) Inspect(uint64) (machine.SocketState, error) {
	return machine.SocketState{ReadBytes: testReadBytes}, nil
}

func adoptSocket(connection Connection) (machine.Socket, wire.Reason) {
	return connection.Socket.(*testSocket), wire.ReasonNone
}

// createTestFlow returns the table of a process that has one session with one flow.
func createTestFlow(memory *testMemory) (*Table, *Flow) {
	table, _ := Open(testTime, memory, nil)
	flow := table.NewArena().AddFlow(table.AddSession(testUser, testSessionID, testAssociation), testUser, testKey)
	flow.AddAttempt(5)
	flow.MarkConnected(5, "origin.test", netip.MustParseAddrPort("192.0.2.1:443"))
	for _, start := range []wire.Offset{testConfirmedBytes, 2 * stream.ChunkSize} {
		copy(flow.AllocateChunk(start)[:], bytes.Repeat([]byte{byte(start / stream.ChunkSize)}, stream.ChunkSize))
	}
	return table, flow
}

func openSuccessor(t *testing.T, memory *testMemory) (*Table, *testSocket) {
	socket := &testSocket{}
	table, err := Open(testTime, memory, []Socket{socket})
	if err != nil {
		t.Fatal(err)
	}
	return table, socket
}

func TestResumptionGetsOnlyItsOwnBytesOnce(t *testing.T) {
	for name, test := range map[string]struct {
		user       wire.UserID
		offset     wire.Offset
		chunkCount int
		isResumed  bool
	}{
		"first unconfirmed byte": {testUser, testConfirmedBytes, 2, true},
		"last chunk":             {testUser, 2 * stream.ChunkSize, 1, true},
		"end":                    {testUser, testReadBytes, 0, true},
		"stale byte in a chunk":  {testUser, testConfirmedBytes - 1, 0, false},
		"freed chunk":            {testUser, 0, 0, false},
		"beyond the end":         {testUser, testReadBytes + 1, 0, false},
		"another user":           {testUser + 1, testConfirmedBytes, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			memory := &testMemory{segmentLimit: -1}
			createTestFlow(memory)
			table, socket := openSuccessor(t, memory)
			request := wire.Resume{Key: testKey, Offset: test.offset}
			held := table.NewArena().TakeFlow(test.user, request, adoptSocket)
			if (held.State == flows.HeldConnected) != test.isResumed || len(held.Download.Chunks) != test.chunkCount || socket.isReset != (!test.isResumed && test.user == testUser) {
				t.Fatalf("state %d with %d chunks and reset %t, expected %+v", held.State, len(held.Download.Chunks), socket.isReset, test)
			}
			if !test.isResumed && held.Ending != flows.LostFlow.Ending {
				t.Errorf("ending = %+v, expected %+v", held.Ending, flows.LostFlow.Ending)
			}
			if again := table.NewArena().TakeFlow(test.user, request, adoptSocket); again.State != flows.HeldEnded || again.Journal != nil {
				t.Errorf("the second request got %+v", again)
			}
		})
	}
}

func TestOpenIsRepeatedOnlyIfNoRecordWasDropped(t *testing.T) {
	canRepeatOpen := func(table *Table) bool {
		request := wire.Resume{Key: wire.FlowKey{Association: testAssociation, Flow: 4}, Flags: wire.ResumeHasOpen}
		return table.NewArena().TakeFlow(testUser, request, adoptSocket).State == flows.HeldUnanswered
	}
	for _, isEndConfirmed := range []bool{false, true} {
		memory := &testMemory{segmentLimit: -1}
		createTestFlow(memory)
		table, _ := openSuccessor(t, memory)
		held := table.NewArena().TakeFlow(testUser, wire.Resume{Key: testKey, Offset: testReadBytes}, adoptSocket)
		held.Journal.Release(isEndConfirmed)
		next, _ := openSuccessor(t, memory)
		if canRepeatOpen(next) != isEndConfirmed || canRepeatOpen(table) != isEndConfirmed {
			t.Errorf("after Release(%t), a repeated open is allowed: %t", isEndConfirmed, !isEndConfirmed)
		}
	}
}

func TestInheritedStateExpiresDespiteFurtherRestarts(t *testing.T) {
	memory, socket := &testMemory{segmentLimit: -1}, &testSocket{}
	createTestFlow(memory)
	openSuccessor(t, memory)
	table, _ := Open(testTime.Add(50*time.Second), memory, []Socket{socket})
	arena := table.NewArena()
	for _, age := range []time.Duration{59 * time.Second, time.Minute} {
		arena.Expire(testTime.Add(age), time.Minute)
		if isKept := age < time.Minute; socket.isReset == isKept || table.HasInheritedSession(testSessionID) != isKept || table.HasInheritedUser(testUser) != isKept {
			t.Fatalf("after %v: reset %t, session %t", age, socket.isReset, table.HasInheritedSession(testSessionID))
		}
	}
	arena.Trim()
	if arena.Trim(); memory.releasedBytes != 2*int(unsafe.Sizeof(chunk{})) {
		t.Errorf("%d bytes were released, expected the flow's two chunks", memory.releasedBytes)
	}
	for _, segment := range memory.segments {
		if bytes.Contains(unsafe.Slice((*byte)(unsafe.Pointer(segment)), SegmentSize), []byte("origin.test")) {
			t.Error("the table still has the flow's destination")
		}
	}
}

func TestTableWithoutMemoryLeavesNothingToItsSuccessor(t *testing.T) {
	memory, socket := &testMemory{segmentLimit: 2}, &testSocket{}
	if table, _ := createTestFlow(memory); table.GetError() == nil {
		t.Error("the table reports no error")
	}
	if table, err := Open(testTime, memory, []Socket{socket}); err == nil || !socket.isReset || table.HasInheritedSession(testSessionID) {
		t.Errorf("Open returned %v with reset %t, expected an empty table", err, socket.isReset)
	}
}

func TestChangedLayoutNeedsANewID(t *testing.T) {
	sizes := [...]uintptr{unsafe.Sizeof(recordHeader{}), unsafe.Sizeof(flowRecord{}), unsafe.Sizeof(chunk{}), unsafe.Sizeof(smallBuffer{})}
	if expected := [...]uintptr{48, 448, 16448, 1088}; unsafe.Sizeof(uintptr(0)) == 8 && (sizes != expected || uint64(layoutID) != 0x4c52_484f_4c44_0140) {
		t.Errorf("layout %#x has the sizes %v, expected %v", uint64(layoutID), sizes, expected)
	}
}

// One damaged word of a header, a record or a tag may lose the flow, but must neither give it other bytes nor permit a second connect.
func FuzzDamagedTable(f *testing.F) {
	for segmentIndex := range uint8(4) {
		for wordIndex := range uint16(24) {
			f.Add(segmentIndex, wordIndex, uint64(0))
			f.Add(segmentIndex, wordIndex, uint64(1)<<40|1)
		}
	}
	f.Fuzz(func(t *testing.T, segmentIndex uint8, wordIndex uint16, value uint64) {
		memory, socket := &testMemory{segmentLimit: -1}, &testSocket{}
		createTestFlow(memory)
		memory.segments[int(segmentIndex)%len(memory.segments)][wordIndex%64] = value
		table, _ := Open(testTime, memory, []Socket{socket})
		held := table.NewArena().TakeFlow(testUser, wire.Resume{Key: testKey, Flags: wire.ResumeHasOpen, Offset: testConfirmedBytes}, adoptSocket)
		if held.State == flows.HeldUnanswered || socket.isReset == (held.State == flows.HeldConnected) {
			t.Fatalf("state %d with reset %t", held.State, socket.isReset)
		}
		for index, data := range held.Download.Chunks {
			if data[stream.ChunkSize-1] != byte(index+1) {
				t.Fatalf("chunk %d has the content of chunk %d", index+1, data[stream.ChunkSize-1])
			}
		}
	})
}
