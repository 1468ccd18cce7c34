//go:build !unix

package localnet

import "errors"

// Pause fails, because this system has no SIGSTOP.
func (n *Node) Pause() error { return errors.ErrUnsupported }

// Resume fails, because this system has no SIGCONT.
func (n *Node) Resume() error { return errors.ErrUnsupported }
