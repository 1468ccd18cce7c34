package stream

import "lirra.example/lirra/internal/wire"

// Store keeps the bytes of one SendBuffer where they outlive the process. Each call precedes the read that fills its result.
type Store interface {
	// AllocateChunk returns the chunk for the bytes from start to the next multiple of ChunkSize, each at its offset modulo ChunkSize.
	AllocateChunk(start wire.Offset) *[ChunkSize]byte
	FreeChunk(chunk *[ChunkSize]byte)
	// AllocateSmallBuffer returns the storage of all bytes from start on. Until it is freed, it takes precedence over the chunks.
	AllocateSmallBuffer(start wire.Offset) *[SmallBufferSize]byte
	FreeSmallBuffer(buffer *[SmallBufferSize]byte)
	// ReserveLookahead returns the storage of the one byte at offset. The previous such byte, if it was read, is in the buffer by then.
	ReserveLookahead(offset wire.Offset) []byte
}

// StoredBytes is the content of a Store: the bytes from Start to End, and perhaps one more.
type StoredBytes struct {
	Start, End wire.Offset
	// Chunks begins with the chunk of Start. It is empty if Small has the bytes from SmallStart on.
	Chunks       []*[ChunkSize]byte
	Small        *[SmallBufferSize]byte
	SmallStart   wire.Offset
	Lookahead    byte
	HasLookahead bool
}

// Restore makes an unused buffer hold stored, and keep all further bytes in store.
func (b *SendBuffer) Restore(pool *Pool, store Store, stored StoredBytes) {
	*b = SendBuffer{
		table: chunkTable{store: store, start: stored.Start, lookahead: [1]byte{stored.Lookahead}, hasLookahead: stored.HasLookahead},
		start: stored.Start, end: stored.End, small: (*smallBuffer)(stored.Small), smallStart: stored.SmallStart,
	}
	if b.small != nil {
		pool.smallBuffers.usedCount++
	}
	for index, data := range stored.Chunks {
		*b.table.reserveSlot(pool, stored.Start/ChunkSize+wire.Offset(index)) = (*chunk)(data)
		b.table.chunkCount++
		pool.chunks.usedCount++
	}
}

// GetStore returns the argument of Restore, or nil.
func (b *SendBuffer) GetStore() Store { return b.table.store }

// DropStore makes GetStore return nil. The buffer must be empty.
func (b *SendBuffer) DropStore() { b.table.store = nil }

func (t *chunkTable) allocateChunk(pool *Pool, start wire.Offset) *chunk {
	if t.store == nil {
		return pool.chunks.allocate()
	}
	pool.chunks.usedCount++
	return (*chunk)(t.store.AllocateChunk(start))
}

func (t *chunkTable) freeChunk(pool *Pool, freed *chunk) {
	if t.store == nil {
		pool.chunks.free(freed)
		return
	}
	pool.chunks.usedCount--
	t.store.FreeChunk((*[ChunkSize]byte)(freed))
}

func (b *SendBuffer) allocateSmallBuffer(pool *Pool) {
	if b.smallStart = b.end; b.table.store == nil {
		b.small = pool.smallBuffers.allocate()
		return
	}
	pool.smallBuffers.usedCount++
	b.small = (*smallBuffer)(b.table.store.AllocateSmallBuffer(b.end))
}

func (b *SendBuffer) freeSmallBuffer(pool *Pool) {
	switch {
	case b.small == nil:
	case b.table.store == nil:
		pool.smallBuffers.free(b.small)
	default:
		pool.smallBuffers.usedCount--
		b.table.store.FreeSmallBuffer((*[SmallBufferSize]byte)(b.small))
	}
	b.small = nil
}

// reserveLookahead returns the storage of the byte at offset.
func (b *SendBuffer) reserveLookahead(offset wire.Offset) []byte {
	if b.table.store == nil {
		return b.table.lookahead[:]
	}
	return b.table.store.ReserveLookahead(offset)
}
