package directory

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// corkSocket lets the end of the last response, the TLS close_notify and the FIN share one segment.
// A failure only costs CPU time.
func corkSocket(socket net.Conn) {
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
	}
}
