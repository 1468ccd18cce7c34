//go:build !portable

package netio

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// openProtectedSocket is openSocket followed by LoopConfig.ProtectSocket.
func (l *Loop) openProtectedSocket(ip netip.Addr, socketType int) (fd, family int, err error) {
	if fd, family, err = openSocket(ip, socketType); err == nil && l.config.ProtectSocket != nil {
		if err = l.config.ProtectSocket(uintptr(fd)); err != nil {
			_ = unix.Close(fd)
		}
	}
	return fd, family, err
}
