package netio

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// getKernelSendQueueBytes returns how many bytes written to the TCP socket fd are unacknowledged.
func getKernelSendQueueBytes(fd uintptr, writeClosed bool) (int, error) {
	var count int32
	if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCOUTQ, uintptr(unsafe.Pointer(&count))); errno != 0 {
		return 0, os.NewSyscallError("ioctl SIOCOUTQ", errno)
	}
	// The FIN occupies one sequence number, and is acknowledged last.
	if writeClosed && count > 0 {
		count--
	}
	return int(count), nil
}
