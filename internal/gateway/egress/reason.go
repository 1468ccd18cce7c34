package egress

import (
	"errors"
	"os"
	"slices"
	"syscall"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/wire"
)

// Winsock's error codes, which package syscall does not define.
const (
	winsockTooManyOpenFiles   syscall.Errno = 10024
	winsockNetworkUnreachable syscall.Errno = 10051
	winsockNoBufferSpace      syscall.Errno = 10055
	winsockConnectionRefused  syscall.Errno = 10061
)

// reasonPrecedence orders the failures of a target's addresses from least to most informative.
var reasonPrecedence = []wire.Reason{
	wire.ReasonNetworkUnreachable, wire.ReasonNameNotResolved, wire.ReasonResolverFailed, wire.ReasonUserLimit, wire.ReasonHostUnreachable, wire.ReasonEgressDenied,
	wire.ReasonConnectTimeout, wire.ReasonOverloaded, wire.ReasonConnectionRefused,
}

func selectReason(first, second wire.Reason) wire.Reason {
	if slices.Index(reasonPrecedence, first) > slices.Index(reasonPrecedence, second) {
		return first
	}
	return second
}

func classifySocketError(err error) wire.Reason {
	if failure, found := errors.AsType[*os.SyscallError](err); found && failure.Syscall == "bind" && errors.Is(err, syscall.EADDRNOTAVAIL) {
		return wire.ReasonNetworkUnreachable // The source address has been removed.
	}
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case syscall.ECONNREFUSED, winsockConnectionRefused:
		return wire.ReasonConnectionRefused
	case syscall.ECONNRESET:
		return wire.ReasonConnectionReset
	case syscall.ENETUNREACH, syscall.ENETDOWN, syscall.EAFNOSUPPORT, winsockNetworkUnreachable:
		return wire.ReasonNetworkUnreachable
	case syscall.ETIMEDOUT:
		return wire.ReasonConnectTimeout
	case syscall.EACCES, syscall.EPERM:
		return wire.ReasonEgressDenied
	case syscall.EMFILE, syscall.ENFILE, syscall.ENOSPC, winsockTooManyOpenFiles, // descriptors and epoll watches
		syscall.EADDRNOTAVAIL, syscall.EADDRINUSE, syscall.EAGAIN, // ports
		syscall.ENOBUFS, syscall.ENOMEM, winsockNoBufferSpace:
		return wire.ReasonOverloaded
	default:
		return wire.ReasonHostUnreachable
	}
}

func classifyResolverError(err error) wire.Reason {
	switch {
	case err == nil:
		return wire.ReasonNameNotResolved
	case errors.Is(err, dns.ErrQueueFull):
		return wire.ReasonUserLimit
	case classifySocketError(err) == wire.ReasonOverloaded && !errors.Is(err, syscall.EADDRNOTAVAIL):
		// For a UDP socket, EADDRNOTAVAIL means that the host has no address of the server's family.
		return wire.ReasonOverloaded
	default:
		return wire.ReasonResolverFailed
	}
}
