//go:build !amd64

package prefetch

import "unsafe"

// loadRange uses ordinary loads, which the processor overlaps. The result keeps the compiler from removing them.
//
//go:noinline
//go:norace
func loadRange(address unsafe.Pointer, byteCount uintptr) (sum byte) {
	const cacheLineSize = 64
	for offset := uintptr(0); offset < byteCount; offset += cacheLineSize {
		sum += *(*byte)(unsafe.Add(address, offset))
	}
	return sum
}
