package netio

import (
	"syscall"
	"time"
)

// HasUnacknowledgedBytes reports whether the peer is known to lack bytes that were written to conn.
func HasUnacknowledgedBytes(conn syscall.Conn) bool {
	var byteCount int
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(fd uintptr) { byteCount, _ = getKernelSendQueueBytes(fd, false) })
	}
	return byteCount > 0
}

// GetSendQueuePollDelay returns the time until the next call of HasUnacknowledgedBytes, which adds about 2% to waitDuration.
func GetSendQueuePollDelay(waitDuration time.Duration) time.Duration {
	return min(max(waitDuration/50, time.Millisecond), 250*time.Millisecond)
}
