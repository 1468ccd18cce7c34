//go:build !portable

package netio

import (
	"cmp"
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// CheckPeer reports, without reading, whether the peer's FIN has arrived, and the error that has ended conn.
// The kernel reports an error only once, so the caller must keep it.
func CheckPeer(conn *net.TCPConn, _ bool) (hasFIN bool, err error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return false, err
	}
	controlError := rawConn.Control(func(fd uintptr) {
		if code, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR); code != 0 {
			err = unix.Errno(code)
		} else if info, infoError := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); infoError == nil {
			hasFIN = info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_LAST_ACK || info.State == unix.BPF_TCP_CLOSING
			if isPeerSilent(info) {
				err = unix.ETIMEDOUT
			}
		}
	})
	return hasFIN, cmp.Or(controlError, err)
}

// IsResetAfterFIN reports whether err, the first error of a connection, shows that the peer had closed normally.
func IsResetAfterFIN(err error) bool { return errors.Is(err, unix.EPIPE) }
