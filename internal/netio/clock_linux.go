package netio

import "golang.org/x/sys/unix"

// continuousClockID is the monotonic clock that also runs while the system is suspended.
const continuousClockID = unix.CLOCK_BOOTTIME
