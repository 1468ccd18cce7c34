//go:build unix

package netio

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SetResetOnClose selects whether the last close of the TCP socket fd sends a reset, also when the process is killed.
func SetResetOnClose(fd uintptr, resets bool) {
	var linger unix.Linger
	if resets {
		linger.Onoff = 1
	}
	_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &linger)
}

// EnableArrivalTimes makes conn's datagrams come with the control message that ParseArrivalTime reads.
func EnableArrivalTimes(conn *net.UDPConn) {
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
	}
}

// ParseArrivalTime returns when the kernel received the datagram that came with control.
func ParseArrivalTime(control []byte) (arrivalTime time.Time, isKnown bool) {
	if len(control) < unix.SizeofCmsghdr {
		return time.Time{}, false
	}
	var value unix.Timeval
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil || header.Level != unix.SOL_SOCKET || header.Type != unix.SCM_TIMESTAMP || len(data) != int(unsafe.Sizeof(value)) {
		return time.Time{}, false
	}
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&value)), len(data)), data)
	return time.Unix(value.Unix()), true
}
