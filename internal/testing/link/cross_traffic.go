package link

import (
	"time"

	"lirra.example/lirra/internal/fifo"
	"lirra.example/lirra/internal/machine"
)

const (
	segmentWireSize = 1500
	// burstSegmentCount is the free window for which a transfer waits, as one that receives delayed acknowledgments does.
	burstSegmentCount = 2
	// minCrossTrafficRTT keeps time advancing on a link without delay.
	minCrossTrafficRTT = time.Millisecond
)

// segment is one TCP packet of a competing transfer. It has no payload.
type segment struct {
	next                    *segment
	flow                    *cubicFlow
	sendTime, departureTime machine.Time
	// A segment that the queue dropped has isLost without isQueued.
	isQueued, isLost bool
}

func getSegmentLink(s *segment) **segment { return &s.next }

// crossTraffic simulates the CUBIC transfers that share a pipe's queue, packet by packet.
// It needs no timer: the pipe calls advance before it reads or changes the queue.
type crossTraffic struct {
	pipe  *pipe
	loss  burstLoss
	flows []*cubicFlow
	// inFlight is in order of transmission. firstQueued and its successors have not departed.
	inFlight          fifo.Queue[segment]
	firstQueued, free *segment
	queuedCount       int
	// feedbackDelay is the time from the departure of the head of inFlight to its acknowledgment or loss report.
	feedbackDelay time.Duration
	// currentTime is the time up to which the transfers have been simulated.
	currentTime machine.Time
}

// setFlowCount starts or ends transfers. An ended transfer's segments stay in the queue.
func (c *crossTraffic) setFlowCount(now machine.Time, flowCount int) {
	c.advance(now)
	for ; len(c.flows) > flowCount; c.flows = c.flows[:len(c.flows)-1] {
		c.flows[len(c.flows)-1].window = 0
	}
	for len(c.flows) < flowCount {
		flow := newCubicFlow(c.currentTime)
		c.flows = append(c.flows, flow)
		c.drawFeedbackDelay()
		c.fillWindow(flow)
	}
}

func (c *crossTraffic) getBaseRTT() time.Duration {
	return max(2*(c.pipe.config.Delay+c.pipe.extraDelay)+c.pipe.config.Jitter, minCrossTrafficRTT)
}

// drawFeedbackDelay adds a random phase. Without it, the transfers would always or never take the queue's free slot.
func (c *crossTraffic) drawFeedbackDelay() {
	c.feedbackDelay = c.getBaseRTT() + time.Duration(c.pipe.random.Float64()*segmentWireSize/c.pipe.nominalRate*float64(time.Second))
}

func (c *crossTraffic) advance(now machine.Time) {
	for head := c.inFlight.GetHead(); head != nil && head.departureTime.Add(c.feedbackDelay) <= now; head = c.inFlight.GetHead() {
		c.removeDeparted(head.departureTime.Add(c.feedbackDelay))
		reported := *c.inFlight.Pop(getSegmentLink)
		head.next, c.free = c.free, head
		c.drawFeedbackDelay()
		c.handleFeedback(reported)
	}
	c.removeDeparted(now)
}

func (c *crossTraffic) removeDeparted(now machine.Time) {
	c.currentTime = max(c.currentTime, now)
	for ; c.firstQueued != nil && c.firstQueued.departureTime <= c.currentTime; c.firstQueued = c.firstQueued.next {
		if c.firstQueued.isQueued {
			c.queuedCount--
			c.pipe.releaseSpace(segmentWireSize)
			c.pipe.counters.CrossTrafficBytes += segmentWireSize
		}
	}
}

func (c *crossTraffic) handleFeedback(reported segment) {
	flow := reported.flow
	switch flow.inFlightCount--; {
	case flow.window == 0:
	case reported.isLost:
		flow.handleLoss(c.currentTime, reported.sendTime)
	default:
		flow.handleAcknowledgment(c.currentTime, reported.sendTime, c.getBaseRTT())
	}
	c.fillWindow(flow)
}

func (c *crossTraffic) fillWindow(flow *cubicFlow) {
	if int(flow.window)-flow.inFlightCount < burstSegmentCount {
		return
	}
	for p := c.pipe; flow.inFlightCount < int(flow.window); flow.inFlightCount++ {
		if c.free == nil {
			c.free = new(segment)
		}
		sent := c.free
		c.free = sent.next
		*sent = segment{flow: flow, sendTime: c.currentTime, isQueued: p.reserveSpace(c.currentTime, segmentWireSize), isLost: true}
		if sent.departureTime = p.getStartTime(c.currentTime); sent.isQueued {
			c.queuedCount++
			sent.departureTime, sent.isLost = p.serialize(c.currentTime, segmentWireSize), c.loss.drawLoss(p.random)
		}
		if c.inFlight.Push(sent, getSegmentLink); c.firstQueued == nil {
			c.firstQueued = sent
		}
	}
}

// setCrossTraffic has no effect on a pipe without a rate limit, which has no queue to share.
func (p *pipe) setCrossTraffic(now machine.Time, flowCount int) {
	if p.crossTraffic == nil && flowCount > 0 && p.isLimited() {
		p.crossTraffic = &crossTraffic{pipe: p, loss: newBurstLoss(p.config.LossFraction, p.config.LossBurstPackets)}
	}
	if p.crossTraffic != nil {
		p.crossTraffic.setFlowCount(now, flowCount)
	}
}

func (p *pipe) advanceCrossTraffic(now machine.Time) {
	if c := p.crossTraffic; c != nil {
		if c.advance(now); c.inFlight.IsEmpty() {
			p.crossTraffic = nil
		}
	}
}

// getCrossTrafficDelay returns the time that the competing transfers' queued segments take to depart.
func (p *pipe) getCrossTrafficDelay(now machine.Time) time.Duration {
	if p.advanceCrossTraffic(now); p.crossTraffic == nil {
		return 0
	}
	return p.getSerializationTime(p.crossTraffic.queuedCount * segmentWireSize)
}
