package stream

import (
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// MaxDisjointRanges bounds the out-of-order ranges of a ReceiveBuffer.
const MaxDisjointRanges = 4096

// maxRangesPerChunk occupy an eighth of a chunk's size.
const maxRangesPerChunk = 128

// ReceiveBuffer reassembles one direction of a flow. Drained bytes stay available
// for repair until Release. The zero value is empty.
type ReceiveBuffer struct {
	table                                    chunkTable
	drainedOffset, contiguousEnd, highestEnd wire.Offset
	// outOfOrder holds the received ranges that start above contiguousEnd.
	outOfOrder RangeSet
	// pending is a linked list of the incomplete blocks that have repair symbols.
	pending *RepairSymbols
}

// GetContiguousEnd returns the offset of the first byte that has not arrived.
func (b *ReceiveBuffer) GetContiguousEnd() wire.Offset { return b.contiguousEnd }

// GetHighestEnd returns the end of the highest received or reconstructed range.
func (b *ReceiveBuffer) GetHighestEnd() wire.Offset { return b.highestEnd }

// GetDrainedOffset returns the number of bytes written to the socket.
func (b *ReceiveBuffer) GetDrainedOffset() wire.Offset { return b.drainedOffset }

// GetHeldBytes returns the size of the buffer's chunks and repair symbols.
func (b *ReceiveBuffer) GetHeldBytes() int {
	size := int(b.table.chunkCount) * ChunkSize
	for set := b.pending; set != nil; set = set.next {
		size += set.count * SymbolSize
	}
	return size
}

// Contains reports whether every byte of r has arrived, released or not.
func (b *ReceiveBuffer) Contains(r Range) bool {
	return r.End <= b.contiguousEnd || b.outOfOrder.Contains(r)
}

// IsTooFragmented reports whether r would add a range beyond those that the buffer's chunks pay for.
func (b *ReceiveBuffer) IsTooFragmented(r Range) bool {
	return r.Start > b.contiguousEnd && b.outOfOrder.Len() > maxRangesPerChunk*int(b.table.chunkCount) && !b.outOfOrder.canMerge(r)
}

// Insert stores data at offset, ignoring bytes below the contiguous end, and
// reconstructs the blocks that this makes decodable. It stores nothing and returns
// false if that would exceed MaxDisjointRanges. The caller bounds offset.
func (b *ReceiveBuffer) Insert(pool *Pool, offset wire.Offset, data []byte) bool {
	if !b.store(pool, offset, data) {
		return false
	}
	if b.pending != nil {
		b.repairBlocks(pool, Range{offset, offset + wire.Offset(len(data))})
	}
	return true
}

func (b *ReceiveBuffer) store(pool *Pool, offset wire.Offset, data []byte) bool {
	r := Range{max(offset, b.contiguousEnd), offset + wire.Offset(len(data))}
	switch {
	case r.Start >= r.End || b.table.isClosed:
		return true
	case r.Start == b.contiguousEnd:
		b.advanceContiguousEnd(r)
	case b.outOfOrder.Len() >= MaxDisjointRanges && !b.outOfOrder.canMerge(r):
		return false
	default:
		b.outOfOrder.Add(r)
	}
	b.table.write(pool, r.Start, data[r.Start-offset:])
	b.highestEnd = max(b.highestEnd, r.End)
	return true
}

func (b *ReceiveBuffer) advanceContiguousEnd(r Range) {
	if !b.outOfOrder.IsEmpty() && b.outOfOrder.First().Start <= r.End {
		b.outOfOrder.Add(r)
		r = b.outOfOrder.First()
		b.outOfOrder.Remove(r)
	}
	b.contiguousEnd = r.End
}

// Drain passes the contiguous undrained bytes, up to 1,024 chunks, to one vectored
// socket.Write and returns its result. It does not write if there are none.
func (b *ReceiveBuffer) Drain(pool *Pool, socket machine.Socket) (int, error) {
	if b.drainedOffset == b.contiguousEnd || b.table.isClosed {
		return 0, nil
	}
	count, err := b.writeRange(pool, Range{b.drainedOffset, b.contiguousEnd}, socket)
	b.drainedOffset += wire.Offset(max(count, 0))
	return count, err
}

func (b *ReceiveBuffer) writeRange(pool *Pool, r Range, socket machine.Socket) (int, error) {
	vector := pool.vector
	for offset := r.Start; offset < r.End && len(vector) < maxVectorLength; {
		slice := b.table.getSlice(offset, r.End)
		vector, offset = append(vector, slice), offset+wire.Offset(len(slice))
	}
	count, err := socket.Write(vector)
	pool.recycleVector(vector)
	return count, err
}

// WriteThrough passes data to socket without storing it. Every contiguous byte
// must be drained, and data must follow them. The bytes that socket takes count as received.
func (b *ReceiveBuffer) WriteThrough(pool *Pool, data []byte, socket machine.Socket) error {
	vector := append(pool.vector, data)
	count, err := socket.Write(vector)
	pool.recycleVector(vector)
	b.SkipTo(pool, b.drainedOffset+wire.Offset(count))
	return err
}

// Release discards the bytes below upTo, which is clamped to the drained offset,
// and the repair symbols of blocks that start below it.
func (b *ReceiveBuffer) Release(pool *Pool, upTo wire.Offset) {
	upTo = min(upTo, b.drainedOffset)
	end := b.contiguousEnd
	if next := b.outOfOrder.First(); next.Start/ChunkSize == upTo/ChunkSize {
		end = max(end, next.End)
	}
	b.table.release(pool, upTo, end)
	b.discardBlocks(pool, upTo)
	if ranges := &b.outOfOrder.ranges; cap(*ranges) > 4*max(len(*ranges), maxRangesPerChunk) {
		*ranges = slices.Clone(*ranges)
	}
}

// DiscardOutOfOrder forgets the bytes beyond the contiguous end, and all repair symbols.
func (b *ReceiveBuffer) DiscardOutOfOrder(pool *Pool) {
	b.discardBlocks(pool, ^wire.Offset(0))
	b.table.truncate(pool, b.contiguousEnd, b.highestEnd)
	b.outOfOrder, b.highestEnd = RangeSet{}, b.contiguousEnd
}

// Clear frees all memory. The offsets stay readable; later calls of Insert,
// InsertRepair and Drain do nothing.
func (b *ReceiveBuffer) Clear(pool *Pool) {
	b.table.release(pool, b.highestEnd, b.highestEnd)
	b.discardBlocks(pool, ^wire.Offset(0))
	b.outOfOrder, b.table.isClosed = RangeSet{}, true
}
