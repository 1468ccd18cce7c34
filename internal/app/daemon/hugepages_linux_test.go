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

func isHugePage(memory []byte) bool {
	pattern := regexp.MustCompile(fmt.Sprintf(`(?ms)^0*%x-.*?AnonHugePages: +(\d+)`, getAddress(memory)))
	return string(pattern.FindSubmatch(identitytest.RequireValue(os.ReadFile("/proc/self/smaps")))[1]) != "0"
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
