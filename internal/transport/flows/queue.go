package flows

import "lirra.example/lirra/internal/fifo"

// queueKind selects one of a flow's queue links. A flow is in at most one queue of each kind.
type queueKind uint8

const (
	dataQueueKind queueKind = iota
	serviceQueueKind
	controlQueueKind
	pollQueueKind
	memoryQueueKind
	queueKindCount
)

// Queue is a FIFO queue of flows. The zero value is for the flows that wait for a path.
type Queue struct {
	list   fifo.Queue[Flow]
	length int32
	kind   queueKind
}

func (q *Queue) getLink(flow *Flow) **Flow { return &flow.next[q.kind] }

// Push appends flow unless it is already in a queue of this kind.
func (q *Queue) Push(flow *Flow) {
	if flow.isQueued[q.kind] {
		return
	}
	flow.isQueued[q.kind] = true
	q.list.Push(flow, q.getLink)
	q.length++
}

// Pop removes and returns the head of a non-empty queue.
func (q *Queue) Pop() *Flow {
	flow := q.list.Pop(q.getLink)
	flow.isQueued[q.kind] = false
	q.length--
	return flow
}

// GetHead returns the oldest flow, or nil.
func (q *Queue) GetHead() *Flow { return q.list.GetHead() }

// GetNext returns the successor of flow, which is in the queue, or nil.
func (q *Queue) GetNext(flow *Flow) *Flow { return flow.next[q.kind] }

// IsEmpty reports whether the queue has no flows.
func (q *Queue) IsEmpty() bool { return q.length == 0 }

// Len returns the number of flows.
func (q *Queue) Len() int { return int(q.length) }
