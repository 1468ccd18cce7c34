package simulation

import (
	"fmt"
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// addressKey is a netip.AddrPort without a pointer, which hashes faster.
type addressKey struct {
	address [16]byte
	port    uint16
}

func makeAddressKey(address netip.AddrPort) addressKey {
	return addressKey{address.Addr().As16(), address.Port()}
}

type datagramHeader struct {
	source, destination netip.AddrPort
	arrivalTime         machine.Time
	start, end          int
	// nextNumber links the datagrams for one world of a Group; see messageLists.
	nextNumber int32
}

// datagramBatch stores datagrams contiguously, in order of transmission.
type datagramBatch struct {
	headers  []datagramHeader
	payloads []byte
}

func (b *datagramBatch) getPayload(header *datagramHeader) []byte {
	return b.payloads[header.start:header.end:header.end]
}

func (b *datagramBatch) reset() { b.headers, b.payloads = b.headers[:0], b.payloads[:0] }

// network is a delay line: datagrams enter filling, and leave draining at drainIndex.
type network struct {
	endpoints         map[addressKey]*Endpoint
	portCounter       int
	filling, draining datagramBatch
	drainIndex        int
	sendBuffer        [wire.MaxDatagramSize]byte
}

func (n *network) getNextArrival() machine.Time {
	if n.drainIndex == len(n.draining.headers) {
		if len(n.filling.headers) == 0 {
			return machine.Never
		}
		n.draining, n.filling, n.drainIndex = n.filling, n.draining, 0
		n.filling.reset()
	}
	return n.draining.headers[n.drainIndex].arrivalTime
}

// Inject transmits a copy of datagram from any source, bypassing Filter. It
// panics if datagram is larger than wire.MaxDatagramSize.
func (w *World) Inject(source, destination netip.AddrPort, datagram []byte) {
	if w.View != nil {
		datagram = w.View.Encode(source, destination, datagram)
	}
	w.transmit(source, destination, datagram)
}

func (w *World) transmit(source, destination netip.AddrPort, datagram []byte) {
	if len(datagram) > wire.MaxDatagramSize {
		panic(fmt.Sprintf("simulation: datagram of %d bytes exceeds %d", len(datagram), wire.MaxDatagramSize))
	}
	batch := &w.network.filling
	if w.member != nil {
		batch = w.member.addDatagram(destination.Addr())
	}
	start := len(batch.payloads)
	batch.payloads = append(batch.payloads, datagram...)
	batch.headers = append(batch.headers, datagramHeader{source, destination, w.now.Add(w.Latency), start, len(batch.payloads), 0})
}

func (w *World) deliverDue() {
	for n := &w.network; n.getNextArrival() <= w.now; n.drainIndex++ {
		w.deliver(&n.draining, n.drainIndex)
	}
}

func (w *World) deliver(batch *datagramBatch, index int) {
	header := &batch.headers[index]
	if endpoint := w.network.endpoints[makeAddressKey(header.destination)]; endpoint != nil {
		endpoint.receive(header.source, batch.getPayload(header))
	}
}
