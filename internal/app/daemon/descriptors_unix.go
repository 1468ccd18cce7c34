//go:build unix

package daemon

import (
	"math"
	"syscall"
)

// getDescriptorLimit returns the soft limit, which the Go runtime has raised to the hard limit.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
