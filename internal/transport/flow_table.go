package transport

import (
	"cmp"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// MaxFlowCount is the most flows in one session.
const MaxFlowCount = 4096

// flowTable holds a session's flows, and the queues of those that have work to do.
type flowTable struct {
	// flows is sorted by ID.
	flows       []*Flow
	seenFlowIDs stream.RangeSet

	serviceQueue, controlQueue, pollQueue flowQueue
	// memoryQueue holds the flows that wait for memory to read into.
	memoryQueue flowQueue
	pollAt      machine.Time

	credits           openCredits
	isFastOpenEnabled bool
	// refusedAt is the last time that a sender's open was refused for overload, or zero.
	refusedAt  machine.Time
	nextFlowID wire.FlowID

	memory *MemoryAccount
	// extraWindowBytes is the growth of all receive windows beyond their initial size.
	extraWindowBytes int
}

func newFlowTable() flowTable {
	return flowTable{
		serviceQueue: flowQueue{kind: serviceQueueKind}, controlQueue: flowQueue{kind: controlQueueKind},
		pollQueue: flowQueue{kind: pollQueueKind}, memoryQueue: flowQueue{kind: memoryQueueKind},
		pollAt: machine.Never, memory: &MemoryAccount{},
	}
}

// GetFlowCount returns the number of flows, including those whose end is unconfirmed.
func (t *flowTable) GetFlowCount() int { return len(t.flows) }

func (t *flowTable) searchFlow(id wire.FlowID) (index int, found bool) {
	return slices.BinarySearchFunc(t.flows, id, func(flow *Flow, id wire.FlowID) int { return cmp.Compare(flow.id, id) })
}

// findLiveFlow returns the flow with the given ID unless it has ended.
func (t *flowTable) findLiveFlow(id wire.FlowID) *Flow {
	if index, found := t.searchFlow(id); found && t.flows[index].isLive() {
		return t.flows[index]
	}
	return nil
}

func (t *flowTable) removeFlow(flow *Flow) {
	if index, found := t.searchFlow(flow.id); found {
		t.flows = slices.Delete(t.flows, index, index+1)
	}
}

func (s *Session) insertFlow(flow *Flow, id wire.FlowID) {
	flow.session, flow.id = s, id
	index, _ := s.searchFlow(id)
	s.flows = slices.Insert(s.flows, index, flow)
}

func (s *Session) serviceFlows(now machine.Time) {
	for s.serveMemoryQueue(now); !s.serviceQueue.IsEmpty(); s.serveMemoryQueue(now) {
		s.serviceQueue.pop().processEvents(now)
	}
}

// GetDataExpectedTime returns the arrival of the last stream frame if it announced more data, or zero.
func (s *Session) GetDataExpectedTime() machine.Time { return s.dataExpectedAt }

// EstimateDrainTime returns how long the unsent bytes need at the recent rate. A message of unknown size counts as one more read.
func (s *Session) EstimateDrainTime() time.Duration {
	byteCount := 0
	for _, flow := range s.flows {
		if byteCount += int(flow.send.buffer.GetEnd() - flow.send.nextOffset); flow.send.isReadable {
			byteCount += firstReadSize
		}
	}
	return max(s.GetDeliveryRate(), congestion.MinRate).GetDuration(byteCount)
}

// GetWaitingFlowCount returns the number of flows that wait for a path or for memory.
func (s *Session) GetWaitingFlowCount() int {
	return s.scheduler.getWaitingCount() + int(s.memoryQueue.length)
}
