package flows

import (
	"cmp"
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// MaxFlowCount is the most flows in one session.
const MaxFlowCount = 4096

// A gateway's flow is unadmitted before its open, and from its end until the sender confirms that. A session
// with minUnadmittedCount of them takes no further flow while its user's sessions have maxUserUnadmittedCount.
const minUnadmittedCount, maxUserUnadmittedCount = 64, MaxFlowCount

// maxQueuedRemovedCount bounds the flows that have left a session's table but not its queues.
const maxQueuedRemovedCount = 1024

// Table holds the flows of one end of a session, and the queues of those that have work to do.
type Table struct {
	session  Session
	traits   *Traits
	memory   *Memory
	account  *MemoryAccount
	counters *Counters

	// flows is sorted by ID.
	flows       []*Flow
	seenFlowIDs stream.RangeSet

	serviceQueue, controlQueue, pollQueue Queue
	// memoryQueue holds the flows that wait for memory to read into.
	memoryQueue     Queue
	pollAt, stallAt machine.Time
	// dataExpectedAt is the arrival of the last stream frame if it announced more data, else zero.
	dataExpectedAt machine.Time
	// refusedAt is the last time that a sender's open was refused for overload, or zero.
	refusedAt machine.Time

	credits         openCredits
	nextFlowID      wire.FlowID
	unadmittedCount int32
	// extraWindowBytes is the growth of all receive windows beyond their initial size.
	extraWindowBytes int32
}

// NewTable returns a table without flows. It must not be copied once it has one.
func NewTable(session Session, traits *Traits, memory *Memory, counters *Counters) Table {
	return Table{
		session: session, traits: traits, memory: memory, account: &MemoryAccount{}, counters: counters,
		serviceQueue: Queue{kind: serviceQueueKind}, controlQueue: Queue{kind: controlQueueKind},
		pollQueue: Queue{kind: pollQueueKind}, memoryQueue: Queue{kind: memoryQueueKind},
		pollAt: machine.Never, stallAt: machine.Never,
	}
}

// Advance runs the flows' expired timers, and moves data between their sockets and buffers.
func (t *Table) Advance(now machine.Time) {
	if now >= t.stallAt {
		t.breakStalledFlows(now)
	}
	if now >= t.pollAt {
		t.pollDelivery(now)
	}
	t.ProcessEvents(now)
}

// GetDeadline returns the time of the next call of Advance.
func (t *Table) GetDeadline(now machine.Time) machine.Time {
	if !t.serviceQueue.IsEmpty() {
		return now
	}
	return min(t.pollAt, t.stallAt)
}

// FailAll breaks every flow with reason at the next Advance.
func (t *Table) FailAll(now machine.Time, reason wire.Reason) {
	for _, flow := range t.flows {
		if flow.isClosed {
			flow.releaseJournal()
		} else {
			flow.Fail(now, reason)
		}
	}
}

// Len returns the number of flows, including those whose end is unconfirmed.
func (t *Table) Len() int { return len(t.flows) }

func (t *Table) searchFlow(id wire.FlowID) (index int, found bool) {
	return slices.BinarySearchFunc(t.flows, id, func(flow *Flow, id wire.FlowID) int { return cmp.Compare(flow.id, id) })
}

// Find returns the flow with the given ID, or nil. Its end may have passed.
func (t *Table) Find(id wire.FlowID) *Flow {
	if index, found := t.searchFlow(id); found {
		return t.flows[index]
	}
	return nil
}

// findLiveFlow returns the flow with the given ID unless it has ended.
func (t *Table) findLiveFlow(id wire.FlowID) *Flow {
	if flow := t.Find(id); flow != nil && flow.isLive() {
		return flow
	}
	return nil
}

func (t *Table) removeFlow(flow *Flow) {
	// A session's flows end in ascending order. A small table is cheap to move, and keeps its capacity.
	const maxMovedCount = 64
	switch index, found := t.searchFlow(flow.id); {
	case !found:
	case index == 0 && len(t.flows) > maxMovedCount:
		t.flows[0], t.flows = nil, t.flows[1:]
	default:
		t.flows = slices.Delete(t.flows, index, index+1)
	}
	flow.setUnadmitted(false)
	flow.releaseJournal()
}

func (f *Flow) setUnadmitted(isUnadmitted bool) {
	if isUnadmitted == f.isUnadmitted {
		return
	}
	change := int32(1)
	if f.isUnadmitted = isUnadmitted; !isUnadmitted {
		change = -1
	}
	f.table.unadmittedCount += change
	f.table.account.unadmittedFlowCount.Add(change)
}

// lacksRoomForFlow reports whether a frame for id must be discarded, because it would create one flow too many.
func (t *Table) lacksRoomForFlow(id wire.FlowID) bool {
	// A removed flow stays in these queues while the session has no usable path.
	hasRemovedFlows := max(int(t.controlQueue.length), t.session.CountQueuedFlows()) > len(t.flows)+maxQueuedRemovedCount
	isFull := t.unadmittedCount >= minUnadmittedCount && t.account.unadmittedFlowCount.Load() >= maxUserUnadmittedCount
	return (isFull || hasRemovedFlows) && t.traits.acceptsFlows && !t.seenFlowIDs.Contains(getFlowIDRange(id))
}

func getFlowIDRange(id wire.FlowID) stream.Range {
	return stream.Range{Start: wire.Offset(id), End: wire.Offset(id) + 1}
}

func (t *Table) insertFlow(flow *Flow, id wire.FlowID) {
	flow.table, flow.id = t, id
	index, _ := t.searchFlow(id)
	t.flows = slices.Insert(t.flows, index, flow)
}

// ProcessEvents makes the socket calls and observer callbacks that packets and socket events have caused.
func (t *Table) ProcessEvents(now machine.Time) {
	for t.serveMemoryQueue(now); !t.serviceQueue.IsEmpty(); t.serveMemoryQueue(now) {
		t.serviceQueue.Pop().processEvents(now)
	}
}

// GetDataExpectedTime returns the arrival of the last stream frame if it announced more data, or zero.
func (t *Table) GetDataExpectedTime() machine.Time { return t.dataExpectedAt }

// ClearDataExpectedTime makes GetDataExpectedTime zero until the next stream frame.
func (t *Table) ClearDataExpectedTime() { t.dataExpectedAt = 0 }

// GetRefusalTime returns when the gateway last refused one of a sender's opens for overload, or zero.
func (t *Table) GetRefusalTime() machine.Time { return t.refusedAt }

// CountWaiting returns the number of flows that wait for a path or for memory.
func (t *Table) CountWaiting() int { return t.session.CountQueuedFlows() + t.memoryQueue.Len() }
