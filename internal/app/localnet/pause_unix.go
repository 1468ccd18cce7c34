//go:build unix

package localnet

import "syscall"

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.sendSignal(syscall.SIGCONT) }
