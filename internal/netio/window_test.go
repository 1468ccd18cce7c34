package netio

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

// runReads drains a full window for 3 minutes, at bytesPerSecond or one window per roundTrip, whichever is less.
func runReads(window *readWindow, now *machine.Time, bytesPerSecond int, roundTrip time.Duration) {
	readSize := window.size
	for end := now.Add(3 * time.Minute); *now < end; {
		window.markReadable(now.Add(roundTrip))
		*now = now.Add(max(roundTrip, time.Duration(readSize)*time.Second/time.Duration(bytesPerSecond)))
		readSize, window.size = window.size, window.getNextSize(*now, func() time.Duration { return roundTrip })
		window.recordRead(*now, readSize, true)
	}
}

func TestReadWindowFollowsTheRate(t *testing.T) {
	window, now := newReadWindow(initialReadWindow), machine.Time(time.Hour)
	for _, step := range []struct {
		bytesPerSecond   int
		roundTrip        time.Duration
		minSize, maxSize int
	}{
		{8_000, time.Millisecond, minReadWindow, minReadWindow},
		{10_000_000, 300 * time.Millisecond, 6_000_000, maxReadWindow},
		{1_000_000, 10 * time.Millisecond, fastReadWindow, fastReadWindow},
		{160_000, 10 * time.Millisecond, 36_000, 44_000},
	} {
		if runReads(&window, &now, step.bytesPerSecond, step.roundTrip); window.size < step.minSize || window.size > step.maxSize {
			t.Errorf("size = %d after %+v", window.size, step)
		}
	}
}

func TestIdleWriterKeepsItsReadWindow(t *testing.T) {
	window := newReadWindow(initialReadWindow)
	for index := range 100 {
		now := machine.Time(time.Minute) * machine.Time(1+index)
		window.recordRead(now, 5000, true)
		if size := window.getNextSize(now, func() time.Duration { return 0 }); size != initialReadWindow {
			t.Fatalf("size = %d after read %d, expected %d", size, index, initialReadWindow)
		}
	}
}

func TestOnlyALongBurstMakesAFlowFast(t *testing.T) {
	for burstBytes, expected := range map[int]int{128 << 10: minReadWindow, 320 << 10: fastReadWindow} {
		window, now := newReadWindow(minReadWindow), machine.Time(time.Hour)
		for range burstBytes / minReadWindow {
			now = now.Add(100 * time.Microsecond)
			window.recordRead(now, minReadWindow, true)
		}
		if size := window.getNextSize(now, func() time.Duration { return 0 }); size != expected {
			t.Errorf("size = %d after a burst of %d bytes, expected %d", size, burstBytes, expected)
		}
	}
}
