package virtual

import "golang.org/x/sys/unix"

// allocateHugePages returns byteCount bytes of heap, up to three quarters of the machine's memory, that use
// transparent huge pages. The runtime keeps the address range after it is freed, and the kernel keeps the advice.
func allocateHugePages(byteCount uint64) []byte {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return nil
	}
	memory := make([]byte, min(byteCount, uint64(info.Totalram)*uint64(info.Unit)/4*3)) //nolint:unconvert // Totalram has 32 bits on some architectures.
	// Without transparent huge pages the call fails, and the simulation is only slower.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	return memory
}
