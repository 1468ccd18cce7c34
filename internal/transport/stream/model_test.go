package stream

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// content is the stream that every test transfers.
var content = func() []byte {
	data := make([]byte, 40*ChunkSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}()

// memorySocket reads input and records writes, at most limit bytes per call.
type memorySocket struct {
	machine.Socket
	input, output []byte
	limit         int
}

func (s *memorySocket) Read(buffers [][]byte) (int, error) {
	total := 0
	for _, buffer := range buffers {
		total += copy(buffer, s.input[total:min(s.limit, len(s.input))])
	}
	if s.input = s.input[total:]; total == 0 {
		return 0, machine.ErrWouldBlock
	}
	return total, nil
}

func (s *memorySocket) Write(buffers [][]byte) (int, error) {
	total := 0
	for _, buffer := range buffers {
		buffer = buffer[:min(len(buffer), s.limit-total)]
		s.output, total = append(s.output, buffer...), total+len(buffer)
	}
	return total, nil
}

func newRange(start, end int) Range { return Range{wire.Offset(start), wire.Offset(end)} }

// drawOffset favors chunk boundaries.
func drawOffset(t *rapid.T, low, high int) int {
	offset := rapid.IntRange(low, high).Draw(t, "offset")
	if rapid.Bool().Draw(t, "aligned") {
		offset = min(high, (offset/ChunkSize+1)*ChunkSize)
	}
	return offset
}

func setBytes(values []byte, value byte) { copy(values, bytes.Repeat([]byte{value}, len(values))) }

func TestRangeSetMatchesBitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set RangeSet
		model := make([]byte, 200)
		for range 100 {
			start := rapid.IntRange(0, 180).Draw(t, "start")
			end := start + rapid.IntRange(0, 19).Draw(t, "length")
			if expected := !slices.Contains(model[start:end], 0); set.Contains(newRange(start, end)) != expected {
				t.Fatalf("Contains(%d, %d) of %v: expected %v", start, end, set.ranges, expected)
			}
			if rapid.Bool().Draw(t, "add") {
				set.Add(newRange(start, end))
				setBytes(model[start:end], 1)
			} else {
				set.Remove(newRange(start, end))
				setBytes(model[start:end], 0)
			}
			var expected []Range
			for index := 0; index < len(model); index++ {
				if length := bytes.IndexByte(model[index:], 0); length > 0 {
					expected = append(expected, newRange(index, index+length))
					index += length
				}
			}
			if !slices.Equal(set.ranges, expected) {
				t.Fatalf("ranges = %v, expected %v", set.ranges, expected)
			}
		}
	})
}

func TestSendBufferMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var buffer SendBuffer
		pool, socket, start, end := NewPool(), &memorySocket{input: content}, 0, 0
		t.Repeat(map[string]func(*rapid.T){
			"fill": func(t *rapid.T) {
				limit := drawOffset(t, end, len(content)) - end
				socket.limit = drawOffset(t, end, len(content)) - end
				availableBytes := socket.limit + len(content) - len(socket.input) - end
				availableBytes = min(availableBytes, len(content)-end)
				if count, _ := buffer.Fill(pool, limit, socket); count != min(limit, availableBytes) || buffer.HasMore() != (availableBytes > limit) {
					t.Fatalf("Fill(%d) = %d and HasMore = %t with %d bytes available", limit, count, buffer.HasMore(), availableBytes)
				}
				end += min(limit, availableBytes)
			},
			"release": func(t *rapid.T) {
				start = drawOffset(t, start, end)
				buffer.Release(pool, wire.Offset(start))
			},
			"clear": func(*rapid.T) { buffer.Clear(pool); start = end },
			"trim":  func(*rapid.T) { pool.Trim() },
			"": func(t *rapid.T) {
				actual := make([]byte, buffer.GetEnd()-buffer.GetStart())
				if buffer.CopyTo(actual, wire.Offset(start)); !bytes.Equal(actual, content[start:end]) {
					t.Fatalf("content of [%d, %d) differs", start, end)
				}
				expected := 0
				if start < end {
					expected = ((end-1)/ChunkSize - start/ChunkSize + 1) * ChunkSize
				}
				if pool.GetUsedBytes() != int64(expected) || (buffer.table.ring == nil) != (expected == 0) {
					t.Fatalf("used bytes = %d, expected %d", pool.GetUsedBytes(), expected)
				}
			},
		})
	})
}

// checkReceiveBuffer runs random operations. Until a repair symbol is inserted
// the buffer must equal the model; afterwards it must contain it.
func checkReceiveBuffer(t *rapid.T) {
	var buffer ReceiveBuffer
	source, sourcePool := newFullSendBuffer()
	pool, socket, received := NewPool(), &memorySocket{}, make([]byte, len(content)+1)
	released, hasRepair := 0, false
	drawRange := func(t *rapid.T, maxLength int) (int, int) {
		start := drawOffset(t, max(0, int(buffer.GetContiguousEnd())-100), len(content)-1)
		return start, drawOffset(t, start+1, min(len(content), start+maxLength))
	}
	t.Repeat(map[string]func(*rapid.T){
		"insert": func(t *rapid.T) {
			start, end := drawRange(t, 3*ChunkSize)
			if !buffer.Insert(pool, wire.Offset(start), content[start:end]) || !buffer.Contains(newRange(start, end)) {
				t.Fatalf("[%d, %d) was not stored", start, end)
			}
			setBytes(received[start:end], 1)
		},
		"repair": func(t *rapid.T) {
			block, count := newRange(drawRange(t, MaxBlockSymbols*SymbolSize)), rapid.IntRange(1, MaxRepairSymbols).Draw(t, "count")
			symbols := source.EncodeRepair(sourcePool, block, count)
			for index := rapid.IntRange(0, count-1).Draw(t, "index"); index < count; index++ {
				buffer.InsertRepair(pool, block, index, symbols.GetSymbol(index))
			}
			symbols.Release(sourcePool)
			hasRepair = true
		},
		"drain": func(t *rapid.T) {
			socket.limit = rapid.IntRange(0, len(content)).Draw(t, "limit")
			expected := min(socket.limit, int(buffer.GetContiguousEnd())-len(socket.output))
			if count, _ := buffer.Drain(pool, socket); count != expected {
				t.Fatalf("Drain = %d, expected %d", count, expected)
			}
		},
		"release": func(t *rapid.T) {
			released = drawOffset(t, released, len(socket.output))
			buffer.Release(pool, wire.Offset(released))
		},
		"": func(t *rapid.T) {
			heldBytes := 0
			for start := released; start < len(content); start = (start/ChunkSize + 1) * ChunkSize {
				if bytes.IndexByte(received[start:(start/ChunkSize+1)*ChunkSize], 1) >= 0 {
					heldBytes += ChunkSize
				}
			}
			expected := []int{bytes.IndexByte(received, 0), heldBytes, heldBytes}
			actual := []int{int(buffer.GetContiguousEnd()), buffer.GetHeldBytes(), int(pool.GetUsedBytes())}
			if actual[0] < expected[0] || actual[1] != actual[2] || !hasRepair && !slices.Equal(actual, expected) {
				t.Fatalf("contiguous end, held and used bytes = %v, expected %v", actual, expected)
			}
		},
	})
	// Filling only the gaps exposes every stored or reconstructed byte.
	gaps, _ := buffer.outOfOrder.appendGaps(make([]Range, 0, MaxDisjointRanges), Range{buffer.contiguousEnd, buffer.highestEnd})
	highestEnd := int(buffer.GetHighestEnd())
	for _, gap := range gaps {
		buffer.Insert(pool, gap.Start, content[gap.Start:gap.End])
	}
	socket.limit = len(content)
	if _, _ = buffer.Drain(pool, socket); len(socket.output) < highestEnd || !bytes.HasPrefix(content, socket.output) {
		t.Fatalf("the %d drained bytes differ from the first %d sent", len(socket.output), highestEnd)
	}
	if buffer.Clear(pool); pool.GetUsedBytes() != 0 || buffer.table.ring != nil {
		t.Fatalf("%d bytes in use after Clear", pool.GetUsedBytes())
	}
}

func TestReceiveBufferMatchesModel(t *testing.T) { rapid.Check(t, checkReceiveBuffer) }

func FuzzReceiveBuffer(f *testing.F) {
	for seed := range slices.Chunk(content[:4*ChunkSize], ChunkSize) {
		f.Add(seed)
	}
	f.Fuzz(rapid.MakeFuzz(checkReceiveBuffer))
}
