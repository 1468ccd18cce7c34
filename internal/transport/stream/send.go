package stream

import (
	"fmt"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// SendBuffer holds the unconfirmed bytes [GetStart(), GetEnd()) of one direction
// of a flow. The zero value is empty, and an empty buffer holds no memory.
type SendBuffer struct {
	table chunkTable
	end   wire.Offset
	// small, unless nil, holds all bytes instead of table.
	small *smallBuffer
}

// GetStart returns the offset of the first byte that has not been released.
func (b *SendBuffer) GetStart() wire.Offset { return b.table.start }

// GetEnd returns the number of bytes appended so far.
func (b *SendBuffer) GetEnd() wire.Offset { return b.end }

// GetKnownEnd is GetEnd, plus one if HasMore.
func (b *SendBuffer) GetKnownEnd() wire.Offset {
	if b.table.hasLookahead {
		return b.end + 1
	}
	return b.end
}

// HasMore reports whether a byte is certain to follow GetEnd. That byte occupies no chunk.
func (b *SendBuffer) HasMore() bool { return b.table.hasLookahead }

// Fill appends at most limit bytes with one vectored socket.Read of up to 1,023 chunks. It also reads
// the byte after them, for HasMore. The socket's error is returned only with a count of zero.
func (b *SendBuffer) Fill(pool *Pool, limit int, socket machine.Socket) (int, error) {
	if limit == 0 && b.table.hasLookahead {
		return 0, nil
	}
	b.ensureRoom(pool, limit)
	start := b.end
	if b.table.hasLookahead {
		b.Append(pool, b.table.lookahead[:])
	}
	vector, offset, end := pool.vector, b.end, start+wire.Offset(limit)
	if b.small != nil {
		vector, offset = append(vector, b.small[offset-b.table.start:end-b.table.start]), end
	}
	for offset < end && len(vector) < maxVectorLength-1 {
		slice := b.table.reserveSlice(pool, offset, end)
		vector, offset = append(vector, slice), offset+wire.Offset(len(slice))
	}
	vector = append(vector, b.table.lookahead[:])
	count, err := socket.Read(vector)
	pool.recycleVector(vector)
	b.end += wire.Offset(max(count, 0))
	b.end, b.table.hasLookahead = min(b.end, offset), b.end > offset
	b.table.truncate(pool, b.end, offset)
	if b.end == b.table.start {
		b.freeSmallBuffer(pool)
	}
	if b.end == start {
		return 0, err
	}
	return int(b.end - start), nil
}

// CopyTo fills destination from offset. It panics unless the buffer holds those bytes.
func (b *SendBuffer) CopyTo(destination []byte, offset wire.Offset) {
	if len(destination) > 0 && (offset < b.table.start || offset+wire.Offset(len(destination)) > b.end) {
		panic(fmt.Sprintf("stream: %d bytes at offset %d are outside the send buffer [%d, %d)",
			len(destination), offset, b.table.start, b.end))
	}
	if b.small == nil {
		b.table.read(destination, offset)
	} else if len(destination) > 0 {
		copy(destination, b.small[offset-b.table.start:])
	}
}

// Release discards the bytes below upTo, which is clamped to the buffer.
func (b *SendBuffer) Release(pool *Pool, upTo wire.Offset) {
	if upTo >= b.end {
		b.freeSmallBuffer(pool)
	} else if b.small != nil && upTo > b.table.start {
		copy(b.small[:], b.small[upTo-b.table.start:])
	}
	b.table.release(pool, min(upTo, b.end), b.end)
}

// Clear discards every byte. GetStart then equals GetEnd, which is unchanged.
func (b *SendBuffer) Clear(pool *Pool) { b.Release(pool, b.end) }

// GetHeldBytes returns the size of the buffer's storage.
func (b *SendBuffer) GetHeldBytes() int {
	if b.small != nil {
		return SmallBufferSize
	}
	return int(b.table.chunkCount) * ChunkSize
}

// Append adds data after the last byte.
func (b *SendBuffer) Append(pool *Pool, data []byte) {
	if b.ensureRoom(pool, len(data)); b.small != nil {
		copy(b.small[b.end-b.table.start:], data)
	} else {
		b.table.write(pool, b.end, data)
	}
	b.end += wire.Offset(len(data))
}

// AcquireSmallBuffer lets an empty buffer store bytes without a chunk, and returns how many.
// A Fill with a positive limit must follow. It returns zero if the buffer is not empty.
func (b *SendBuffer) AcquireSmallBuffer(pool *Pool) int {
	if b.end > b.table.start {
		return 0
	}
	b.small = pool.smallBuffers.allocate()
	return SmallBufferSize
}

// ensureRoom moves the bytes to chunks unless addedSize further ones fit the small buffer.
func (b *SendBuffer) ensureRoom(pool *Pool, addedSize int) {
	if size := int(b.end - b.table.start); b.small != nil && size+addedSize > SmallBufferSize {
		b.table.write(pool, b.table.start, b.small[:size])
		b.freeSmallBuffer(pool)
	}
}

func (b *SendBuffer) freeSmallBuffer(pool *Pool) {
	if b.small != nil {
		pool.smallBuffers.free(b.small)
		b.small = nil
	}
}
