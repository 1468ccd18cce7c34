package link

import (
	"encoding/binary"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/fifo"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/flatmap"
	"lirra.example/lirra/internal/wire"
)

// peerKey is an IPv4 address and port in one word, which hashes faster than netip.AddrPort.
type peerKey uint64

func makePeerKey(address netip.AddrPort) peerKey {
	octets := address.Addr().As4()
	return peerKey(binary.BigEndian.Uint32(octets[:]))<<16 | peerKey(address.Port())
}

func (k peerKey) getAddress() netip.AddrPort {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], uint32(k>>16))
	return netip.AddrPortFrom(netip.AddrFrom4(octets), uint16(k))
}

// AddressSet is a set of IPv4 addresses with ports, for lookups per packet. The zero value is empty.
type AddressSet struct{ members flatmap.Map[peerKey, bool] }

// Add adds address unless it is not IPv4.
func (s *AddressSet) Add(address netip.AddrPort) {
	if address.Addr().Is4() {
		s.members.Set(makePeerKey(address), true)
	}
}

// Contains reports whether address was added.
func (s *AddressSet) Contains(address netip.AddrPort) bool {
	return address.Addr().Is4() && s.members.Get(makePeerKey(address))
}

type packet struct {
	// next links a delay line or the free list; nextQueued links the transmit queue.
	next, nextQueued *packet
	peer             peerKey
	// departureTime ends the serialization; arrivalTime adds delay and jitter.
	departureTime, arrivalTime machine.Time
	jitter                     time.Duration
	size                       int
	isLost, isQueued           bool
	payload                    [wire.MaxDatagramSize]byte
}

func getDelayLink(p *packet) **packet { return &p.next }

func getTransmitLink(p *packet) **packet { return &p.nextQueued }

func (p *packet) getWireSize() int { return p.size + wire.IPOverhead }

// packetPool is a LIFO free list. The queue limits bound its size.
type packetPool struct {
	free *packet
}

// peek returns the packet that the next call of take returns.
func (p *packetPool) peek() *packet {
	if p.free == nil {
		p.free = new(packet)
	}
	return p.free
}

func (p *packetPool) take() *packet {
	taken := p.peek()
	p.free, taken.next, taken.nextQueued = taken.next, nil, nil
	return taken
}

func (p *packetPool) release(released *packet) {
	released.next, p.free = p.free, released
}

// delayLine is a FIFO of packets that are delivered extraDelay after their arrival time.
type delayLine struct {
	packets    fifo.Queue[packet]
	extraDelay time.Duration
	// deadline is the head's delivery time, or machine.Never. Reading it from the packet would miss the cache.
	deadline machine.Time
}

func (l *delayLine) updateDeadline() {
	if l.deadline = machine.Never; !l.packets.IsEmpty() {
		l.deadline = l.packets.GetHead().arrivalTime.Add(l.extraDelay)
	}
}
