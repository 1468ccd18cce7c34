package netio

import "syscall"

// HasUnacknowledgedBytes reports whether the peer is known to lack bytes that were written to conn.
func HasUnacknowledgedBytes(conn syscall.Conn) bool {
	var byteCount int
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(fd uintptr) { byteCount, _ = getKernelSendQueueBytes(fd, false) })
	}
	return byteCount > 0
}
