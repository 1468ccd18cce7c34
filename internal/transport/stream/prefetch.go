package stream

import (
	"lirra.example/lirra/internal/prefetch"
	"lirra.example/lirra/internal/wire"
)

// PrefetchSegment loads the bytes of a segment at offset, as far as the buffer has them in one chunk.
func (b *SendBuffer) PrefetchSegment(offset wire.Offset) {
	if b.small == nil && offset >= b.table.start && offset < b.end {
		prefetch.LoadElements(b.table.getSlice(offset, min(b.end, offset+wire.MaxSegmentSize)))
	}
}
