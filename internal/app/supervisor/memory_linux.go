//go:build !portable

package supervisor

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/gateway/hold"
)

// fileMemory implements hold.Memory on the descriptor of a memfd.
type fileMemory int

func (m fileMemory) CountSegments() int {
	var status unix.Stat_t
	_ = unix.Fstat(int(m), &status) // A failure makes the table empty.
	return int(status.Size / hold.SegmentSize)
}

func (m fileMemory) MapSegment(index int) (*hold.Segment, error) {
	offset := int64(index) * hold.SegmentSize
	if index >= m.CountSegments() {
		if err := unix.Ftruncate(int(m), offset+hold.SegmentSize); err != nil {
			return nil, fmt.Errorf("extend the table of flows to %d segments: %w", index+1, err)
		}
	}
	address, err := unix.MmapPtr(int(m), offset, findAlignedAddress(), hold.SegmentSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map segment %d of the table of flows: %w", index, err)
	}
	return (*hold.Segment)(address), nil
}

// findAlignedAddress returns a hint for mmap at which a segment can become one huge page, or nil.
func findAlignedAddress() unsafe.Pointer {
	start, err := unix.MmapPtr(-1, 0, nil, 2*hold.SegmentSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	_ = unix.MunmapPtr(start, 2*hold.SegmentSize) // After a failure, mmap ignores the hint.
	return unsafe.Add(start, hold.SegmentSize-uintptr(start)%hold.SegmentSize)
}

func (m fileMemory) Truncate() error {
	return os.NewSyscallError("ftruncate", unix.Ftruncate(int(m), 0))
}

func (fileMemory) ReleasePages(data []byte) {
	pageSize := os.Getpagesize()
	skippedBytes := int(-uintptr(unsafe.Pointer(unsafe.SliceData(data))) % uintptr(pageSize))
	if size := (len(data) - skippedBytes) / pageSize * pageSize; size > 0 {
		_ = unix.Madvise(data[skippedBytes:][:size], unix.MADV_REMOVE) // A failure only keeps the memory.
	}
}
