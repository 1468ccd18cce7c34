package hold

import (
	"bytes"
	"errors"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire/handshake"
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
	testTime                     = machine.Time(time.Hour)
	testSessionID wire.SessionID = 99
	testFlowID    wire.FlowID    = 3
	// The test flow has read testReadBytes, and its sender has confirmed testConfirmedBytes.
	testConfirmedBytes, testReadBytes = stream.ChunkSize + 100, 2*stream.ChunkSize + 50
)

var testIdentity = Identity{Secret: handshake.DeriveRestartSecret(0, &handshake.Secret{1}), Certificate: identity.Certificate{User: 7}}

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

// createTestFlow returns the table of a process that has one session with one path and one flow.
func createTestFlow(memory *testMemory) (*Table, *Flow) {
	table, _ := Open(testTime, memory, nil)
	session := table.NewArena().AddSession(testSessionID, &testIdentity)
	session.AddPathRecord(transport.PathRecord{})
	flow := session.AddFlow(testFlowID)
	flow.AddAttempt(5)
	flow.MarkConnected(5, "origin.test", netip.MustParseAddrPort("192.0.2.1:443"))
	for _, start := range []wire.Offset{testConfirmedBytes, 2 * stream.ChunkSize} {
		copy(flow.AllocateChunk(start)[:], bytes.Repeat([]byte{byte(start / stream.ChunkSize)}, stream.ChunkSize))
	}
	return table, flow
}

// openSuccessor returns the sessions that the next process inherits.
func openSuccessor(t *testing.T, now machine.Time, memory *testMemory) ([]*Session, *testSocket) {
	socket := &testSocket{}
	table, err := Open(now, memory, []Socket{socket})
	if err != nil {
		t.Fatal(err)
	}
	return table.TakeSessions(), socket
}

func TestResumptionGetsOnlyItsOwnBytesOnce(t *testing.T) {
	for name, test := range map[string]struct {
		isOwner    bool
		offset     wire.Offset
		chunkCount int
		isResumed  bool
	}{
		"first unconfirmed byte": {true, testConfirmedBytes, 2, true},
		"last chunk":             {true, 2 * stream.ChunkSize, 1, true},
		"end":                    {true, testReadBytes, 0, true},
		"stale byte in a chunk":  {true, testConfirmedBytes - 1, 0, false},
		"freed chunk":            {true, 0, 0, false},
		"beyond the end":         {true, testReadBytes + 1, 0, false},
		"another session":        {false, testConfirmedBytes, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			memory := &testMemory{segmentLimit: -1}
			createTestFlow(memory)
			sessions, socket := openSuccessor(t, testTime, memory)
			session, request := sessions[0], wire.Resume{Flow: testFlowID, Offset: test.offset}
			if !test.isOwner {
				session = session.arena.AddSession(testSessionID+1, &testIdentity)
			}
			held := session.TakeFlow(request, adoptSocket)
			if (held.State == flows.HeldConnected) != test.isResumed || len(held.Download.Chunks) != test.chunkCount || socket.isReset != (!test.isResumed && test.isOwner) {
				t.Fatalf("state %d with %d chunks and reset %t, expected %+v", held.State, len(held.Download.Chunks), socket.isReset, test)
			}
			if !test.isResumed && held.Ending != flows.LostFlow.Ending {
				t.Errorf("ending = %+v, expected %+v", held.Ending, flows.LostFlow.Ending)
			}
			if again := session.TakeFlow(request, adoptSocket); again.State != flows.HeldEnded || again.Journal != nil {
				t.Errorf("the second request got %+v", again)
			}
		})
	}
}

func canRepeatOpen(sessions []*Session, id wire.FlowID) bool {
	return len(sessions) == 1 && sessions[0].TakeFlow(wire.Resume{Flow: id, Flags: wire.ResumeHasOpen}, adoptSocket).State == flows.HeldUnanswered
}

func TestOpenIsRepeatedOnlyIfNoRecordWasDropped(t *testing.T) {
	for _, isEndConfirmed := range []bool{false, true} {
		memory := &testMemory{segmentLimit: -1}
		createTestFlow(memory)
		sessions, _ := openSuccessor(t, testTime, memory)
		held := sessions[0].TakeFlow(wire.Resume{Flow: testFlowID, Offset: testReadBytes}, adoptSocket)
		held.Journal.Release(isEndConfirmed)
		next, _ := openSuccessor(t, testTime, memory)
		if canRepeatOpen(next, testFlowID+1) != isEndConfirmed || canRepeatOpen(sessions, testFlowID+1) != isEndConfirmed {
			t.Errorf("after Release(%t), a repeated open is allowed: %t", isEndConfirmed, !isEndConfirmed)
		}
	}
}

func TestEachProcessGetsTheSessionWithALaterGeneration(t *testing.T) {
	memory := &testMemory{segmentLimit: -1}
	createTestFlow(memory)
	for generation := uint64(1); generation <= 3; generation++ {
		sessions, _ := openSuccessor(t, testTime, memory)
		if inherited := sessions[0].Adopt(sessions[0].arena); inherited.Generation != generation || *inherited.Identity != testIdentity || len(inherited.Paths) != 1 {
			t.Fatalf("process %d has inherited %+v", generation, inherited)
		}
	}
}

func TestReleaseErasesTheSecretAndResetsTheInheritedFlows(t *testing.T) {
	memory := &testMemory{segmentLimit: -1}
	createTestFlow(memory)
	sessions, socket := openSuccessor(t, testTime, memory)
	record := sessions[0].record
	if sessions[0].Release(); !socket.isReset || record.identity != (Identity{}) || sessions[0].arena.table.CountInheritedFlows() != 0 {
		t.Errorf("reset %t, identity %+v", socket.isReset, record.identity)
	}
}

func TestInheritedFlowExpiresDespiteFurtherRestarts(t *testing.T) {
	memory := &testMemory{segmentLimit: -1}
	createTestFlow(memory)
	openSuccessor(t, testTime, memory)
	sessions, socket := openSuccessor(t, testTime.Add(50*time.Second), memory)
	arena := sessions[0].arena
	for _, age := range []time.Duration{59 * time.Second, time.Minute} {
		if sessions[0].ExpireFlows(testTime.Add(age), time.Minute); socket.isReset != (age == time.Minute) {
			t.Fatalf("after %v: reset %t", age, socket.isReset)
		}
	}
	if canRepeatOpen(sessions, testFlowID) || !canRepeatOpen(sessions, testFlowID+1) {
		t.Error("expected that only the open of a later flow can be repeated")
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
	if table, err := Open(testTime, memory, []Socket{socket}); err == nil || !socket.isReset || len(table.TakeSessions()) > 0 {
		t.Errorf("Open returned %v with reset %t, expected an empty table", err, socket.isReset)
	}
}

func TestChangedLayoutNeedsANewID(t *testing.T) {
	sizes := [...]uintptr{unsafe.Sizeof(sessionRecord{}), unsafe.Sizeof(pathRecord{}), unsafe.Sizeof(flowRecord{}), unsafe.Sizeof(chunk{}), unsafe.Sizeof(smallBuffer{})}
	if expected := [...]uintptr{224, 96, 440, 16448, 1088}; unsafe.Sizeof(uintptr(0)) == 8 && (sizes != expected || uint64(layoutID) != 0x4c52_484f_4c44_0240) {
		t.Errorf("layout %#x has the sizes %v, expected %v", uint64(layoutID), sizes, expected)
	}
}

// One damaged word of a header, a record or a tag may lose the flow, but must neither give it other bytes nor permit a second connect.
func FuzzDamagedTable(f *testing.F) {
	for segmentIndex := range uint8(5) {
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
		held := flows.LostFlow
		for _, session := range table.TakeSessions() {
			if session.record.identity != testIdentity {
				t.Fatalf("the session has the identity %+v", session.record.identity)
			}
			held = session.TakeFlow(wire.Resume{Flow: testFlowID, Flags: wire.ResumeHasOpen, Offset: testConfirmedBytes}, adoptSocket)
		}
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
