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

// GetEnd returns the number of bytes read from the socket so far.
func (b *SendBuffer) GetEnd() wire.Offset { return b.end }

// Fill appends at most limit bytes with one vectored socket.Read of up to 1,024
// chunks, and returns its result. It does not read if limit is not positive.
func (b *SendBuffer) Fill(pool *Pool, limit int, socket machine.Socket) (int, error) {
	if limit <= 0 {
		return 0, nil
	}
	vector, offset, end := pool.vector, b.end, b.end+wire.Offset(limit)
	for offset < end && len(vector) < maxVectorLength {
		slice := b.table.reserveSlice(pool, offset, end)
		vector, offset = append(vector, slice), offset+wire.Offset(len(slice))
	}
	count, err := socket.Read(vector)
	pool.recycleVector(vector)
	b.end += wire.Offset(max(count, 0))
	b.table.truncate(pool, b.end, offset)
	return count, err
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
