package flows

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// idleSession is a stubSession that a flow can be suspended in.
type idleSession struct{ stubSession }

func (idleSession) GetWaitStart(now machine.Time) machine.Time { return now }
func (idleSession) GetLastReceiveTime() machine.Time           { return testTime }
func (idleSession) GetMaxRTT() time.Duration                   { return 0 }

// The gateway confirms every upload, and no origin acknowledges a byte.
func TestRetainedUploadsAreBoundedAndTheirLossIsVisible(t *testing.T) {
	const memoryBytes, flowCount, uploadSize = 16 << 20, 200, 256 << 10
	memory := NewMemory(memoryBytes)
	table := new(NewTable(idleSession{}, &SenderTraits, &memory, &Counters{}))
	for range flowCount {
		flow := NewFlow(testTime, wire.Target{}, nil, &Counters{})
		table.AddFlow(testTime, flow)
		flow.markAccepted()
		flow.send.buffer.Append(memory.pool, make([]byte, uploadSize))
		flow.updateHeldBytes()
		flow.Confirm(testTime, testTime, stream.Range{End: uploadSize})
	}
	if limit := memoryBytes * int64(retentionShare) / int64(fullShare); memory.GetBufferedBytes() > limit {
		t.Errorf("%d bytes are retained, expected at most %d", memory.GetBufferedBytes(), limit)
	}
	first, last := table.flows[0], table.flows[flowCount-1]
	for _, flow := range []*Flow{first, last} {
		flow.startResumption(testTime)
		table.HandleResume(testTime, wire.Resume{Flow: flow.id, Offset: 100})
	}
	if !first.isLive() || first.CountUnsentBytes() != uploadSize-100 || last.reason != wire.ReasonSessionLost {
		t.Errorf("the first flow has %d bytes to send and reason %q, and the last reason %q", first.CountUnsentBytes(), first.reason, last.reason)
	}
	first.Confirm(testTime, testTime, stream.Range{Start: 100, End: uploadSize})
	table.HandleState(testTime, wire.FlowState{Flow: first.id, DeliveredOffset: uploadSize})
	if first.send.heldBytes != 0 {
		t.Errorf("the flow holds %d bytes after their delivery", first.send.heldBytes)
	}
}
