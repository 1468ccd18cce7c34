package stream

import (
	"math/bits"

	"lirra.example/lirra/internal/wire"
)

const minRingLength = 8

// chunkTable is sparse storage for the stream's bytes from start onward. The
// chunk numbered offset/ChunkSize is at that number modulo len(ring).
type chunkTable struct {
	// ring has a power-of-two length, and is nil while chunkCount is zero.
	ring  []*chunk
	start wire.Offset
	// store, unless nil, supplies the memory instead of the Pool.
	store      Store
	chunkCount int32
	// isClosed is set once a ReceiveBuffer accepts no more bytes.
	isClosed bool
	// lookahead is the byte after the end of a SendBuffer, if the socket has already supplied it.
	lookahead    [1]byte
	hasLookahead bool
}

func (t *chunkTable) getSlot(number wire.Offset) **chunk {
	return &t.ring[number&wire.Offset(len(t.ring)-1)]
}

// getSlice returns the stored bytes from offset to end or the end of offset's chunk.
func (t *chunkTable) getSlice(offset, end wire.Offset) []byte {
	data, position := *t.getSlot(offset / ChunkSize), offset%ChunkSize
	if data == nil {
		// The compiler's implicit check would read the chunk's first byte, which is a cache miss.
		panic("stream: the offset is in no allocated chunk")
	}
	return data[position:min(ChunkSize, position+end-offset)]
}

// reserveSlice is getSlice for a chunk that may not exist yet.
func (t *chunkTable) reserveSlice(pool *Pool, offset, end wire.Offset) []byte {
	if slot := t.reserveSlot(pool, offset/ChunkSize); *slot == nil {
		*slot = t.allocateChunk(pool, offset)
		t.chunkCount++
	}
	return t.getSlice(offset, end)
}

func (t *chunkTable) reserveSlot(pool *Pool, number wire.Offset) **chunk {
	if length := int(number-t.start/ChunkSize) + 1; length > len(t.ring) {
		t.growRing(pool, max(length, minRingLength))
	}
	return t.getSlot(number)
}

func (t *chunkTable) growRing(pool *Pool, minLength int) {
	sizeClass := bits.Len(uint(minLength - 1))
	ring, found := pool.rings[sizeClass].pop()
	if !found {
		ring = make([]*chunk, 1<<sizeClass)
	}
	previous := *t
	t.ring = ring
	for index := range previous.ring {
		number := t.start/ChunkSize + wire.Offset(index)
		*t.getSlot(number), *previous.getSlot(number) = *previous.getSlot(number), nil
	}
	previous.freeRing(pool)
}

func (t *chunkTable) freeRing(pool *Pool) {
	if t.ring != nil {
		pool.rings[bits.TrailingZeros(uint(len(t.ring)))].push(t.ring)
		t.ring = nil
	}
}

func (t *chunkTable) read(destination []byte, offset wire.Offset) {
	for end := offset + wire.Offset(len(destination)); offset < end; {
		count := copy(destination, t.getSlice(offset, end))
		destination, offset = destination[count:], offset+wire.Offset(count)
	}
}

func (t *chunkTable) write(pool *Pool, offset wire.Offset, data []byte) {
	for end := offset + wire.Offset(len(data)); offset < end; {
		count := copy(t.reserveSlice(pool, offset, end), data)
		data, offset = data[count:], offset+wire.Offset(count)
	}
}

// release advances start to upTo. The chunk that contains upTo has no byte at or
// above end, and is freed too unless end is above upTo.
func (t *chunkTable) release(pool *Pool, upTo, end wire.Offset) {
	if upTo <= t.start {
		return
	}
	endNumber := upTo / ChunkSize
	if upTo >= end {
		endNumber++
	}
	t.freeChunks(pool, t.start/ChunkSize, endNumber)
	t.start = upTo
}

// truncate frees the chunks reserved up to reservedEnd that hold no byte below end.
func (t *chunkTable) truncate(pool *Pool, end, reservedEnd wire.Offset) {
	firstNumber := (end + ChunkSize - 1) / ChunkSize
	if end == t.start {
		firstNumber = end / ChunkSize
	}
	t.freeChunks(pool, firstNumber, (reservedEnd+ChunkSize-1)/ChunkSize)
}

// freeChunks frees in descending order, so that the next reservation gets the
// same chunks in the same order and short reads stay in the CPU cache.
func (t *chunkTable) freeChunks(pool *Pool, firstNumber, endNumber wire.Offset) {
	for number := endNumber; number > firstNumber && t.chunkCount > 0; number-- {
		if slot := t.getSlot(number - 1); *slot != nil {
			t.freeChunk(pool, *slot)
			*slot = nil
			t.chunkCount--
		}
	}
	if t.chunkCount == 0 {
		t.freeRing(pool)
	}
}
