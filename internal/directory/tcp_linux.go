package directory

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// corkSocket lets the end of the last response, the TLS close_notify and the FIN share one segment.
// A failure only costs CPU time.
func corkSocket(socket net.Conn) {
	useDescriptor(socket.(syscall.Conn), func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
}

// getInputAge returns the time since the kernel received the socket's last data, or zero if that is unknown.
func getInputAge(socket net.Conn) (age time.Duration) {
	useDescriptor(socket.(syscall.Conn), func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}

// useDescriptor calls use unless socket is closed.
func useDescriptor(socket syscall.Conn, use func(descriptor int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}
