//go:build unix

package localnet

import (
	"fmt"
	"syscall"
)

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.sendSignal(syscall.SIGSTOP) }

func (n *Node) sendSignal(signal syscall.Signal) error {
	pid := n.GetServingPID()
	if pid == 0 {
		return fmt.Errorf("%s is not running", n.Name)
	}
	return syscall.Kill(pid, signal)
}

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.sendSignal(syscall.SIGCONT) }
