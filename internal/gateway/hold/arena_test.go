package hold

import (
	"math/rand/v2"
	"testing"
	"unsafe"
)

func TestTrimReleasesAdjacentBuffers(t *testing.T) {
	const bufferCount, neededCount = 100, 40
	memory := &testMemory{segmentLimit: -1}
	table, _ := Open(testTime, memory, nil)
	arena := table.NewArena()
	cycleBuffers := func(count int) (buffers []*chunk) {
		for range count {
			buffers = append(buffers, findBuffer(arena.chunks.allocate(table, 1, 0)))
		}
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
			buffers[index].data[0] = 1
			arena.chunks.release(buffers[index])
		}
		return buffers
	}
	buffers := cycleBuffers(bufferCount)
	arena.Trim()
	cycleBuffers(neededCount)
	arena.Trim()
	if expected := (bufferCount - neededCount) * int(unsafe.Sizeof(chunk{})); memory.releasedBytes != expected {
		t.Errorf("%d bytes were released, expected %d", memory.releasedBytes, expected)
	}
	for index, buffer := range buffers {
		if isReleased := buffer.data[0] == 0; isReleased != (index < bufferCount-neededCount) {
			t.Errorf("buffer %d of %d: released %t", index, bufferCount, isReleased)
		}
	}
}
