package stream

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

// Segments arrive in any order, overlap and repeat. After each, exactly the complete frames have been delivered, once.
func TestEachCompleteDatagramIsDeliveredOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var encoded []byte
		var extents []Range
		sizes := rapid.SliceOfN(rapid.IntRange(0, 2*ChunkSize), 1, 12).Draw(t, "sizes")
		for index, size := range sizes {
			start := len(encoded)
			encoded, _ = udpframe.Frame{Host: "a", Port: uint16(index), Payload: content[index:][:size]}.Append(encoded)
			extents = append(extents, newRange(start, len(encoded)))
		}
		var buffer ReceiveBuffer
		var received RangeSet
		pool, deliveryCounts := NewPool(), make([]int, len(sizes))
		for range 40 {
			start := drawOffset(t, 0, len(encoded))
			end, socket := drawOffset(t, start, min(start+ChunkSize, len(encoded))), &memorySocket{limit: 2 * len(encoded)}
			received.Add(newRange(start, end))
			_ = buffer.InsertDatagrams(pool, wire.Offset(start), encoded[start:end], socket)
			reader := udpframe.NewReader(bytes.NewReader(socket.output))
			for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
				if deliveryCounts[frame.Port]++; !bytes.Equal(frame.Payload, content[frame.Port:][:sizes[frame.Port]]) {
					t.Fatalf("the payload of frame %d differs", frame.Port)
				}
			}
			if !slices.EqualFunc(extents, deliveryCounts, func(extent Range, count int) bool { return count <= 1 && received.Contains(extent) == (count == 1) }) {
				t.Fatalf("frames %v were delivered %v times after %v", extents, deliveryCounts, received.ranges)
			}
		}
		if buffer.SkipTo(pool, buffer.GetHighestEnd()); pool.GetUsedBytes() != 0 {
			t.Fatalf("used bytes = %d after SkipTo, expected 0", pool.GetUsedBytes())
		}
	})
}
