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
	start := b.end
	if b.table.hasLookahead {
		b.Append(pool, b.table.lookahead[:])
	}
	vector, offset, end := pool.vector, b.end, start+wire.Offset(limit)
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
	b.table.read(destination, offset)
}

// Release discards the bytes below upTo, which is clamped to the buffer.
func (b *SendBuffer) Release(pool *Pool, upTo wire.Offset) {
	b.table.release(pool, min(upTo, b.end), b.end)
}

// Clear discards every byte. GetStart then equals GetEnd, which is unchanged.
func (b *SendBuffer) Clear(pool *Pool) { b.Release(pool, b.end) }

// GetHeldBytes returns the size of the buffer's chunks.
func (b *SendBuffer) GetHeldBytes() int { return int(b.table.chunkCount) * ChunkSize }

// Append adds data after the last byte.
func (b *SendBuffer) Append(pool *Pool, data []byte) {
	b.table.write(pool, b.end, data)
	b.end += wire.Offset(len(data))
}
