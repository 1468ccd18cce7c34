//go:build !linux && !darwin

package netio

import "time"

// readSuspendedTime returns zero. On Windows the monotonic clock already includes suspends.
func readSuspendedTime() time.Duration { return 0 }
