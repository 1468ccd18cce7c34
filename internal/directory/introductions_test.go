package directory

import (
	"runtime"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

func TestIntroductionQueueIsBoundedAndEmptiesAtOnce(t *testing.T) {
	queue := &new(CellCache).findOrCreate(1).introductions
	for range 2 {
		for index := range introductionCapacity + 1 {
			if isAdded := queue.addIntroduction(discovery.Introduction{}); isAdded != (index < introductionCapacity) || len(queue.ready) != 1 {
				t.Fatalf("addition %d returned %t with %d signals", index, isAdded, len(queue.ready))
			}
		}
		if count := len(queue.takePending()); count != introductionCapacity || len(queue.ready) != 0 {
			t.Fatalf("took %d introductions and left %d signals, expected %d and 0", count, len(queue.ready), introductionCapacity)
		}
	}
}

func TestEmptyCellAllocatesLittleMemory(t *testing.T) {
	const cellCount, maxCellSize = 1200, 4 << 10
	var cells CellCache
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for id := range wire.GatewayID(cellCount) {
		cells.findOrCreate(id)
	}
	runtime.ReadMemStats(&after)
	if size := (after.TotalAlloc - before.TotalAlloc) / cellCount; size > maxCellSize {
		t.Errorf("an empty cell allocates %d bytes, expected at most %d", size, maxCellSize)
	}
}
