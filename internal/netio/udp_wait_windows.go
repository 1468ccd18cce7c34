package netio

import "syscall"

// WaitForDatagram blocks, without a buffer, until a read of conn would return at once.
func WaitForDatagram(conn syscall.Conn) {
	if rawConn, err := conn.SyscallConn(); err == nil {
		// Between two calls, package net itself peeks with an empty buffer.
		callCount := 0
		_ = rawConn.Read(func(uintptr) bool { // The caller's read reports a closed socket.
			callCount++
			return callCount > 1
		})
	}
}
