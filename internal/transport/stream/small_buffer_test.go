package stream

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"lirra.example/lirra/internal/wire"
)

func TestSmallBufferKeepsContentAndNeedsNoChunk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var buffer SendBuffer
		pool, socket, start, end := NewPool(), &memorySocket{input: content}, 0, 0
		fillBuffer := func(t *rapid.T, limit int) {
			socket.limit = rapid.IntRange(0, 2*SmallBufferSize).Draw(t, "available")
			count, _ := buffer.Fill(pool, limit, socket)
			end += count
		}
		t.Repeat(map[string]func(*rapid.T){
			"fill": func(t *rapid.T) { fillBuffer(t, rapid.IntRange(0, 2*SmallBufferSize).Draw(t, "limit")) },
			"acquire": func(t *rapid.T) {
				if room := buffer.AcquireSmallBuffer(pool); room > 0 {
					if fillBuffer(t, rapid.IntRange(1, room).Draw(t, "limit")); pool.GetUsedBytes() > 0 {
						t.Fatalf("used bytes = %d, expected no chunk", pool.GetUsedBytes())
					}
				}
			},
			"release": func(t *rapid.T) {
				start = drawOffset(t, start, end)
				buffer.Release(pool, wire.Offset(start))
			},
			"": func(t *rapid.T) {
				offset := rapid.IntRange(start, end).Draw(t, "offset")
				actual := make([]byte, end-offset)
				if buffer.CopyTo(actual, wire.Offset(offset)); !bytes.Equal(actual, content[offset:end]) {
					t.Fatalf("content of [%d, %d) differs", offset, end)
				}
				if heldBytes := int64(buffer.GetHeldBytes()); heldBytes != pool.GetUsedBytes()+pool.GetSmallBufferBytes() || (heldBytes == 0) != (start == end) {
					t.Fatalf("held bytes = %d for [%d, %d), and the pool counts %d + %d", heldBytes, start, end, pool.GetUsedBytes(), pool.GetSmallBufferBytes())
				}
			},
		})
	})
}
