package hold

import (
	"cmp"
	"slices"
	"unsafe"

	"lirra.example/lirra/internal/wire"
)

// Arena caches the free buffers of one event loop. It is not safe for concurrent use.
type Arena struct {
	table        *Table
	chunks       bufferCache[chunkData]
	smallBuffers bufferCache[smallBufferData]
}

// NewArena returns an Arena without buffers.
func (t *Table) NewArena() *Arena {
	return &Arena{t, bufferCache[chunkData]{slab: &t.chunks}, bufferCache[smallBufferData]{slab: &t.smallBuffers}}
}

// Trim releases the memory of as many free buffers as have not been needed since the last call.
func (a *Arena) Trim() {
	a.chunks.trim(a.table)
	a.smallBuffers.trim(a.table)
}

// bufferCache is a LIFO cache, so the most recently used memory is reused first.
type bufferCache[Data any] struct {
	slab *slab[buffer[Data]]
	free []*buffer[Data]
	// idleCount is the minimum of len(free) since the last trim.
	idleCount int
}

func (c *bufferCache[Data]) allocate(t *Table, owner uint64, start wire.Offset) *Data {
	var allocated *buffer[Data]
	if last := len(c.free) - 1; last >= 0 {
		allocated, c.free, c.idleCount = c.free[last], c.free[:last], min(c.idleCount, last)
	} else {
		t.mutex.Lock()
		allocated = c.slab.allocate(t, func(*buffer[Data]) {})
		t.mutex.Unlock()
	}
	allocated.start, allocated.check = start, owner^uint64(start)
	allocated.setOwner(owner)
	return &allocated.data
}

func (c *bufferCache[Data]) release(released *buffer[Data]) {
	released.setOwner(0)
	c.free = append(c.free, released)
}

// maxTrimCount bounds the time for which a trim blocks the loop.
const maxTrimCount = 4096

// trim releases the buffers with the lowest addresses, which the latest segments usually have. The buffers in
// use thus gather in the other segments, whose huge pages a release would split (journal/gateway-cpu-profile.md).
func (c *bufferCache[Data]) trim(t *Table) {
	slices.SortFunc(c.free, func(a, b *buffer[Data]) int { return cmp.Compare(a.getAddress(), b.getAddress()) })
	idle := c.free[:min(c.idleCount, maxTrimCount)]
	releasePages(t.memory, idle)
	t.mutex.Lock()
	c.slab.free = append(c.slab.free, idle...)
	t.mutex.Unlock()
	c.free = slices.Delete(c.free, 0, len(idle))
	c.idleCount = len(c.free)
}

func (b *buffer[Data]) getAddress() uintptr { return uintptr(unsafe.Pointer(b)) }

// releasePages releases adjacent elements of the sorted buffers together, because a buffer shares its first and last pages.
func releasePages[Data any](memory Memory, buffers []*buffer[Data]) {
	size := unsafe.Sizeof(buffer[Data]{})
	for start, end := 0, 1; start < len(buffers); end++ {
		if end == len(buffers) || buffers[end].getAddress() != buffers[end-1].getAddress()+size {
			memory.ReleasePages(unsafe.Slice((*byte)(unsafe.Pointer(buffers[start])), uintptr(end-start)*size))
			start = end
		}
	}
}
