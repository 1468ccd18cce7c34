package simulation

import (
	"net/netip"

	"lirra.example/lirra/internal/prefetch"
)

// messageLists links the messages of one sequence into a list per destination world.
// A message's number is its index in the sequence plus one, and 0 ends a list.
type messageLists struct {
	firstNumbers, lastNumbers []int32
}

func newMessageLists(worldCount int) messageLists {
	return messageLists{make([]int32, worldCount), make([]int32, worldCount)}
}

// appendMessage makes number the last of worldIndex, and returns the number that the caller must link to it, or 0.
func (l *messageLists) appendMessage(worldIndex int, number int32) (previousNumber int32) {
	if l.firstNumbers[worldIndex] == 0 {
		l.firstNumbers[worldIndex] = number
	} else {
		previousNumber = l.lastNumbers[worldIndex]
	}
	l.lastNumbers[worldIndex] = number
	return previousNumber
}

// outbox holds all that one world sends in one step. Its readers write nothing, so they can share its cache lines.
type outbox struct {
	datagrams                datagramBatch
	calls                    []remoteCall
	datagramLists, callLists messageLists
	// The padding separates the outbox that is read from memory that is written.
	_ [64]byte
}

func (o *outbox) reset() {
	o.datagrams.reset()
	clear(o.calls)
	o.calls = o.calls[:0]
	clear(o.datagramLists.firstNumbers)
	clear(o.callLists.firstNumbers)
}

type inboundDatagram struct {
	batch    *datagramBatch
	header   *datagramHeader
	endpoint *Endpoint
}

type groupMember struct {
	// outboxes is indexed by parity.
	outboxes [2]outbox
	group    *Group
	index    int
	// inbound is scratch space of receiveMessages.
	inbound []inboundDatagram
}

func newGroupMember(g *Group, index, worldCount int) *groupMember {
	m := &groupMember{group: g, index: index}
	for parity := range m.outboxes {
		m.outboxes[parity] = outbox{datagramLists: newMessageLists(worldCount), callLists: newMessageLists(worldCount)}
	}
	return m
}

// addDatagram returns the batch to which the caller must append one datagram for destination.
func (m *groupMember) addDatagram(destination netip.Addr) *datagramBatch {
	o := &m.outboxes[m.group.parity]
	number := int32(len(o.datagrams.headers) + 1)
	if previousNumber := o.datagramLists.appendMessage(m.group.locate(destination), number); previousNumber != 0 {
		o.datagrams.headers[previousNumber-1].nextNumber = number
	}
	return &o.datagrams
}

func (m *groupMember) addCall(call remoteCall) {
	o := &m.outboxes[m.group.parity]
	o.calls = append(o.calls, call)
	if previousNumber := o.callLists.appendMessage(call.process.worldIndex, int32(len(o.calls))); previousNumber != 0 {
		o.calls[previousNumber-1].nextNumber = int32(len(o.calls))
	}
}

// prefetchMessages loads the first message of the previous step from each world.
func (m *groupMember) prefetchMessages() {
	for _, source := range m.group.members {
		prefetch.LoadValue(&source.outboxes[m.group.parity^1])
	}
	for _, source := range m.group.members {
		o := &source.outboxes[m.group.parity^1]
		prefetch.LoadValue(&o.datagramLists.firstNumbers[m.index])
		prefetch.LoadValue(&o.callLists.firstNumbers[m.index])
	}
	for _, source := range m.group.members {
		o := &source.outboxes[m.group.parity^1]
		if number := o.datagramLists.firstNumbers[m.index]; number != 0 {
			prefetch.LoadValue(&o.datagrams.headers[number-1])
		}
		if number := o.callLists.firstNumbers[m.index]; number != 0 {
			prefetch.LoadValue(&o.calls[number-1])
		}
	}
}

// receiveMessages delivers the datagrams and schedules the calls of the previous step, in order of their source worlds.
func (w *World) receiveMessages() {
	m := w.member
	m.prefetchMessages()
	m.inbound = m.inbound[:0]
	for _, source := range m.group.members {
		o := &source.outboxes[m.group.parity^1]
		for number := o.datagramLists.firstNumbers[m.index]; number != 0; number = o.datagrams.headers[number-1].nextNumber {
			m.inbound = append(m.inbound, inboundDatagram{batch: &o.datagrams, header: &o.datagrams.headers[number-1]})
		}
		for number := o.callLists.firstNumbers[m.index]; number != 0; number = o.calls[number-1].nextNumber {
			call := &o.calls[number-1]
			call.process.Schedule(call.deadline.Sub(w.now), call.callback)
		}
	}
	w.deliverDatagrams(m.inbound)
}

// deliverDatagrams makes one pass per dependent memory access, so that the cache misses of a pass overlap.
func (w *World) deliverDatagrams(inbound []inboundDatagram) {
	for index := range inbound {
		datagram := &inbound[index]
		datagram.endpoint = w.network.endpoints[makeAddressKey(datagram.header.destination)]
		prefetch.LoadValue(datagram.endpoint)
	}
	for index := range inbound {
		if datagram := &inbound[index]; datagram.endpoint != nil {
			prefetch.LoadElements(datagram.batch.getPayload(datagram.header))
		}
	}
	for _, datagram := range inbound {
		if datagram.endpoint != nil {
			datagram.endpoint.receive(datagram.header.source, datagram.batch.getPayload(datagram.header))
		}
	}
}
