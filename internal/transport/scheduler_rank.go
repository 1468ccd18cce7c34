package transport

import (
	"cmp"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/flows"
)

// Sessions compete for a relay by the queue delay that each accepts: the one that accepts most sends first.
// While capacity is scarce, the order is single packets, short messages, responses, and transfers. See docs/overload.md.
const (
	// A flow is young until it has sent youngFlowSize bytes.
	youngFlowSize = 256 << 10
	// scarceShortQueueDelay exceeds maxFairQueueDelay.
	scarceShortQueueDelay = 120 * time.Millisecond
	// scarceFairQueueBytes replaces fairQueueBytes for every other turn, however short the backlog.
	scarceFairQueueBytes = 3500
	// A flow's first maxResponsePackets after each request are a response. Its weight then falls with the square of their count, down to minTransferWeight.
	maxResponsePackets = 450
	minTransferWeight  = 0.1
	// A waiting session accepts one part in agingDivisor of its wait as further queue delay, or in scarceAgingDivisor.
	agingDivisor, scarceAgingDivisor = 10, 25
	maxSearchedFlows                 = 16
	// minRateInterval gives every waiting session one packet per interval, whatever its rank.
	minRateInterval = time.Second
)

// BacklogClass is the rank of a session's waiting data.
type BacklogClass uint8

// The classes, from the lowest rank.
const (
	// BacklogElsewhere is that of a session that waits for its link, its credit or confirmations, and not for the relays' pacers.
	BacklogElsewhere BacklogClass = iota
	BacklogTransfer
	BacklogResponse
	BacklogShort
)

// GetBacklogClass returns the class of the flow that has the next turn.
func (s *Session) GetBacklogClass(now machine.Time) BacklogClass {
	switch {
	case !s.WaitsForRelays() || s.scheduler.isWindowBlocked || s.loop.credit.getDataRoom(now) == 0:
		return BacklogElsewhere
	case !s.scheduler.shortQueue.IsEmpty():
		return BacklogShort
	case s.scheduler.findResponse() != nil:
		return BacklogResponse
	default:
		return BacklogTransfer
	}
}

// findResponse returns the first response among the next maxSearchedFlows of the bulk queue, or nil.
func (c *scheduler) findResponse() *flows.Flow {
	flow := c.bulkQueue.GetHead()
	for range min(c.bulkQueue.Len(), maxSearchedFlows) {
		if flow.GetAnswerPacketCount() <= maxResponsePackets {
			return flow
		}
		flow = c.bulkQueue.GetNext(flow)
	}
	return nil
}

// skipTransfers lets a response pass the session's own transfers, until one of them has waited for minRateInterval.
func (c *scheduler) skipTransfers(now machine.Time) {
	response := c.findResponse()
	for head := c.bulkQueue.GetHead(); response != nil && head != response && now.Sub(head.GetEnqueueTime()) < minRateInterval; head = c.bulkQueue.GetHead() {
		c.bulkQueue.Push(c.bulkQueue.Pop())
	}
}

// rankTurn returns the queue delay that flow accepts at the relays. isOverBudget is set if the session has used up priorityLimit.
func (s *Session) rankTurn(now machine.Time, flow *flows.Flow, request demand, isOverBudget bool) time.Duration {
	wait := now.Sub(s.scheduler.lastDataAt)
	if !s.Resources.IsCapacityScarce {
		return max(request.maxQueueDelay, s.getFairQueueDelay(now)) + min(wait/agingDivisor, 2*shortQueueDelay)
	}
	// A turn blocks the session's other flows, so it inherits their rank.
	isShort := !s.scheduler.shortQueue.IsEmpty() || request.isInitial
	switch {
	case request.isSinglePacket() && !flow.HasResend():
		return congestion.MaxQueueLimit
	case isShort && !isOverBudget:
		return max(request.maxQueueDelay, scarceShortQueueDelay) + wait/scarceAgingDivisor
	default:
		ratio := maxResponsePackets / float64(max(cmp.Or(s.scheduler.findResponse(), flow).GetAnswerPacketCount(), maxResponsePackets))
		queueBytes := int(float64(scarceFairQueueBytes) * max(ratio*ratio, minTransferWeight))
		return bulkQueueDelay + min(max(s.rate.delivery.MeanRate, congestion.MinRate).GetDuration(queueBytes), maxFairQueueDelay) + wait/scarceAgingDivisor
	}
}

// isBelowMinRate reports whether sessions of a higher rank have kept this one from sending for minRateInterval.
func (s *Session) isBelowMinRate(now machine.Time) bool {
	return s.Resources.IsCapacityScarce && now.Sub(s.scheduler.lastDataAt) > minRateInterval
}
