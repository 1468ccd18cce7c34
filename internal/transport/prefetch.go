package transport

import (
	"reflect"
	"time"
	"unsafe"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A gateway's sessions are rarely in the CPU cache, and a miss that waits for another costs about
// ten times as much as one of many independent misses. This file loads state ahead of its use, one
// level of pointers at a time, in loops that the processor overlaps (journal/gateway-cpu.md).
// Go has no prefetch intrinsic, so the loaded values are summed into Resources.prefetchSink.
const (
	cacheLineSize = 64
	// maxPrefetchedFlowCount limits the cost for a session with many flows to its newest ones.
	maxPrefetchedFlowCount = 8
)

func loadCacheLines(start unsafe.Pointer, size uintptr) int {
	sum := *(*byte)(unsafe.Add(start, size-1))
	for offset := uintptr(0); offset < size; offset += cacheLineSize {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	return int(sum)
}

// loadValue loads *value, which no other goroutine may write, unless value is nil.
func loadValue[T any](value *T) int {
	if value == nil {
		return 0
	}
	return loadCacheLines(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

func loadElements[T any](elements []T) int {
	if len(elements) == 0 {
		return 0
	}
	return loadCacheLines(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
}

// loadNewestCipher uses reflection because the type that holds the key schedule is not exported.
func (c cipherCache) loadNewestCipher() int {
	if len(c) > 0 {
		if aead := reflect.ValueOf(c[len(c)-1].aead); aead.Kind() == reflect.Pointer {
			return loadCacheLines(aead.UnsafePointer(), aead.Type().Elem().Size())
		}
	}
	return 0
}

func (s *Session) getNewestFlows() []*Flow {
	return s.flows[max(len(s.flows)-maxPrefetchedFlowCount, 0):]
}

// Arrival is a packet that Session has not handled yet.
type Arrival struct {
	Session  *Session
	Datagram []byte
	path     *Path
}

// PrefetchForPackets loads the state that every call of HandlePacket reads.
func (r *Resources) PrefetchForPackets(arrivals []Arrival) {
	sum := 0
	for _, arrival := range arrivals {
		sum += loadValue(arrival.Session)
	}
	for index := range arrivals {
		arrival, s := &arrivals[index], arrivals[index].Session
		if len(arrival.Datagram) >= wire.PacketHeaderSize {
			arrival.path = s.findPathByShortID(readShortPathID(arrival.Datagram))
		}
		sum += loadElements(s.getNewestFlows()) + loadElements(s.receiveCiphers)
	}
	for _, arrival := range arrivals {
		sum += loadValue(arrival.path) + arrival.Session.receiveCiphers.loadNewestCipher()
		for _, flow := range arrival.Session.getNewestFlows() {
			sum += int(flow.id)
		}
	}
	for _, arrival := range arrivals {
		if arrival.path != nil {
			sum += arrival.path.loadRelay()
		}
	}
	r.prefetchSink = sum
}

// PrefetchForAdvance loads the state that Advance reads first.
func (r *Resources) PrefetchForAdvance(now machine.Time, sessions []*Session) {
	sum := 0
	for _, s := range sessions {
		sum += loadValue(s)
	}
	for _, s := range sessions {
		sum += loadElements(s.paths) + loadElements(s.sendCiphers) + loadValue(s.serviceQueue.GetHead())
		if now >= s.transmitAt {
			sum += loadValue(s.shortQueue.GetHead()) + loadValue(s.bulkQueue.GetHead())
		}
	}
	for _, s := range sessions {
		if now >= min(s.transmitAt, s.controlAt, s.ackAt) {
			sum += s.sendCiphers.loadNewestCipher()
		}
	}
	r.prefetchSink = sum
}

func (p *Path) loadRelay() int {
	if !p.isPooled() {
		return 0
	}
	return int(p.shared.Pacer.GetRate()) + p.shared.GetProvenPacketCount()
}

// prefetchPaths reads both scheduling cache lines of every path in a loop without
// branches, so that the processor overlaps the misses. A gateway's paths are rarely cached.
func (s *Session) prefetchPaths() {
	sum := 0
	for _, path := range s.paths {
		sum += int(path.state) + path.inFlightBytes
	}
	s.Resources.prefetchSink = sum
}

// prefetchOutstanding is prefetchPaths for what an acknowledgment reads.
func (s *Session) prefetchOutstanding() {
	if s.lastConfirmAt.Sub(s.lastDataAt) > time.Second {
		return
	}
	sum := 0
	for _, path := range s.paths {
		sum += int(path.nextNumber) + path.inFlightBytes
	}
	for _, path := range s.paths {
		if path.oldest != nil {
			sum += int(path.oldest.number)
		}
	}
	s.Resources.prefetchSink = sum
}

// prefetchRelays is prefetchPaths that also loads the paths' pooled state.
func (s *Session) prefetchRelays() {
	s.prefetchPaths()
	sum := 0
	for _, path := range s.paths {
		sum += path.loadRelay()
	}
	s.Resources.prefetchSink = sum
}
