package netio

import (
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
)

var (
	clockOrigin = time.Now()
	// originTime is the result of Now at clockOrigin.
	originTime = machine.Time(clockOrigin.UnixNano())
	// initialSuspendedTime is the result of readSuspendedTime at clockOrigin.
	initialSuspendedTime = readSuspendedTime()
	// suspendedNanoseconds is the time since clockOrigin that package time's monotonic clock has not counted.
	suspendedNanoseconds atomic.Int64
)

// Now returns the monotonic time of this process. It includes system suspends, during which peers' timeouts keep running.
func Now() machine.Time {
	return originTime.Add(time.Duration(suspendedNanoseconds.Load()) + time.Since(clockOrigin))
}

// suspendDetector adds system suspends to Now. It makes a system call only after a step of the wall clock.
type suspendDetector struct {
	// wallClockLead is the wall clock's advance since clockOrigin minus the monotonic clock's.
	wallClockLead time.Duration
}

func (d *suspendDetector) checkClocks() {
	reading := time.Now()
	d.applyLead(reading.Round(0).Sub(clockOrigin)-reading.Sub(clockOrigin), readSuspendedTime, &suspendedNanoseconds)
}

func (d *suspendDetector) applyLead(wallClockLead time.Duration, readSuspendedTime func() time.Duration, total *atomic.Int64) {
	if (wallClockLead - d.wallClockLead).Abs() < machine.MinPauseDuration {
		return
	}
	d.wallClockLead = wallClockLead
	if previous, current := total.Load(), int64(readSuspendedTime()-initialSuspendedTime); current > previous {
		// This fails only if another loop has added the same suspend.
		total.CompareAndSwap(previous, current)
	}
}
