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
}

// PrefetchForPackets loads the state that every call of HandlePacket reads.
func PrefetchForPackets(now machine.Time, arrivals []Arrival) {
	for _, arrival := range arrivals {
		prefetch.LoadValue(arrival.Session)
	}
	for index := range arrivals {
		arrival, s := &arrivals[index], arrivals[index].Session
		prefetch.LoadElements(s.receiveCiphers)
		prefetch.LoadValue(s.rate)
		if len(arrival.Datagram) >= wire.PacketHeaderSize {
			arrival.path = s.findPathByShortID(readShortPathID(arrival.Datagram))
		}
	}
	for _, arrival := range arrivals {
		prefetch.LoadValue(arrival.path)
		arrival.Session.receiveCiphers.prefetchNewest()
	}
	for _, arrival := range arrivals {
		if arrival.path != nil && arrival.path.isPooled() {
			arrival.path.shared.PrefetchForCharge(now)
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
