package netio

import "sync"

const (
	chunkSize = 16 << 10
	// pipeCapacity bounds the buffered bytes in each direction of a pipe.
	pipeCapacity = 256 << 10
)

type chunk = [chunkSize]byte

var chunkPool = sync.Pool{New: func() any { return new(chunk) }}

// byteQueue is a FIFO of at most pipeCapacity bytes that holds no memory while
// empty. It is a ring of pooled chunks, with one more than a full queue needs so
// that the head and the tail never share a chunk from opposite ends.
type byteQueue struct {
	chunks     [pipeCapacity/chunkSize + 1]*chunk
	headOffset int
	size       int
}

// write appends as much of data as fits and returns the count.
func (q *byteQueue) write(data []byte) int {
	data = data[:min(len(data), pipeCapacity-q.size)]
	for remaining := data; len(remaining) > 0; {
		offset := q.headOffset + q.size
		slot := &q.chunks[offset/chunkSize%len(q.chunks)]
		if *slot == nil {
			*slot = chunkPool.Get().(*chunk)
		}
		count := copy((*slot)[offset%chunkSize:], remaining)
		remaining = remaining[count:]
		q.size += count
	}
	return len(data)
}

// read moves bytes to buffer and returns the count.
func (q *byteQueue) read(buffer []byte) int {
	buffer = buffer[:min(len(buffer), q.size)]
	for remaining := buffer; len(remaining) > 0; {
		slot := &q.chunks[q.headOffset/chunkSize]
		count := copy(remaining, (*slot)[q.headOffset%chunkSize:])
		remaining = remaining[count:]
		q.size -= count
		q.headOffset = (q.headOffset + count) % (len(q.chunks) * chunkSize)
		if q.size == 0 {
			q.headOffset = 0
		}
		if q.headOffset%chunkSize == 0 {
			chunkPool.Put(*slot)
			*slot = nil
		}
	}
	return len(buffer)
}
