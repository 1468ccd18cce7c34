//go:build !linux

package localnet

import "syscall"

// buildProcessAttributes returns the defaults: only Linux has a parent-death signal.
func buildProcessAttributes() *syscall.SysProcAttr { return nil }
