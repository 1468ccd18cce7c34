//go:build unix

package netio

import (
	"errors"
	"syscall"
)

// WaitForDatagram blocks, without a buffer, until a read of conn would return at once.
func WaitForDatagram(conn syscall.Conn) {
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Read(func(fd uintptr) bool { // The caller's read reports a closed socket.
			_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			return !errors.Is(err, syscall.EAGAIN)
		})
	}
}
