package stream

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lirra.example/lirra/internal/wire"
)

func newFullSendBuffer() (*SendBuffer, *Pool) {
	buffer, pool := &SendBuffer{}, NewPool()
	_, _ = buffer.Fill(pool, len(content), &memorySocket{input: content, limit: len(content)})
	return buffer, pool
}

func TestOneRepairSymbolRestoresEachLostPacket(t *testing.T) {
	source, sourcePool := newFullSendBuffer()
	pool := NewPool()
	rapid.Check(t, func(t *rapid.T) {
		start := rapid.IntRange(0, 2*ChunkSize).Draw(t, "start")
		end := start + MaxBlockSymbols*SymbolSize - rapid.IntRange(0, MaxBlockSymbols*SymbolSize-1).Draw(t, "deficit")
		packetSize := SymbolSize - rapid.IntRange(0, 300).Draw(t, "headerSize")
		packets := slices.Collect(slices.Chunk(content[start:end], packetSize))
		lost := rapid.SliceOfNDistinct(rapid.IntRange(0, len(packets)-1), 1, MaxRepairSymbols, rapid.ID).Draw(t, "lost")
		indexes := rapid.SliceOfNDistinct(rapid.IntRange(0, MaxRepairSymbols-1), len(lost), len(lost), rapid.ID).Draw(t, "indexes")
		var buffer ReceiveBuffer
		buffer.Insert(pool, 0, content[:start])
		var arrivals []func()
		for index, packet := range packets {
			if !slices.Contains(lost, index) {
				arrivals = append(arrivals, func() { buffer.Insert(pool, wire.Offset(start+index*packetSize), packet) })
			}
		}
		for _, index := range indexes {
			arrivals = append(arrivals, func() {
				// Each symbol comes from an encoding with a different count.
				symbols := source.EncodeRepair(sourcePool, newRange(start, end), index+1)
				buffer.InsertRepair(pool, newRange(start, end), index, symbols.GetSymbol(index))
				symbols.Release(sourcePool)
			})
		}
		for _, deliver := range rapid.Permutation(arrivals).Draw(t, "order") {
			deliver()
		}
		socket := &memorySocket{limit: end}
		if _, _ = buffer.Drain(pool, socket); !bytes.Equal(socket.output, content[:end]) {
			t.Fatalf("the %d drained bytes differ from the %d sent", len(socket.output), end)
		}
		if buffer.Release(pool, wire.Offset(end)); pool.GetUsedBytes() != 0 {
			t.Fatalf("%d bytes in use after Release", pool.GetUsedBytes())
		}
	})
}

func TestInsertRefusesTooManyRanges(t *testing.T) {
	var buffer ReceiveBuffer
	pool := NewPool()
	for index := range MaxDisjointRanges {
		if !buffer.Insert(pool, wire.Offset(3*index+3), content[:1]) {
			t.Fatalf("range %d was refused", index)
		}
	}
	if buffer.Insert(pool, 10*ChunkSize, content[:1]) || buffer.GetHeldBytes() != ChunkSize {
		t.Error("a range beyond MaxDisjointRanges was stored")
	}
	if !buffer.Insert(pool, 4, content[:1]) || !buffer.Insert(pool, 0, content[:1]) {
		t.Error("an insertion that adds no range was refused")
	}
	if buffer.Clear(pool); pool.GetUsedBytes() != 0 {
		t.Errorf("%d bytes in use after Clear", pool.GetUsedBytes())
	}
}

func TestInsertRepairIgnoresUnusableSymbols(t *testing.T) {
	var buffer ReceiveBuffer
	pool, symbol, block := NewPool(), content[:SymbolSize], newRange(100, 9000)
	consume := func(end int) {
		buffer.Insert(pool, 0, content[:end])
		_, _ = buffer.Drain(pool, &memorySocket{limit: end})
		buffer.Release(pool, wire.Offset(end))
	}
	consume(100)
	for _, invalid := range []Range{{99, 9000}, {200, 200}, {300, 200}, {100, 101 + MaxBlockSymbols*SymbolSize}} {
		buffer.InsertRepair(pool, invalid, 0, symbol)
	}
	buffer.InsertRepair(pool, block, -1, symbol)
	buffer.InsertRepair(pool, block, MaxRepairSymbols, symbol)
	buffer.InsertRepair(pool, block, 0, symbol[1:])
	if buffer.GetHeldBytes() != 0 {
		t.Fatalf("invalid symbols occupy %d bytes", buffer.GetHeldBytes())
	}
	for index := range 4 * MaxPendingBlocks {
		buffer.InsertRepair(pool, newRange(100+index/2, 9000), 0, symbol)
	}
	if buffer.GetHeldBytes() != MaxPendingBlocks*SymbolSize {
		t.Fatalf("held bytes = %d, expected one symbol of each of %d blocks", buffer.GetHeldBytes(), MaxPendingBlocks)
	}
	if consume(200); pool.GetUsedBytes() != 0 {
		t.Fatalf("%d bytes in use after releasing past every block's start", pool.GetUsedBytes())
	}
}

func TestTrimKeepsRecentlyUsedChunks(t *testing.T) {
	buffer, pool := newFullSendBuffer()
	buffer.Clear(pool)
	pool.Trim()
	_, _ = buffer.Fill(pool, 3*ChunkSize, &memorySocket{})
	for _, expected := range []int{3, 0} {
		if pool.Trim(); len(pool.chunks.items) != expected {
			t.Fatalf("free chunk count = %d, expected %d", len(pool.chunks.items), expected)
		}
	}
}

// newTransfer returns a function that moves 44 packets in reverse order, of which
// the first lostCount are lost and repaired.
func newTransfer(lostCount int) func() {
	const packetCount, packetSize = 44, 1150
	var sender SendBuffer
	var receiver ReceiveBuffer
	pool, socket, packet := NewPool(), &memorySocket{limit: packetCount * packetSize}, make([]byte, packetSize)
	return func() {
		socket.input, socket.output = content, socket.output[:0]
		_, _ = sender.Fill(pool, 8*ChunkSize, socket)
		block := Range{sender.GetStart(), sender.GetEnd()}
		for index := packetCount - 1; index >= lostCount; index-- {
			offset := block.Start + wire.Offset(index*packetSize)
			sender.CopyTo(packet, offset)
			receiver.Insert(pool, offset, packet)
		}
		if lostCount > 0 {
			symbols := sender.EncodeRepair(pool, block, lostCount)
			for index := range lostCount {
				receiver.InsertRepair(pool, block, index, symbols.GetSymbol(index))
			}
			symbols.Release(pool)
		}
		_, _ = receiver.Drain(pool, socket)
		receiver.Release(pool, block.End)
		sender.Release(pool, block.End)
	}
}

func TestTransferDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(100, newTransfer(0)); count != 0 {
		t.Fatalf("allocations per transfer = %v, expected 0", count)
	}
}

func BenchmarkTransfer50KB(b *testing.B) {
	for name, lostCount := range map[string]int{"lossless": 0, "repair4": 4} {
		b.Run(name, func(b *testing.B) {
			transfer := newTransfer(lostCount)
			for b.Loop() {
				transfer()
			}
		})
	}
}
