//go:build unix

package cli

import (
	"math"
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

// getAtomicWriteSize returns the bytes that a Unix socket queues as one buffer. A larger write can fail after its
// first buffer. Linux then returns the count and discards the peer's reset, so that the next read gives EOF.
func getAtomicWriteSize(fd uintptr) int {
	// The limits of unix_stream_sendmsg, which also allows one buffer only half of SO_SNDBUF.
	const maxBufferSize, bufferOverhead = 32 << 10, 64
	address, _ := syscall.Getsockname(int(fd))
	size, err := syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF)
	if _, isUnix := address.(*syscall.SockaddrUnix); !isUnix || err != nil {
		return math.MaxInt
	}
	return max(1, min(maxBufferSize, size/2-bufferOverhead))
}
