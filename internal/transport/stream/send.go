package stream

import (
	"fmt"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// SendBuffer holds the unconfirmed bytes [GetStart(), GetEnd()) of one direction
// of a flow. The zero value is empty, and an empty buffer holds no memory.
type SendBuffer struct {
	// The bytes from table.start to start are retained for Rewind.
	table      chunkTable
	start, end wire.Offset
	// small, unless nil, holds all bytes instead of table.
	small      *smallBuffer
	smallStart wire.Offset
}

// GetStart returns the offset of the first byte that has not been released.
func (b *SendBuffer) GetStart() wire.Offset { return b.start }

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
		vector, offset = append(vector, b.small[offset-b.smallStart:end-b.smallStart]), end
	}
	for offset < end && len(vector) < maxVectorLength-1 {
		slice := b.table.reserveSlice(pool, offset, end)
		vector, offset = append(vector, slice), offset+wire.Offset(len(slice))
	}
	lookahead := b.reserveLookahead(offset)
	vector = append(vector, lookahead)
	count, err := socket.Read(vector)
	b.table.lookahead[0] = lookahead[0]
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
		copy(destination, b.small[offset-b.smallStart:])
	}
}

// Release discards the bytes below upTo, which is clamped to the buffer.
func (b *SendBuffer) Release(pool *Pool, upTo wire.Offset) {
	b.Advance(upTo)
	b.Discard(pool, upTo)
}

// Advance is Release that retains the bytes until Discard.
func (b *SendBuffer) Advance(upTo wire.Offset) { b.start = max(b.start, min(upTo, b.end)) }

// Discard frees the retained bytes below upTo.
func (b *SendBuffer) Discard(pool *Pool, upTo wire.Offset) {
	if upTo = min(upTo, b.start); upTo == b.end {
		b.freeSmallBuffer(pool)
	}
	b.table.release(pool, upTo, b.end)
}

// Rewind moves the start to offset in either direction, and reports whether the buffer has all bytes from there on.
func (b *SendBuffer) Rewind(offset wire.Offset) bool {
	if offset < b.table.start || offset > b.end {
		return false
	}
	b.start = offset
	return true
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
		copy(b.small[b.end-b.smallStart:], data)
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
	b.allocateSmallBuffer(pool)
	return SmallBufferSize
}

// ensureRoom moves the bytes to chunks unless addedSize further ones fit the small buffer.
func (b *SendBuffer) ensureRoom(pool *Pool, addedSize int) {
	if size := int(b.end - b.smallStart); b.small != nil && size+addedSize > SmallBufferSize {
		b.table.write(pool, b.table.start, b.small[b.table.start-b.smallStart:size])
		b.freeSmallBuffer(pool)
	}
}
