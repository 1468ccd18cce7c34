package daemon

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	basePageSize = 4 << 10
	// pageMapEntrySize is the number of bytes per base page in /proc/self/pagemap.
	pageMapEntrySize = 8
	// maxAbsentPageCount bounds the memory that one collapse adds to a sixteenth of its range.
	maxAbsentPageCount = hugePageSize / basePageSize / 16
	collapseInterval   = 3 * time.Second
	// recollapseInterval covers a huge page that was split and refilled between two passes.
	// A redundant MADV_COLLAPSE interrupts all cores.
	recollapseInterval = time.Minute
	// collapsePauseFactor limits collapses, which block the process's page faults, to a tenth of the time.
	collapsePauseFactor = 9
)

// maintainHugePages moves resident memory to transparent huge pages until ctx ends, which saves TLB misses
// (journal/gateway-cpu.md). MADV_HUGEPAGE would also refill the ranges that the runtime has released.
func maintainHugePages(ctx context.Context) {
	collapseTimes := map[uintptr]time.Time{}
	for ticks := time.Tick(collapseInterval); isHugePageAdviceNeeded(); collapseResidentRanges(ctx, collapseTimes) {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// isHugePageAdviceNeeded is false if the host uses transparent huge pages always or never.
func isHugePageAdviceNeeded() bool {
	mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && bytes.Contains(mode, []byte("[madvise]")) && os.Getpagesize() == basePageSize
}

// collapseResidentRanges records its attempts by address in collapseTimes. It ignores
// failures, which only cost CPU time. MADV_COLLAPSE needs Linux 6.1.
func collapseResidentRanges(ctx context.Context, collapseTimes map[uintptr]time.Time) {
	// Unlike mincore, this file needs no entry in a service's system call filter.
	pageMap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return
	}
	defer pageMap.Close()
	entries := make([]byte, hugePageSize/basePageSize*pageMapEntrySize)
	var mappings []*procfs.ProcMap
	if self, err := procfs.Self(); err == nil {
		mappings, _ = self.ProcMaps()
	}
	for _, mapping := range mappings {
		if !mapping.Perms.Write || mapping.Inode != 0 && !mapping.Perms.Shared {
			continue
		}
		for index := (mapping.StartAddr-1)/hugePageSize + 1; index < mapping.EndAddr/hugePageSize && ctx.Err() == nil; index++ {
			address := index * hugePageSize
			absentCount := countAbsentPages(pageMap, address, entries)
			if absentCount > maxAbsentPageCount || absentCount == 0 && time.Since(collapseTimes[address]) < recollapseInterval {
				continue
			}
			collapseTimes[address] = time.Now()
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageSize, unix.MADV_COLLAPSE)
			time.Sleep(min(collapsePauseFactor*time.Since(collapseTimes[address]), time.Second))
		}
	}
}

// countAbsentPages returns the number of base pages that are not resident in the hugePageSize bytes at address. It overwrites entries.
func countAbsentPages(pageMap *os.File, address uintptr, entries []byte) (absentCount int) {
	const presentFlag = 1 << 63
	clear(entries)
	_, _ = pageMap.ReadAt(entries, int64(address/basePageSize*pageMapEntrySize)) // After a failure, all pages count as absent.
	for entry := range slices.Chunk(entries, pageMapEntrySize) {
		if binary.NativeEndian.Uint64(entry)&presentFlag == 0 {
			absentCount++
		}
	}
	return absentCount
}
