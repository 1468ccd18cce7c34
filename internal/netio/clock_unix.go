//go:build linux || darwin

package netio

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSuspendedTime returns the total duration of all system suspends, plus a constant.
func readSuspendedTime() time.Duration {
	var reading unix.Timespec
	if unix.ClockGettime(continuousClockID, &reading) != nil {
		return 0
	}
	return time.Duration(reading.Nano()) - time.Since(clockOrigin)
}
