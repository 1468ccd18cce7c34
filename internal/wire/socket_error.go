package wire

import (
	"errors"
	"os"
	"syscall"
)

// Winsock's error codes, which package syscall does not define.
const (
	winsockTooManyOpenFiles   syscall.Errno = 10024
	winsockNetworkUnreachable syscall.Errno = 10051
	winsockNoBufferSpace      syscall.Errno = 10055
	winsockConnectionRefused  syscall.Errno = 10061
)

// ClassifySocketError returns the reason for a failure to open or connect a socket.
func ClassifySocketError(err error) Reason {
	if failure, found := errors.AsType[*os.SyscallError](err); found && failure.Syscall == "bind" && errors.Is(err, syscall.EADDRNOTAVAIL) {
		return ReasonNetworkUnreachable // The source address has been removed.
	}
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case syscall.ECONNREFUSED, winsockConnectionRefused:
		return ReasonConnectionRefused
	case syscall.ECONNRESET:
		return ReasonConnectionReset
	case syscall.ENETUNREACH, syscall.ENETDOWN, syscall.EAFNOSUPPORT, winsockNetworkUnreachable:
		return ReasonNetworkUnreachable
	case syscall.ETIMEDOUT:
		return ReasonConnectTimeout
	case syscall.EACCES, syscall.EPERM:
		return ReasonEgressDenied
	case syscall.EMFILE, syscall.ENFILE, syscall.ENOSPC, winsockTooManyOpenFiles, // descriptors and epoll watches
		syscall.EADDRNOTAVAIL, syscall.EADDRINUSE, syscall.EAGAIN, // ports
		syscall.ENOBUFS, syscall.ENOMEM, winsockNoBufferSpace:
		return ReasonOverloaded
	default:
		return ReasonHostUnreachable
	}
}
