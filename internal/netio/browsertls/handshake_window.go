package browsertls

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	initialWindowSize, maxWindowSize = 3, 32
	// A handshake that outlasts the shortest TCP connect of the last connectTimeLifetime by maxHandshakeExcess has waited for the user's link.
	maxHandshakeExcess  = 500 * time.Millisecond
	connectTimeLifetime = time.Minute
	// A silent relay holds its slot for two connect times and slotMargin.
	slotMargin = time.Second
)

// handshakeWindow limits the concurrent handshakes with relays, like a congestion window. Each has about 700 bytes in either
// direction, so a search for relays would otherwise fill a slow link until all of them time out. The zero value is ready for use.
type handshakeWindow struct {
	mutex sync.Mutex
	// growth is the window's size less initialWindowSize.
	growth, runningCount int
	waiters              []chan struct{}
	// minConnectTime was measured at sampleTime.
	minConnectTime time.Duration
	sampleTime     time.Time
}

// acquireSlot waits for room, in order of arrival. connectTime is the duration of the TCP connect. Call finish when the handshake has ended.
func (w *handshakeWindow) acquireSlot(ctx context.Context, connectTime time.Duration) (finish func(hasSucceeded bool), err error) {
	admitted := make(chan struct{})
	w.update(func() {
		if w.waiters = append(w.waiters, admitted); connectTime <= w.minConnectTime || time.Since(w.sampleTime) > connectTimeLifetime {
			w.minConnectTime, w.sampleTime = connectTime, time.Now()
		}
	})
	release := sync.OnceFunc(func() {
		w.update(func() {
			if index := slices.Index(w.waiters, admitted); index >= 0 {
				w.waiters = slices.Delete(w.waiters, index, index+1)
			} else {
				w.runningCount--
			}
		})
	})
	select {
	case <-admitted:
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
	startTime, timer := time.Now(), time.AfterFunc(2*connectTime+slotMargin, release)
	return func(hasSucceeded bool) {
		if timer.Stop(); hasSucceeded {
			w.update(func() { w.resize(time.Since(startTime) - w.minConnectTime) })
		}
		release()
	}, nil
}

func (w *handshakeWindow) resize(excess time.Duration) {
	size := initialWindowSize + w.growth
	if excess < maxHandshakeExcess {
		size = min(size+2, maxWindowSize)
	} else {
		size = max(size/2, 1)
	}
	w.growth = size - initialWindowSize
}

// update applies change, and admits the waiters for which there is room then.
func (w *handshakeWindow) update(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for change(); len(w.waiters) > 0 && w.runningCount < initialWindowSize+w.growth; w.runningCount++ {
		close(w.waiters[0])
		w.waiters = w.waiters[1:]
	}
}
