package stream

import (
	"bytes"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

// DatagramWindow is the distance from the highest received byte at which missing bytes of datagrams are abandoned.
const DatagramWindow = 4 << 20

// InsertDatagrams replaces Insert and Drain for a stream of UDP frames. It writes each frame
// to socket once, when its last missing byte arrives, and drops what socket does not take.
func (b *ReceiveBuffer) InsertDatagrams(pool *Pool, offset wire.Offset, data []byte, socket machine.Socket) (err error) {
	end := offset + wire.Offset(len(data))
	b.SkipTo(pool, end-min(end, DatagramWindow))
	gaps, _ := b.outOfOrder.appendGaps(make([]Range, 0, maxGapCount), Range{max(offset, b.contiguousEnd), end})
	for _, gap := range gaps {
		if !b.store(pool, gap.Start, data[gap.Start-offset:gap.End-offset]) {
			break
		}
		if frames := b.findCompletedFrames(gap); frames.Len() > 1 {
			_, err = b.writeRange(pool, frames, socket)
			if frames.End <= b.contiguousEnd {
				if b.table.getSlice(frames.End-2, frames.End-1)[0] == udpframe.Delimiter {
					frames.End-- // The last delimiter is the first byte of the next frame.
				}
				b.SkipTo(pool, frames.End)
			}
		}
	}
	return err
}

// findCompletedFrames returns the longest range from delimiter to delimiter whose frames all overlap added.
func (b *ReceiveBuffer) findCompletedFrames(added Range) Range {
	received := Range{b.drainedOffset, b.contiguousEnd}
	if added.End > b.contiguousEnd {
		received = b.outOfOrder.ranges[b.outOfOrder.findIndex(added.End)]
	}
	last, found := b.table.findFirstDelimiter(Range{added.End, min(received.End, added.End+udpframe.MaxEncodedSize)})
	if !found {
		if last, found = b.table.findLastDelimiter(added); !found {
			return Range{}
		}
	}
	first, found := b.table.findLastDelimiter(Range{received.Start, added.Start})
	if !found {
		first, _ = b.table.findFirstDelimiter(Range{added.Start, last + 1})
	}
	return Range{first, last + 1}
}

func (t *chunkTable) findFirstDelimiter(r Range) (offset wire.Offset, found bool) {
	for r.Start < r.End {
		slice := t.getSlice(r.Start, r.End)
		if index := bytes.IndexByte(slice, udpframe.Delimiter); index >= 0 {
			return r.Start + wire.Offset(index), true
		}
		r.Start += wire.Offset(len(slice))
	}
	return 0, false
}

func (t *chunkTable) findLastDelimiter(r Range) (offset wire.Offset, found bool) {
	for r.Start < r.End {
		start := max(r.Start, (r.End-1)/ChunkSize*ChunkSize)
		if index := bytes.LastIndexByte(t.getSlice(start, r.End), udpframe.Delimiter); index >= 0 {
			return start + wire.Offset(index), true
		}
		r.End = start
	}
	return 0, false
}

// SkipTo discards the bytes below offset, and ignores those of them that arrive later.
func (b *ReceiveBuffer) SkipTo(pool *Pool, offset wire.Offset) {
	if offset > b.contiguousEnd {
		b.advanceContiguousEnd(Range{b.contiguousEnd, offset})
	}
	b.drainedOffset, b.highestEnd = max(b.drainedOffset, offset), max(b.highestEnd, offset)
	b.Release(pool, b.drainedOffset)
}
