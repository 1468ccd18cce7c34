package netio

import "golang.org/x/sys/windows"

// takeSocketError returns and clears the pending error of the socket fd.
func takeSocketError(fd uintptr) error {
	const errorOption = 0x1007 // SO_ERROR in ws2def.h
	if code, _ := windows.GetsockoptInt(windows.Handle(fd), windows.SOL_SOCKET, errorOption); code != 0 {
		return windows.Errno(code)
	}
	return nil
}
