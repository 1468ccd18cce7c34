package flows

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

const testTime = machine.Time(time.Hour)

// stubSession sends nothing, and refuses every open.
type stubSession struct{ Session }

func (stubSession) Wake()                                     {}
func (stubSession) GetCloseReason() wire.Reason               { return wire.ReasonNone }
func (stubSession) AdmitFlow(machine.Time) bool               { return true }
func (stubSession) QueueData(machine.Time, *Flow)             {}
func (stubSession) CountQueuedFlows() int                     { return 0 }
func (stubSession) ScheduleControl(machine.Time)              {}
func (stubSession) ScheduleProgressRound(machine.Time)        {}
func (stubSession) RecordEvent(now machine.Time) machine.Time { return now }

func (stubSession) AcceptOpen(now machine.Time, flow *Flow, _ wire.Target) {
	flow.Fail(now, wire.ReasonUserLimit)
}

func newTestTable(traits *Traits) *Table {
	return new(NewTable(stubSession{}, traits, new(NewMemory(1<<30)), &Counters{}))
}

func TestUnadmittedFlowsAreBoundedPerUser(t *testing.T) {
	const sessionCount = 4
	for name, handleFrame := range map[string]func(*Table, wire.FlowID){
		"progress request": func(table *Table, id wire.FlowID) {
			table.HandleProgressRequest(testTime, wire.ProgressRequest{Segment: wire.Segment{Flow: id}})
		},
		"segment": func(table *Table, id wire.FlowID) {
			table.HandleSegment(testTime, wire.Segment{Flow: id, Data: []byte{1}}, false)
		},
		"refused open": func(table *Table, id wire.FlowID) { table.HandleOpen(testTime, wire.Open{Flow: id}) },
	} {
		t.Run(name, func(t *testing.T) {
			var account MemoryAccount
			var tables [sessionCount]*Table
			flowCount := 0
			for index := range tables {
				table := newTestTable(&GatewayTraits)
				if table.SetMemoryAccount(&account); !table.HandleOpen(testTime, wire.Open{}) || table.Len() != 1 {
					t.Fatalf("session %d took no first open", index)
				}
				for id := range wire.FlowID(3 * MaxFlowCount) {
					handleFrame(table, 1+id)
				}
				tables[index], flowCount = table, flowCount+table.Len()
			}
			if limit := maxUserUnadmittedCount + sessionCount*(minUnadmittedCount+1); flowCount > limit {
				t.Errorf("the sessions hold %d flows, expected at most %d", flowCount, limit)
			}
			for _, table := range tables {
				table.session = closedSession{}
				table.FailAll(testTime, wire.ReasonShutdown)
				table.Advance(testTime)
			}
			if count := account.unadmittedFlowCount.Load(); count != 0 {
				t.Errorf("%d flows are charged after the sessions' end, expected 0", count)
			}
		})
	}
}

type closedSession struct{ stubSession }

func (closedSession) GetCloseReason() wire.Reason { return wire.ReasonShutdown }

func TestResetRefusalsDoNotAccumulateInTheControlQueue(t *testing.T) {
	table := newTestTable(&GatewayTraits)
	for id := range wire.FlowID(MaxFlowCount) {
		table.HandleOpen(testTime, wire.Open{Flow: id})
		table.ProcessEvents(testTime)
		table.HandleState(testTime, wire.FlowState{Flow: id, Reason: wire.ReasonAborted})
	}
	if count, limit := table.controlQueue.Len(), maxQueuedRemovedCount+2; count == 0 || count > limit {
		t.Errorf("the control queue holds %d flows, expected 1 to %d", count, limit)
	}
}

func TestOpenTimeoutIncludesTheWaitForASession(t *testing.T) {
	openedAt := testTime.Add(-9 * time.Second)
	flow := NewFlow(openedAt, wire.Target{}, nil, &Counters{})
	newTestTable(&SenderTraits).AddFlow(testTime, flow)
	flow.confirmState(1)
	if timeout := flow.getStallDeadline().Sub(openedAt); timeout != OpenTimeout {
		t.Errorf("timeout = %v, expected %v", timeout, OpenTimeout)
	}
}

func TestReadAheadLeavesMemoryForDatagrams(t *testing.T) {
	table := newTestTable(&GatewayTraits)
	table.account.sendBytes.Store(table.getShareBytes(readAheadShare))
	if !table.hasDatagramSendRoom() {
		t.Error("streams that have read ahead leave no room for a datagram")
	}
}

func TestOutOfOrderRangesAreBoundedPerChunk(t *testing.T) {
	table, storedCount := newTestTable(&GatewayTraits), 0
	for index := range wire.Offset(stream.MaxDisjointRanges) {
		table.HandleProgressRequest(testTime, wire.ProgressRequest{Segment: wire.Segment{Offset: 2*index + 1, Data: []byte{1}}})
		if table.Find(0).receive.buffer.Contains(stream.Range{Start: 2*index + 1, End: 2*index + 2}) {
			storedCount++
		}
	}
	if limit := stream.ChunkSize / 100; storedCount == 0 || storedCount > limit {
		t.Errorf("one chunk holds %d ranges, expected 1 to %d", storedCount, limit)
	}
}

func TestFirstResponseAfterATLSHandshakeIsAnInitialExchange(t *testing.T) {
	for _, test := range []struct {
		name          string
		messageStarts []wire.Offset
		expected      bool
	}{
		{"first message", []wire.Offset{0}, true},
		{"after a handshake and session tickets", []wire.Offset{0, 4500, 5000}, true},
		{"after a response", []wire.Offset{0, 4500, 30_000}, false},
		{"after many small messages", []wire.Offset{0, 10, 20, 30, 40}, false},
	} {
		flow := &Flow{table: newTestTable(&GatewayTraits), receive: receiveSide{lastDataAt: 1}}
		for _, start := range test.messageStarts {
			flow.startMessage(start)
		}
		if flow.IsInitialExchange() != test.expected {
			t.Errorf("%s: IsInitialExchange = %t, expected %t", test.name, !test.expected, test.expected)
		}
	}
}
