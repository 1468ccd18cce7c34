// Package stream holds the send and reassembly buffers of a flow and their
// Reed-Solomon repair code. Nothing in it is safe for concurrent use.
package stream

import "slices"

const (
	// ChunkSize is the unit of buffer allocation in bytes.
	ChunkSize = 16 << 10
	// SmallBufferSize is the capacity of a SendBuffer that gets no chunk. Its bytes fit one segment.
	SmallBufferSize = 1 << 10
	// maxVectorLength is the kernel's limit on buffers in one vectored call.
	maxVectorLength = 1024
)

type chunk [ChunkSize]byte

// smallBuffer starts at SendBuffer.smallStart. Its bytes never move, because a process may end at any instruction.
type smallBuffer [SmallBufferSize]byte

// freeList is a LIFO cache, so the most recently used memory is reused first.
type freeList[T any] struct {
	items []T
	// idleCount is the minimum of len(items) since the last trim.
	idleCount int
}

func (l *freeList[T]) pop() (item T, found bool) {
	last := len(l.items) - 1
	if last < 0 {
		return item, false
	}
	item, l.items[last] = l.items[last], item
	l.items, l.idleCount = l.items[:last], min(l.idleCount, last)
	return item, true
}

func (l *freeList[T]) push(item T) { l.items = append(l.items, item) }

func (l *freeList[T]) trim() {
	l.items = slices.Delete(l.items, 0, l.idleCount)
	l.idleCount = len(l.items)
}

// allocator is a freeList that allocates on demand and counts objects in use.
type allocator[T any] struct {
	freeList[*T]
	usedCount int64
}

func (a *allocator[T]) allocate() *T {
	a.usedCount++
	if item, found := a.pop(); found {
		return item
	}
	return new(T)
}

func (a *allocator[T]) free(item *T) {
	a.usedCount--
	a.push(item)
}

// Pool supplies memory and scratch space to the buffers of one event loop. It
// has no limit: callers compare GetUsedBytes with their own.
type Pool struct {
	chunks       allocator[chunk]
	smallBuffers allocator[smallBuffer]
	symbols      allocator[paddedSymbol]
	symbolSets   allocator[RepairSymbols]
	// rings is indexed by the base-2 logarithm of the ring's length.
	rings  [32]freeList[[]*chunk]
	ranges freeList[[]Range]
	vector [][]byte
	coder  *coderScratch
}

// NewPool returns an empty Pool.
func NewPool() *Pool { return &Pool{} }

// GetUsedBytes returns the size of the chunks and repair symbols in use.
func (p *Pool) GetUsedBytes() int64 {
	return p.chunks.usedCount*ChunkSize + p.symbols.usedCount*SymbolSize
}

// GetSmallBufferBytes returns the size of the small buffers in use.
func (p *Pool) GetSmallBufferBytes() int64 { return p.smallBuffers.usedCount * SmallBufferSize }

// Trim releases the free memory that has not been used since the previous Trim.
func (p *Pool) Trim() {
	p.chunks.trim()
	p.smallBuffers.trim()
	p.symbols.trim()
	p.symbolSets.trim()
	p.ranges.trim()
	for index := range p.rings {
		p.rings[index].trim()
	}
	if len(p.symbols.items) == 0 {
		p.coder = nil
	}
}

// recycleVector keeps vector's capacity without keeping its chunks reachable.
func (p *Pool) recycleVector(vector [][]byte) {
	clear(vector)
	p.vector = vector[:0]
}
