package directory

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// deferAccept keeps a connection in the kernel until its ClientHello has arrived, which saves one wakeup.
func deferAccept(listener net.Listener) {
	setTCPOption(listener.(syscall.Conn), unix.TCP_DEFER_ACCEPT, int(handshakeTimeout.Seconds()))
}

// corkSocket lets the end of the last response, the TLS close_notify and the FIN share one segment.
func corkSocket(socket net.Conn) { setTCPOption(socket.(syscall.Conn), unix.TCP_CORK, 1) }

// setTCPOption ignores errors, because its options only save CPU time.
func setTCPOption(socket syscall.Conn, option, value int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) })
	}
}
