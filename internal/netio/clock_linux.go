package netio

import (
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

// continuousClockID is the monotonic clock that also runs while the system is suspended.
const continuousClockID = unix.CLOCK_BOOTTIME

// GetBootTime returns the machine's start on the clock of Now. No step of the wall clock changes it.
func GetBootTime() machine.Time { return originTime.Add(-initialSuspendedTime) }

// SetBootTime makes Now continue the clock of the process whose GetBootTime returned bootTime. It must precede every call of Now.
func SetBootTime(bootTime machine.Time) { originTime = bootTime.Add(initialSuspendedTime) }
