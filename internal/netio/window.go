package netio

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	minReadWindow = 16 << 10
	// initialReadWindow is for a remote writer. An application, which is near, starts with minReadWindow.
	initialReadWindow = 64 << 10
	maxReadWindow     = 16 << 20
	// A sample of the read rate ends after readSampleInterval, or after maxSampleBytes,
	// which is more than a slow flow reads to fill its own buffer.
	readSampleInterval = 100 * time.Millisecond
	maxSampleBytes     = 256 << 10
	// A window holds the bytes read in batchDuration, up to maxBatchWindow, so that reads are large.
	batchDuration  = 250 * time.Millisecond
	maxBatchWindow = 2 << 20
	// Above fastBatchBytes, a writer sees progress often enough for fastBatchDuration.
	fastBatchBytes    = 80 << 10
	fastBatchDuration = time.Second
	// roundTripsPerWindow lets a window that limits the rate triple, even if half of it is the kernel's overhead.
	roundTripsPerWindow = 6
)

// readWindow is the number of bytes that may wait between a writer and the event loop. It follows the rate
// of reads: a large buffer hides a slow flow's progress from its writer, and a small one limits a fast flow.
type readWindow struct {
	size        int
	sampleBytes int
	sampleStart machine.Time
	// batchLimit grows with the bytes read, because the first reads only fill the reader's own buffer.
	batchLimit int
	// readableSince is zero while no byte waits. backlogDuration is the part of the sample in which bytes waited.
	readableSince   machine.Time
	backlogDuration time.Duration
}

func (w *readWindow) markReadable(now machine.Time) {
	if w.readableSince == 0 {
		w.readableSince = now
	}
}

func (w *readWindow) recordRead(now machine.Time, byteCount int, isDrained bool) {
	if w.updateBacklog(now); w.sampleBytes == 0 {
		w.sampleStart, w.backlogDuration = now, 0
	}
	if w.sampleBytes += byteCount; isDrained {
		w.readableSince = 0
	}
}

func (w *readWindow) updateBacklog(now machine.Time) {
	if w.readableSince != 0 {
		w.backlogDuration, w.readableSince = w.backlogDuration+now.Sub(w.readableSince), now
	}
}

// getNextSize precedes a read, and returns the size that the window should have. getRoundTrip
// returns the round-trip time to the writer, and is called only at the end of a sample.
func (w *readWindow) getNextSize(now machine.Time, getRoundTrip func() time.Duration) int {
	elapsed := now.Sub(w.sampleStart)
	if w.sampleBytes < maxSampleBytes && (elapsed < readSampleInterval || w.sampleBytes < minReadWindow/2) {
		return w.size
	}
	w.updateBacklog(now)
	w.batchLimit = min(w.batchLimit+w.sampleBytes/2, maxBatchWindow)
	size := w.computeSize(elapsed, getRoundTrip())
	w.sampleBytes = 0
	return size
}

func (w *readWindow) computeSize(elapsed, roundTrip time.Duration) int {
	countBytes := func(duration time.Duration, limit int) int {
		return int(min(float64(w.sampleBytes)*duration.Seconds()/elapsed.Seconds(), float64(limit)))
	}
	duration := batchDuration
	if countBytes(batchDuration, maxBatchWindow) > fastBatchBytes {
		duration = fastBatchDuration
	}
	target := max(minReadWindow, countBytes(duration, w.batchLimit), countBytes(roundTripsPerWindow*roundTrip, maxReadWindow))
	if w.backlogDuration < elapsed/2 {
		// The writer limited the rate, so the sample is only a lower bound.
		return max(target, w.size)
	}
	// While the window shrinks, the writer still sees half of the progress.
	return max(target, w.size-w.sampleBytes/2)
}
