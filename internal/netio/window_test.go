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
	window, now := readWindow{size: initialReadWindow}, machine.Time(time.Hour)
	for _, step := range []struct {
		bytesPerSecond   int
		roundTrip        time.Duration
		minSize, maxSize int
	}{
		{8_000, time.Millisecond, minReadWindow, minReadWindow},
		{10_000_000, 300 * time.Millisecond, 6_000_000, maxReadWindow},
		{1_000_000, 10 * time.Millisecond, 900_000, 1_200_000},
		{160_000, 10 * time.Millisecond, 36_000, 44_000},
	} {
		if runReads(&window, &now, step.bytesPerSecond, step.roundTrip); window.size < step.minSize || window.size > step.maxSize {
			t.Errorf("size = %d after %+v", window.size, step)
		}
	}
}

func TestIdleWriterKeepsItsReadWindow(t *testing.T) {
	window := readWindow{size: initialReadWindow}
	for index := range 100 {
		now := machine.Time(time.Minute) * machine.Time(1+index)
		window.recordRead(now, 5000, true)
		if size := window.getNextSize(now, func() time.Duration { return 0 }); size != initialReadWindow {
			t.Fatalf("size = %d after read %d, expected %d", size, index, initialReadWindow)
		}
	}
}
