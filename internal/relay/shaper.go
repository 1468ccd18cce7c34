package relay

import (
	"net/netip"
	"sync"
	"time"

	"lirra.example/lirra/internal/fifo"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	maxLinkSize = wire.MaxDatagramSize + ipv6Overhead
	// burstDuration is the time's worth of packets that pass without being queued.
	burstDuration = 4 * time.Millisecond
	// queueDuration is the total backlog at which packets are dropped.
	queueDuration = 300 * time.Millisecond
	// minQueuePacketCount and maxQueuePacketCount bound the backlog at extreme rates.
	minQueuePacketCount = 6
	maxQueuePacketCount = 4096
	// maxDebtSeconds bounds how far control datagrams can overdraw the bucket.
	maxDebtSeconds = 10
)

type packet struct {
	next             *packet
	length, linkSize int
	data             [wire.MaxDatagramSize]byte
}

func (p *packet) getDatagram() []byte { return p.data[:p.length] }

// packetPool is shared by all relays of a process, so an idle relay holds no buffer.
var packetPool = sync.Pool{New: func() any { return new(packet) }}

// packetQueue is the FIFO queue of one direction of an attachment.
type packetQueue struct {
	fifo.Queue[packet]
	destination netip.AddrPort
	// next links the queue into newQueues or oldQueues while isActive.
	next               *packetQueue
	byteCount, deficit int32
	isActive           bool
}

func getPacketLink(p *packet) **packet { return &p.next }

func getQueueLink(queue *packetQueue) **packetQueue { return &queue.next }

// shaper is a token bucket in front of a deficit round robin scheduler. A queue
// that has just become active is served before the backlogged ones, for one quantum.
type shaper struct {
	rate   wire.Rate
	limit  machine.RateLimit
	bucket machine.TokenBucket

	newQueues, oldQueues                     fifo.Queue[packetQueue]
	queuedBytes, maxQueuedBytes, packetCount int
}

// setRate changes the rate. Zero removes the limit.
func (s *shaper) setRate(rate wire.Rate) {
	s.rate = rate
	perSecond := float64(rate)
	s.limit = machine.RateLimit{PerSecond: perSecond, Burst: maxLinkSize + perSecond*burstDuration.Seconds()}
	s.maxQueuedBytes = maxQueuePacketCount * maxLinkSize
	if rate > 0 {
		s.maxQueuedBytes = int(min(max(perSecond*queueDuration.Seconds(), minQueuePacketCount*maxLinkSize), maxQueuePacketCount*maxLinkSize))
	}
}

func (s *shaper) isEmpty() bool { return s.packetCount == 0 }

// getEarliestChargeTime lets a backlog use the tokens that accrued while the relay's timer was late.
// A relay that is short of CPU time would otherwise send one burst per wake-up, and hold its queue for many seconds.
func (s *shaper) getEarliestChargeTime(now machine.Time) machine.Time {
	if s.isEmpty() {
		return now
	}
	return now.Add(-queueDuration)
}

func (s *shaper) takeTokens(now machine.Time, linkSize int) bool {
	if s.rate == 0 {
		return true
	}
	sendTime := s.getSendTime(linkSize)
	return sendTime <= now && s.bucket.Take(max(sendTime, s.getEarliestChargeTime(now)), s.limit, float64(linkSize))
}

// borrowTokens charges linkSize even if the bucket is empty.
func (s *shaper) borrowTokens(now machine.Time, linkSize int) {
	if s.rate > 0 {
		s.bucket.Take(s.getEarliestChargeTime(now), machine.RateLimit{PerSecond: s.limit.PerSecond, Burst: s.limit.Burst + maxDebtSeconds*s.limit.PerSecond}, float64(linkSize))
	}
}

func (s *shaper) getSendTime(linkSize int) machine.Time {
	return s.bucket.GetAvailableTime(s.limit, float64(linkSize))
}

// enqueue copies datagram into queue and returns the number of packets dropped to make room.
func (s *shaper) enqueue(queue *packetQueue, datagram []byte) (droppedCount int) {
	added, _ := packetPool.Get().(*packet)
	added.length, added.linkSize = copy(added.data[:], datagram), getLinkSize(queue.destination, datagram)
	queue.Push(added, getPacketLink)
	queue.byteCount += int32(added.linkSize)
	s.queuedBytes += added.linkSize
	s.packetCount++
	if !queue.isActive {
		queue.isActive, queue.deficit = true, wire.MaxDatagramSize
		s.newQueues.Push(queue, getQueueLink)
	}
	for ; s.queuedBytes > s.maxQueuedBytes || s.packetCount > maxQueuePacketCount; droppedCount++ {
		s.removeHead(s.findLongestQueue())
	}
	return droppedCount
}

func (s *shaper) findLongestQueue() *packetQueue {
	var longest *packetQueue
	for _, queue := range [...]*packetQueue{s.oldQueues.GetHead(), s.newQueues.GetHead()} {
		for ; queue != nil; queue = queue.next {
			if longest == nil || queue.byteCount > longest.byteCount {
				longest = queue
			}
		}
	}
	return longest
}

// selectQueue returns the queue whose head is sent next. The shaper must not be empty.
func (s *shaper) selectQueue() *packetQueue {
	for {
		list := &s.newQueues
		if list.IsEmpty() {
			list = &s.oldQueues
		}
		switch queue := list.GetHead(); {
		case queue.deficit <= 0:
			queue.deficit += wire.MaxDatagramSize
			s.oldQueues.Push(list.Pop(getQueueLink), getQueueLink)
		case !queue.IsEmpty():
			return queue
		case list == &s.newQueues:
			// An emptied queue passes through the old list, so that a sender
			// cannot keep the priority by pacing its packets.
			s.oldQueues.Push(list.Pop(getQueueLink), getQueueLink)
		default:
			list.Pop(getQueueLink).isActive = false
		}
	}
}

// dequeue removes the head of the selected queue after its transmission.
func (s *shaper) dequeue(queue *packetQueue) {
	queue.deficit -= int32(queue.GetHead().linkSize)
	if s.removeHead(queue); !s.isEmpty() {
		return
	}
	for _, list := range [...]*fifo.Queue[packetQueue]{&s.newQueues, &s.oldQueues} {
		for !list.IsEmpty() {
			list.Pop(getQueueLink).isActive = false
		}
	}
}

func (s *shaper) removeHead(queue *packetQueue) {
	removed := queue.Pop(getPacketLink)
	queue.byteCount -= int32(removed.linkSize)
	s.queuedBytes -= removed.linkSize
	s.packetCount--
	packetPool.Put(removed)
}
