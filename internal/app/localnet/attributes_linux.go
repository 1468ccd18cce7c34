package localnet

import "syscall"

// buildProcessAttributes makes a child die with its parent. Its own process group
// keeps the terminal's SIGINT from it, so that the parent orders the shutdown.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
