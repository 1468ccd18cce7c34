package netio

import (
	"errors"
	"net"
	"time"
)

const acknowledgmentPollInterval = 50 * time.Millisecond

// WaitUntilAcknowledged returns once the peer's TCP has all written bytes, or conn has failed or been closed. No Write may be in progress.
func WaitUntilAcknowledged(conn *net.TCPConn, isWriteClosed bool) error {
	rawConn, err := conn.SyscallConn()
	for count := 0; err == nil; time.Sleep(acknowledgmentPollInterval) {
		controlError := rawConn.Control(func(fd uintptr) { count, err = getKernelSendQueueBytes(fd, isWriteClosed) })
		if err = errors.Join(controlError, err); err != nil || count == 0 {
			break
		}
		_, err = CheckPeer(conn, !isWriteClosed)
	}
	return err
}
