package netio

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	minReadWindow    = 8 << 10
	minReceiveBuffer = 16 << 10
	// initialReadWindow is for a remote writer. An application, which is near, starts with minReadWindow.
	initialReadWindow = 64 << 10
	// fastReadWindow is the most that SO_RCVBUF can set with the default net.core.rmem_max.
	fastReadWindow = 416 << 10
	maxReadWindow  = 16 << 20
	// A flow is fast while its reads are fastBurstDuration ahead of fastBytesPerSecond,
	// which drains the largest default send buffer of a writer in 8 s.
	fastBytesPerSecond = 512 << 10
	fastBurstDuration  = 500 * time.Millisecond
	readSampleInterval = 100 * time.Millisecond
	// Up to its first size, a window holds the bytes read in batchDuration, so that segments arrive in batches.
	batchDuration = 250 * time.Millisecond
	// roundTripsPerWindow lets a window that limits the rate triple, even if half of it is the kernel's overhead.
	roundTripsPerWindow = 6
)

// readWindow is the number of bytes that a writer may send to the event loop at once. It follows the rate
// of reads: a large window hides a slow flow's progress from its writer, and a small one limits a fast flow.
type readWindow struct {
	size, firstSize int
	sampleBytes     int
	sampleStart     machine.Time
	// fastRateEnd is when reads at fastBytesPerSecond would have caught up.
	fastRateEnd machine.Time
	// readableSince is zero while no byte waits. backlogDuration is the part of the sample in which bytes waited.
	readableSince   machine.Time
	backlogDuration time.Duration
}

func newReadWindow(size int) readWindow { return readWindow{size: size, firstSize: size} }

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
	duration := time.Duration(byteCount) * time.Second / fastBytesPerSecond
	w.fastRateEnd = min(max(w.fastRateEnd, now).Add(duration), now.Add(2*fastBurstDuration))
}

func (w *readWindow) updateBacklog(now machine.Time) {
	if w.readableSince != 0 {
		w.backlogDuration, w.readableSince = w.backlogDuration+now.Sub(w.readableSince), now
	}
}

// getNextSize precedes a read, and returns the size that the window should have. getRoundTrip
// returns the round-trip time to the writer, and is called only at the end of a sample.
func (w *readWindow) getNextSize(now machine.Time, getRoundTrip func() time.Duration) int {
	size := w.size
	if elapsed := now.Sub(w.sampleStart); elapsed >= readSampleInterval && w.sampleBytes >= minReadWindow {
		w.updateBacklog(now)
		size = w.computeSize(elapsed, getRoundTrip())
		w.sampleBytes = 0
	}
	if w.fastRateEnd.Sub(now) > fastBurstDuration {
		return max(size, fastReadWindow)
	}
	return size
}

func (w *readWindow) computeSize(elapsed, roundTrip time.Duration) int {
	countBytes := func(duration time.Duration, limit int) int {
		return int(min(float64(w.sampleBytes)*duration.Seconds()/elapsed.Seconds(), float64(limit)))
	}
	target := max(minReadWindow, countBytes(batchDuration, w.firstSize), countBytes(roundTripsPerWindow*roundTrip, maxReadWindow))
	if w.backlogDuration < elapsed/2 {
		// The writer limited the rate, so the sample is only a lower bound.
		return max(target, w.size)
	}
	// While the window shrinks, the writer still sees half of the progress.
	return max(target, w.size-w.sampleBytes/2)
}
