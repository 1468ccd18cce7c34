package netio

import (
	"net/netip"
	"sync"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// maxShardCount is the number of values of the shard byte.
	maxShardCount         = 256
	maxInboxBytes         = 4 << 20
	maxInboxDatagramCount = 16384
)

type batchEntry struct {
	source    netip.AddrPort
	endOffset int
}

// datagramBatch stores datagrams back to back.
type datagramBatch struct {
	data    []byte
	entries []batchEntry
}

// inbox is the bounded queue through which other goroutines pass datagrams to an
// Endpoint: other shards, and the reader of the portable implementation.
type inbox struct {
	spare datagramBatch
	// mutex guards the fields below it.
	mutex   sync.Mutex
	pending datagramBatch
	drain   func(now machine.Time)
}

// findShard returns the endpoint that datagram belongs to. The kernel's steering
// program in buildSteeringProgram applies the same rule.
func (e *Endpoint) findShard(datagram []byte) *Endpoint {
	if e.shards == nil {
		return e
	}
	if len(datagram) <= wire.ShardByteIndex || !wire.Type(datagram[0]).IsForwarded() {
		return e.shards[0]
	}
	return e.shards[uint32(datagram[wire.ShardByteIndex])%uint32(len(e.shards))]
}

// enqueueDatagram copies datagram to e's inbox and reports whether it had room.
// It is safe for concurrent use.
func (e *Endpoint) enqueueDatagram(source netip.AddrPort, datagram []byte) bool {
	e.inbox.mutex.Lock()
	batch := &e.inbox.pending
	wasEmpty := len(batch.entries) == 0
	hasRoom := len(batch.data)+len(datagram) <= maxInboxBytes && len(batch.entries) < maxInboxDatagramCount
	if hasRoom {
		batch.data = append(batch.data, datagram...)
		batch.entries = append(batch.entries, batchEntry{source, len(batch.data)})
	}
	if e.inbox.drain == nil {
		e.inbox.drain = func(machine.Time) { e.drainInbox() }
	}
	drain := e.inbox.drain
	e.inbox.mutex.Unlock()
	if wasEmpty {
		e.loop.Post(drain)
	}
	return hasRoom
}

// drainInbox delivers the queued datagrams and returns their count.
func (e *Endpoint) drainInbox() int {
	e.inbox.mutex.Lock()
	batch := e.inbox.pending
	e.inbox.pending = e.inbox.spare
	e.inbox.mutex.Unlock()
	startOffset := 0
	for _, entry := range batch.entries {
		e.deliverDatagram(entry.source, batch.data[startOffset:entry.endOffset:entry.endOffset])
		startOffset = entry.endOffset
	}
	e.inbox.spare = datagramBatch{batch.data[:0], batch.entries[:0]}
	return len(batch.entries)
}
