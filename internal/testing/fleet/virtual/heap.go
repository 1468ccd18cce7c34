package virtual

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
)

// From minHugePageHostCount hosts, a growing heap uses huge pages up to maxHeapBytesPerHost.
const minHugePageHostCount, maxHeapBytesPerHost = 1000, 512 << 10

// prepareHeap configures the process's heap for config, until restore is called.
func prepareHeap(config *Config) (restore func()) {
	if config.HeapBytes == 0 {
		if hostCount := config.Scenario.Population.RelayCount + config.Scenario.Population.UserCount; hostCount >= minHugePageHostCount {
			allocateHugePages(uint64(hostCount) * maxHeapBytesPerHost)
			debug.FreeOSMemory()
		}
		return func() {}
	}
	// Without a GC percentage, the runtime returns no memory below the limit to the kernel.
	previousPercent, previousLimit := debug.SetGCPercent(-1), debug.SetMemoryLimit(config.HeapBytes)
	commitMemory(allocateHugePages(uint64(config.HeapBytes) / 10 * 9))
	runtime.GC()
	return func() {
		debug.SetGCPercent(previousPercent)
		debug.SetMemoryLimit(previousLimit)
	}
}

// commitMemory writes to every page in parallel. During a step, one page fault would delay all threads.
func commitMemory(memory []byte) {
	var threads sync.WaitGroup
	for part := range slices.Chunk(memory, len(memory)/runtime.GOMAXPROCS(0)+1) {
		threads.Go(func() {
			for offset := 0; offset < len(part); offset += os.Getpagesize() {
				part[offset] = 1
			}
		})
	}
	threads.Wait()
}
