// Package pause lets a test in real time distinguish a failure of the product from a pause of its host.
package pause

import (
	"testing"
	"time"
)

const (
	// DatagramExpiry is the shortest wait after which a flow without overload drops a datagram.
	DatagramExpiry  = 400 * time.Millisecond
	sampleInterval  = 5 * time.Millisecond
	maxAttemptCount = 5
)

// RequireSuccess fails t if attempt returns an error. It repeats attempt instead
// only if this process was paused for a total of minPause during that call.
func RequireSuccess(t testing.TB, minPause time.Duration, attempt func() error) {
	t.Helper()
	for attemptCount := 1; ; attemptCount++ {
		pausedDuration, err := measurePauses(attempt)
		if err == nil {
			return
		}
		if pausedDuration < minPause || attemptCount == maxAttemptCount {
			t.Fatalf("attempt %d failed with pauses of %v: %v", attemptCount, pausedDuration, err)
		}
		t.Logf("repeating after pauses of %v: %v", pausedDuration, err)
	}
}

// measurePauses returns the result of run, and the sum of the sleeps beside it that took far too long.
func measurePauses(run func() error) (pausedDuration time.Duration, err error) {
	stop, stopped, sampleTime := make(chan struct{}), make(chan time.Duration), time.Now()
	go func() {
		var total time.Duration
		for isRunning := true; isRunning; {
			select {
			case <-stop:
				isRunning = false
			case <-time.After(sampleInterval):
			}
			elapsed := time.Since(sampleTime)
			if sampleTime = sampleTime.Add(elapsed); elapsed > 4*sampleInterval {
				total += elapsed
			}
		}
		stopped <- total
	}()
	defer func() {
		close(stop)
		pausedDuration = <-stopped
	}()
	return 0, run()
}
