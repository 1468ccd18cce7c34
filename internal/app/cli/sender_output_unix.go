//go:build unix

package cli

import "syscall"

// shutDownWriting has no effect unless fd is a socket.
func shutDownWriting(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) }
