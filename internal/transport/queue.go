package transport

// queueKind selects one of a flow's queue links. A flow is in at most one queue of each kind.
type queueKind uint8

const (
	serviceQueueKind queueKind = iota
	controlQueueKind
	dataQueueKind
	pollQueueKind
	queueKindCount
)

// flowQueue is an intrusive FIFO queue of flows.
type flowQueue struct {
	head, tail *Flow
	length     int32
	kind       queueKind
}

// push appends flow unless it is already in a queue of this kind.
func (q *flowQueue) push(flow *Flow) {
	if flow.isQueued[q.kind] {
		return
	}
	flow.isQueued[q.kind] = true
	if q.tail == nil {
		q.head = flow
	} else {
		q.tail.next[q.kind] = flow
	}
	q.tail = flow
	q.length++
}

// pop removes and returns the head of a non-empty queue.
func (q *flowQueue) pop() *Flow {
	flow := q.head
	q.head = flow.next[q.kind]
	if q.head == nil {
		q.tail = nil
	}
	flow.next[q.kind], flow.isQueued[q.kind] = nil, false
	q.length--
	return flow
}
