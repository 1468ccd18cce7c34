package daemon

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/identity/identitytest"
)

func getAddress(memory []byte) uintptr { return uintptr(unsafe.Pointer(&memory[0])) }

// mapAlignedRange returns a separate mapping of hugePageSize bytes whose first absentPageCount pages are not resident.
func mapAlignedRange(t *testing.T, absentPageCount int) []byte {
	reserved := identitytest.RequireValue(unix.Mmap(-1, 0, 3*hugePageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	t.Cleanup(func() { _ = unix.Munmap(reserved) })
	memory := reserved[hugePageSize-getAddress(reserved)%hugePageSize:][:hugePageSize]
	if err := unix.Mprotect(memory, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	for offset := absentPageCount * basePageSize; offset < hugePageSize; offset += basePageSize {
		memory[offset] = 1
	}
	return memory
}

// mapSharedRange returns a resident mapping of a memfd of hugePageSize bytes.
func mapSharedRange(t *testing.T) []byte {
	memory, fd := mapAlignedRange(t, 0), identitytest.RequireValue(unix.MemfdCreate("test", unix.MFD_CLOEXEC))
	defer unix.Close(fd)
	if err := unix.Ftruncate(fd, hugePageSize); err != nil {
		t.Fatal(err)
	}
	identitytest.RequireValue(unix.MmapPtr(fd, 0, unsafe.Pointer(&memory[0]), hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED))
	for offset := 0; offset < hugePageSize; offset += basePageSize {
		memory[offset] = 1
	}
	return memory
}

func isHugePage(memory []byte) bool {
	pattern := regexp.MustCompile(fmt.Sprintf(`(?ms)^0*%x-.*?AnonHugePages: +(\d+).*?ShmemPmdMapped: +(\d+)`, getAddress(memory)))
	sizes := pattern.FindSubmatch(identitytest.RequireValue(os.ReadFile("/proc/self/smaps")))
	return string(sizes[1]) != "0" || string(sizes[2]) != "0"
}

func TestSharedMemoryBecomesHugePage(t *testing.T) {
	if !isHugePageAdviceNeeded() || unix.Madvise(mapSharedRange(t), unix.MADV_COLLAPSE) != nil {
		t.Skip("the host does not provide huge pages of shared memory on request")
	}
	memory := mapSharedRange(t)
	// A collapse fails while the host has no free huge page, or holds a reference to one of the pages.
	for attemptCount := 0; !isHugePage(memory); attemptCount++ {
		if attemptCount == 10 {
			t.Fatalf("the range is not a huge page after %d passes", attemptCount)
		}
		collapseResidentRanges(t.Context(), map[uintptr]time.Time{})
	}
}

func TestOnlyResidentRangesBecomeHugePages(t *testing.T) {
	if !isHugePageAdviceNeeded() || unix.Madvise(mapAlignedRange(t, 0), unix.MADV_COLLAPSE) != nil {
		t.Skip("the host does not provide transparent huge pages on request")
	}
	dense, sparse := mapAlignedRange(t, maxAbsentPageCount), mapAlignedRange(t, maxAbsentPageCount+1)
	collapseTimes := map[uintptr]time.Time{}
	collapseResidentRanges(t.Context(), collapseTimes)
	if !isHugePage(dense) {
		t.Errorf("a range with %d absent pages is not a huge page", maxAbsentPageCount)
	}
	if isHugePage(sparse) {
		t.Errorf("a range with %d absent pages is a huge page", maxAbsentPageCount+1)
	}
	firstTime := collapseTimes[getAddress(dense)]
	if collapseResidentRanges(t.Context(), collapseTimes); !collapseTimes[getAddress(dense)].Equal(firstTime) {
		t.Error("the second pass collapsed a huge page again")
	}
}
