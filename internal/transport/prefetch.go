package transport

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/prefetch"
	"lirra.example/lirra/internal/wire"
)

// A gateway's sessions are rarely in the CPU cache, and a miss that waits for another costs about
// ten times as much as one of many independent misses. This file loads state ahead of its use, one
// level of pointers at a time (journal/gateway-cpu.md).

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
			if oldest := path.getOldest(); oldest != nil {
				prefetch.LoadValue(oldest)
				prefetch.LoadInterfaceLine(&path.shared)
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
		prefetch.LoadLine(path)
		prefetch.LoadLine(&path.inFlightBytes)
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
		prefetch.LoadLine(path)
		prefetch.LoadLine(&path.inFlightBytes)
		prefetch.LoadLine(&path.outstanding)
	}
	for path := range t.iteratePaths(t.busyPaths) {
		if oldest := path.getOldest(); oldest != nil {
			prefetch.LoadLine(&path.trackedSince)
			prefetch.LoadValue(oldest)
		}
	}
}
