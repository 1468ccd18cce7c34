package browsertls

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakeWindowFollowsTheLink(t *testing.T) {
	const connectTime, handshakeCount = 200 * time.Millisecond, 30
	for name, test := range map[string]struct {
		duration           time.Duration
		hasSucceeded       bool
		minTotal, maxTotal time.Duration
	}{
		"a fast link":   {connectTime, true, 0, 3 * connectTime},
		"a slow link":   {time.Second, true, (handshakeCount - initialWindowSize) * time.Second, handshakeCount * time.Second},
		"silent relays": {time.Minute, false, time.Minute, time.Minute + handshakeCount/initialWindowSize*(2*connectTime+slotMargin)},
	} {
		synctest.Test(t, func(t *testing.T) {
			var window handshakeWindow
			var group sync.WaitGroup
			start := time.Now()
			for range handshakeCount {
				group.Go(func() {
					finish := requireValue(window.acquireSlot(t.Context(), connectTime))
					time.Sleep(test.duration)
					finish(test.hasSucceeded)
				})
			}
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			if _, err := window.acquireSlot(ctx, connectTime); err == nil {
				t.Errorf("%s: a full window admitted a handshake", name)
			}
			if group.Wait(); time.Since(start) < test.minTotal || time.Since(start) > test.maxTotal || window.runningCount+len(window.waiters) != 0 {
				t.Errorf("%s: the handshakes took %v, and left %d running and %d waiting", name, time.Since(start), window.runningCount, len(window.waiters))
			}
		})
	}
}
