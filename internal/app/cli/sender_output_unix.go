//go:build unix

package cli

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// shutDownWriting has no effect unless fd is a socket.
func shutDownWriting(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) }

// hasIPPeer reports whether fd is a socket whose connection to an IP address has not ended.
func hasIPPeer(fd uintptr) bool {
	switch address, _ := syscall.Getpeername(int(fd)); address.(type) {
	case *syscall.SockaddrInet4, *syscall.SockaddrInet6:
		return true
	default:
		return false
	}
}

func hasHangup(fd uintptr) bool {
	descriptors := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
	_, _ = unix.Poll(descriptors, 0)
	return descriptors[0].Revents&unix.POLLHUP != 0
}
