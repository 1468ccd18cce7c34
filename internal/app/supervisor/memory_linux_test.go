//go:build !portable

package supervisor

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestSegmentsAreAlignedForHugePages(t *testing.T) {
	const segmentCount = 16
	memory := fileMemory(identitytest.RequireValue(unix.MemfdCreate("test", unix.MFD_CLOEXEC)))
	defer unix.Close(int(memory))
	alignedCount := 0
	for index := range segmentCount {
		segment := unsafe.Pointer(identitytest.RequireValue(memory.MapSegment(index)))
		defer func() { _ = unix.MunmapPtr(segment, hold.SegmentSize) }()
		if uintptr(segment)%hold.SegmentSize == 0 {
			alignedCount++
		}
	}
	// Another thread's mapping may take an address first.
	if alignedCount < segmentCount/2 {
		t.Errorf("%d of %d segments are aligned", alignedCount, segmentCount)
	}
}
