package transport

import (
	"cmp"
	"unsafe"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/prefetch"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// A gateway's sessions are rarely in the CPU cache, and a miss that waits for another costs about
// ten times as much as one of many independent misses. This file loads state ahead of its use, one
// level of pointers at a time (journal/gateway-cpu.md).

// Scheduling and the timers read these prefixes of a Path.
const (
	schedulingFieldsSize = unsafe.Offsetof(Path{}.ID)
	timerFieldsSize      = unsafe.Offsetof(Path{}.delay)
)

// Arrival is a packet that Session has not handled yet.
type Arrival struct {
	Session  *Session
	Datagram []byte
	path     *Path
	// confirmable is empty for a datagram that is too large to be an acknowledgment.
	confirmable pathSet
}

// PrefetchForPackets loads the state that every call of HandlePacket reads, and the paths that an acknowledgment may confirm.
func PrefetchForPackets(now machine.Time, arrivals []Arrival) {
	for _, arrival := range arrivals {
		prefetch.LoadValue(arrival.Session)
	}
	for index := range arrivals {
		arrival, s := &arrivals[index], arrivals[index].Session
		prefetch.LoadElements(s.receiveCiphers)
		prefetch.LoadValue(s.rate)
		prefetch.LoadElements(s.paths)
		if len(arrival.Datagram) >= wire.PacketHeaderSize {
			arrival.path = s.findPathByShortID(readShortPathID(arrival.Datagram))
		}
		if len(arrival.Datagram) < wire.MaxDatagramSize/2 {
			arrival.confirmable = s.busyPaths
		}
	}
	for _, arrival := range arrivals {
		prefetch.LoadValue(arrival.path)
		arrival.Session.receiveCiphers.prefetchNewest()
		for path := range arrival.Session.iteratePaths(arrival.confirmable) {
			prefetch.LoadValue(path)
		}
	}
	for _, arrival := range arrivals {
		if arrival.path != nil && arrival.path.isPooled() {
			arrival.path.shared.PrefetchForCharge(now)
		}
		for path := range arrival.Session.iteratePaths(arrival.confirmable) {
			prefetch.LoadLine(path.record)
			if oldest := path.getOldest(); oldest != nil {
				prefetch.LoadValue(oldest)
				prefetch.LoadInterfaceLine(&path.shared)
			}
		}
	}
	for _, arrival := range arrivals {
		arrival.Session.prefetchConfirmations(arrival.confirmable)
	}
}

// prefetchConfirmations follows the prefetch of the oldest packet of each of paths.
func (t *pathTable) prefetchConfirmations(paths pathSet) {
	const typicalBurstSize = 4
	var flow *flows.Flow
	for path := range t.iteratePaths(paths) {
		oldest := path.getOldest()
		if prefetch.LoadValue(path.record); oldest == nil {
			continue
		}
		if oldest.flow != flow {
			flow = oldest.flow
			prefetch.LoadValue(flow)
		}
		if oldest.next != nil {
			prefetch.LoadPrefix(oldest.next, (typicalBurstSize-1)*unsafe.Sizeof(*oldest))
		}
		prefetch.LoadLine(oldest.slab)
		prefetch.LoadLine(path.pacer)
	}
}

// PrefetchForAdvance loads what a call of Advance at now reads first of each session.
func PrefetchForAdvance(now machine.Time, sessions []*Session) {
	for _, s := range sessions {
		prefetch.LoadValue(s)
	}
	for _, s := range sessions {
		prefetch.LoadValue(s.rate)
		prefetch.LoadElements(s.paths)
		prefetch.LoadElements(s.sendCiphers)
	}
	for _, s := range sessions {
		if now >= min(s.transmitAt, s.acks.dueAt, s.controlAt) {
			prefetch.LoadValue(cmp.Or(s.scheduler.shortQueue.GetHead(), s.scheduler.bulkQueue.GetHead()))
			s.prefetchPaths()
		} else if now >= s.monitor.timerAt {
			for path := range s.iteratePaths(s.busyPaths) {
				prefetch.LoadPrefix(path, timerFieldsSize)
			}
		}
	}
}

func (c cipherCache) prefetchNewest() {
	if len(c) > 0 {
		prefetch.LoadPointee(c[len(c)-1].aead)
	}
}

// prefetchPaths loads the scheduling fields of every path.
func (s *Session) prefetchPaths() {
	for _, path := range s.paths {
		prefetch.LoadPrefix(path, schedulingFieldsSize)
	}
}

// prefetchRelays follows prefetchPaths, and loads the pooled state of every path's relay.
func (s *Session) prefetchRelays() {
	for _, path := range s.paths {
		prefetch.LoadLine(path.pacer)
		prefetch.LoadInterfaceLine(&path.shared)
	}
}

// prefetchLeases loads what an acknowledgment reads of the paths that it may include.
func (t *pathTable) prefetchLeases() {
	for path := range t.iteratePaths(t.busyPaths) {
		prefetch.LoadLine(&path.trackedSince)
		prefetch.LoadLine(&path.lease.loss.since)
	}
}

// prefetchTimers loads what checkPaths reads.
func (t *pathTable) prefetchTimers() {
	for path := range t.iteratePaths(t.busyPaths) {
		prefetch.LoadPrefix(path, timerFieldsSize)
	}
	for path := range t.iteratePaths(t.busyPaths) {
		if oldest := path.getOldest(); oldest != nil {
			prefetch.LoadLine(&path.trackedSince)
			prefetch.LoadValue(oldest)
		}
	}
}
