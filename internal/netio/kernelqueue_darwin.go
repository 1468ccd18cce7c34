package netio

import (
	"os"

	"golang.org/x/sys/unix"
)

// getKernelSendQueueBytes returns how many bytes written to the TCP socket fd are unacknowledged.
func getKernelSendQueueBytes(fd uintptr, _ bool) (int, error) {
	count, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NWRITE)
	return count, os.NewSyscallError("getsockopt SO_NWRITE", err)
}
