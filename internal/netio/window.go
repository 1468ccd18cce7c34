package netio

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	minReadWindow     = 16 << 10
	initialReadWindow = 64 << 10
	maxReadWindow     = 16 << 20
	// A window holds the bytes read in readSampleInterval, up to maxBatchWindow, so that reads are large.
	// Below initialReadWindow it holds those of slowWindowDuration.
	readSampleInterval = 100 * time.Millisecond
	maxBatchWindow     = 2 << 20
	slowWindowDuration = time.Second
	// roundTripsPerWindow is the factor by which a window grows while it limits the rate.
	roundTripsPerWindow = 4
)

// readWindow is the number of bytes that may wait between a writer and the event loop. It follows the rate
// of reads: a large buffer hides a slow flow's progress from its writer, and a small one limits a fast flow.
type readWindow struct {
	size        int
	sampleBytes int
	sampleStart machine.Time
	// readableSince is zero while no byte waits. backlogDuration is the part of the sample in which bytes waited.
	readableSince   machine.Time
	backlogDuration time.Duration
}

func (w *readWindow) markReadable(now machine.Time) {
	if w.readableSince == 0 {
		w.readableSince = now
	}
}

// recordRead counts a read of byteCount bytes and returns the size that the window should have.
// getRoundTrip returns the round-trip time to the writer, and is called at most once per sample.
func (w *readWindow) recordRead(now machine.Time, byteCount int, isDrained bool, getRoundTrip func() time.Duration) int {
	w.markReadable(now)
	w.backlogDuration += now.Sub(w.readableSince)
	if w.readableSince = now; isDrained {
		w.readableSince = 0
	}
	size := w.size
	if elapsed := now.Sub(w.sampleStart); elapsed >= readSampleInterval && w.sampleBytes >= minReadWindow/2 {
		size, w.sampleBytes = w.computeSize(elapsed, getRoundTrip()), 0
	}
	if w.sampleBytes == 0 {
		w.sampleStart, w.backlogDuration = now, 0
	}
	w.sampleBytes += byteCount
	return size
}

func (w *readWindow) computeSize(elapsed, roundTrip time.Duration) int {
	countBytes := func(duration time.Duration, limit int) int {
		return int(min(float64(w.sampleBytes)*duration.Seconds()/elapsed.Seconds(), float64(limit)))
	}
	target := max(minReadWindow, countBytes(slowWindowDuration, initialReadWindow),
		countBytes(readSampleInterval, maxBatchWindow), countBytes(roundTripsPerWindow*roundTrip, maxReadWindow))
	if w.backlogDuration < elapsed/2 {
		// The writer limited the rate, so the sample is only a lower bound.
		return max(target, w.size)
	}
	// While the window shrinks, the writer still sees half of the progress.
	return max(target, w.size-w.sampleBytes/2)
}
