//go:build unix && (!linux || portable)

package netio

import "golang.org/x/sys/unix"

// takeSocketError returns and clears the pending error of the socket fd.
func takeSocketError(fd uintptr) error {
	if code, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR); code != 0 {
		return unix.Errno(code)
	}
	return nil
}
