package link

import (
	"math"
	"math/rand/v2"
	"time"

	"lirra.example/lirra/internal/fifo"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	minQueuePackets = 3
	// unlimitedQueueBytes bounds the queue of a paused link without a rate limit.
	unlimitedQueueBytes = 4 << 20
	// minRate, in bytes per second, keeps departure times finite at a rate factor of 0.
	minRate = 0.01
)

// DirectionCounters are cumulative totals of one direction. Bytes include wire.IPOverhead.
type DirectionCounters struct {
	// OfferedBytes reached the link; TransmittedBytes have left its queue.
	OfferedBytes, TransmittedBytes uint64
	// CapacityBytes is the integral of the effective rate over the time without pauses.
	CapacityBytes float64
	// The packets dropped by the queue, the loss process and the MTU.
	OverflowPackets, LostPackets, OversizedPackets uint64
}

// pipe is one direction of a link: a tail-drop queue, a serializer and delay
// lines. A packet's times are computed when it enters, and again when the rate
// changes, so each packet costs one timer event.
type pipe struct {
	config     *Config
	random     *rand.Rand
	pool       *packetPool
	loss       burstLoss
	queueLimit int
	// nominalRate and rate are in bytes per second, and infinite without a limit.
	nominalRate, rate float64
	resumeTime        machine.Time

	// queue can still hold departed packets, because reading their times would miss the cache.
	queue                              fifo.Queue[packet]
	queuedBytes, queuedPackets         int
	tailDepartureTime, tailArrivalTime machine.Time
	// lastArrivalTime belongs to the last packet that was removed from queue.
	lastArrivalTime  machine.Time
	direct, operator delayLine

	counters     DirectionCounters
	capacityTime machine.Time
}

func newPipe(now machine.Time, config *Config, rate wire.Rate, random *rand.Rand, pool *packetPool) pipe {
	p := pipe{
		config: config, random: random, pool: pool, capacityTime: now,
		loss:        newBurstLoss(config.LossFraction, config.LossBurstPackets),
		nominalRate: float64(rate), queueLimit: rate.GetByteCount(config.QueueDuration),
		direct: delayLine{deadline: machine.Never}, operator: delayLine{extraDelay: config.OperatorDelay, deadline: machine.Never},
	}
	if rate <= 0 {
		p.nominalRate, p.queueLimit = math.Inf(1), unlimitedQueueBytes
	}
	p.rate = p.nominalRate
	return p
}

// enqueue copies datagram into the pipe and returns its delivery time, or
// machine.Never if the queue or the MTU drops it.
func (p *pipe) enqueue(now machine.Time, peer peerKey, isOperator bool, datagram []byte) machine.Time {
	wireSize := len(datagram) + wire.IPOverhead
	p.counters.OfferedBytes += uint64(wireSize)
	if len(datagram) > wire.MaxDatagramSize || p.config.MTU > 0 && wireSize > p.config.MTU {
		p.counters.OversizedPackets++
		return machine.Never
	}
	for p.queuedPackets >= minQueuePackets && p.queuedBytes+wireSize > p.queueLimit {
		if p.queue.GetHead().departureTime > now {
			p.counters.OverflowPackets++
			return machine.Never
		}
		p.removeHead()
	}

	added := p.pool.take()
	added.peer, added.size, added.isLost = peer, copy(added.payload[:], datagram), p.loss.drawLoss(p.random)
	added.jitter = time.Duration(p.random.Float64() * float64(p.config.Jitter))
	p.setTimes(added, float64(wireSize), max(now, p.resumeTime, p.tailDepartureTime), p.tailArrivalTime)
	added.isQueued = true
	p.queue.Push(added, getTransmitLink)
	p.queuedBytes += wireSize
	p.queuedPackets++

	line := &p.direct
	if isOperator {
		line = &p.operator
	}
	deliveryTime := added.arrivalTime.Add(line.extraDelay)
	line.packets.Push(added, getDelayLink)
	line.deadline = min(line.deadline, deliveryTime)
	return deliveryTime
}

// setTimes must be called in the order of the queue.
func (p *pipe) setTimes(queued *packet, remainingBytes float64, startTime, previousArrivalTime machine.Time) {
	queued.departureTime = startTime.Add(time.Duration(remainingBytes / p.rate * float64(time.Second)))
	queued.arrivalTime = max(queued.departureTime.Add(p.config.Delay+queued.jitter), previousArrivalTime)
	p.tailDepartureTime, p.tailArrivalTime = queued.departureTime, queued.arrivalTime
}

func (p *pipe) removeDeparted(now machine.Time) {
	for !p.queue.IsEmpty() && p.queue.GetHead().departureTime <= now {
		p.removeHead()
	}
}

func (p *pipe) removeHead() {
	departed := p.queue.Pop(getTransmitLink)
	p.lastArrivalTime, departed.isQueued = departed.arrivalTime, false
	p.queuedBytes -= departed.getWireSize()
	p.queuedPackets--
	p.counters.TransmittedBytes += uint64(departed.getWireSize())
}

func (p *pipe) updateCounters(now machine.Time) {
	p.removeDeparted(now)
	if elapsed := now.Sub(max(p.capacityTime, p.resumeTime)); elapsed > 0 && !math.IsInf(p.rate, 1) {
		p.counters.CapacityBytes += p.rate * elapsed.Seconds()
	}
	p.capacityTime = max(p.capacityTime, now)
}

// reschedule applies a new rate factor and resume time to the queued packets.
func (p *pipe) reschedule(now machine.Time, rateFactor float64, resumeTime machine.Time) {
	p.updateCounters(now)
	remainingBytes := 0.0
	if !math.IsInf(p.rate, 1) {
		if !p.queue.IsEmpty() {
			remainingBytes = p.queue.GetHead().departureTime.Sub(max(now, p.resumeTime)).Seconds() * p.rate
		}
		p.rate = max(p.nominalRate*rateFactor, minRate)
	}
	p.resumeTime = resumeTime
	if p.queue.IsEmpty() {
		return
	}
	p.setTimes(p.queue.GetHead(), remainingBytes, max(now, resumeTime), p.lastArrivalTime)
	for previous := p.queue.GetHead(); previous.nextQueued != nil; previous = previous.nextQueued {
		queued := previous.nextQueued
		p.setTimes(queued, float64(queued.getWireSize()), previous.departureTime, previous.arrivalTime)
	}
	p.direct.updateDeadline()
	p.operator.updateDeadline()
}

func (p *pipe) getDeadline() machine.Time {
	return min(p.direct.deadline, p.operator.deadline)
}

// popDue returns the next packet that is due and not lost, with its delivery
// time, or nil. The caller releases the packet.
func (p *pipe) popDue(now machine.Time) (*packet, machine.Time) {
	for {
		line := &p.direct
		if p.operator.deadline < line.deadline {
			line = &p.operator
		}
		deliveryTime := line.deadline
		if deliveryTime > now {
			return nil, 0
		}
		due := line.packets.Pop(getDelayLink)
		line.updateDeadline()
		for due.isQueued {
			p.removeHead()
		}
		if !due.isLost {
			return due, deliveryTime
		}
		p.counters.LostPackets++
		p.pool.release(due)
	}
}

func (p *pipe) discardPackets(now machine.Time) {
	p.removeDeparted(now)
	p.queue, p.queuedBytes, p.queuedPackets = fifo.Queue[packet]{}, 0, 0
	p.tailDepartureTime, p.tailArrivalTime = 0, p.lastArrivalTime
	for _, line := range [...]*delayLine{&p.direct, &p.operator} {
		for !line.packets.IsEmpty() {
			p.pool.release(line.packets.Pop(getDelayLink))
		}
		line.updateDeadline()
	}
}
