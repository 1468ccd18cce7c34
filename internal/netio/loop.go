// Package netio runs state machines on real sockets. On Linux a Loop is one
// goroutine around epoll, with batched and segmented UDP calls. On other systems,
// or with the build tag "portable", goroutines feed the same Loop from package net.
package netio

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
)

// pauseThreshold is the smallest unexpected clock jump that counts as a process pause.
const pauseThreshold = 20 * time.Millisecond

// ReserveProcessors raises GOMAXPROCS above loopCount. A busy Loop bypasses the
// Go scheduler while it waits only if that leaves a processor for other goroutines.
func ReserveProcessors(loopCount int) {
	if runtime.GOMAXPROCS(0) <= loopCount {
		runtime.GOMAXPROCS(loopCount + 1)
	}
}

// LoopConfig holds the parameters of a Loop.
type LoopConfig struct {
	// ProtectSocket, unless nil, exempts each UDP socket and each dialed TCP socket from a tunnel.
	// The portable implementation ignores it.
	ProtectSocket func(fd uintptr) error
	// CoalesceInterval, if positive, is the minimum time between two waits, so
	// that batches form. A loop whose batches fill sooner waits less. It delays events
	// and timers by up to that time, so it is off by default. Set it where CPU per packet
	// matters more, as on a gateway: journal/gateway-cpu.md has the gain. The portable
	// implementation ignores it.
	CoalesceInterval time.Duration
	// NAT64, unless nil, translates the addresses of UDP peers and of DialTCP.
	NAT64 *NAT64
	// ReadWindowBytes bounds the sum of the TCP receive windows beyond 16 KiB each, by default
	// to 1 GiB. The portable implementation ignores it.
	ReadWindowBytes int64
	// HasSmallSegments gives ListenTCP the limit of ListenWithSmallSegments. The portable implementation ignores it.
	HasSmallSegments bool
	// HasNoPeerTimeout disables keepalives and their timeout, so that a connection survives a delay of minutes. It is off
	// by default, because a dead peer then holds its socket. The fleet's origins set it: journal/launch-run-second.md has
	// the reason. The portable implementation ignores it.
	HasNoPeerTimeout bool
}

// Counters holds the cumulative counts of a Loop. A message is one buffer passed
// to or from the kernel, which holds several datagrams with GSO or GRO.
type Counters struct {
	Iterations        uint64
	SentDatagrams     uint64
	SentMessages      uint64
	DroppedDatagrams  uint64
	ReceivedDatagrams uint64
	ReceivedMessages  uint64
}

type timer = machine.Timer[func(now machine.Time)]

type postedCallback struct {
	// endpoint, if not nil, advances after callback.
	endpoint *Endpoint
	callback func(now machine.Time)
}

// Loop is an event loop. Only Post, Call and Close are safe for concurrent use; call
// the other methods before Run or on the loop.
type Loop struct {
	config   LoopConfig
	poller   poller
	counters Counters
	timers   machine.TimerQueue[func(now machine.Time)]
	now      machine.Time
	suspends suspendDetector
	pause    machine.Pause
	// resumeTime is the end of the latest delay of at least pauseThreshold.
	resumeTime machine.Time
	drainTime  machine.Time

	wokenEndpoints, spareEndpoints []*Endpoint
	spareCallbacks                 []postedCallback

	started atomic.Bool
	// mutex guards the fields below it.
	mutex     sync.Mutex
	callbacks []postedCallback
	waiting   bool
	stopped   bool
}

// NewLoop returns a Loop. Run or Close releases it.
func NewLoop(config LoopConfig) (*Loop, error) {
	loop := &Loop{config: config, now: Now()}
	if err := loop.poller.open(loop); err != nil {
		return nil, err
	}
	return loop, nil
}

// Run processes events until ctx ends, and then returns nil. Before it returns it
// runs the posted callbacks, flushes queued datagrams and releases all sockets,
// TCP sockets by reset.
func (l *Loop) Run(ctx context.Context) error {
	if l.started.Swap(true) {
		return errors.New("event loop is already running or closed")
	}
	defer l.stop()
	running := true
	defer context.AfterFunc(ctx, func() { l.Post(func(machine.Time) { running = false }) })()
	for running {
		l.counters.Iterations++
		pollTime := l.now
		if err := l.waitForEvents(); err != nil {
			return err
		}
		if l.poller.dispatchEvents(); l.poller.isDrained() {
			l.drainTime = pollTime
		}
		l.runPendingWork()
	}
	return nil
}

// Close releases a Loop that was never run. After Run has started it does nothing.
func (l *Loop) Close() {
	if !l.started.Swap(true) {
		l.wokenEndpoints = nil
		l.stop()
	}
}

// Post runs callback on the loop, in order of posting. It returns false, and
// discards callback, once the loop has stopped.
func (l *Loop) Post(callback func(now machine.Time)) bool {
	return l.post(postedCallback{callback: callback})
}

// Call is Post that waits until callback has run. It must not be used on the loop.
func (l *Loop) Call(callback func(now machine.Time)) bool {
	done := make(chan struct{})
	posted := l.Post(func(now machine.Time) {
		defer close(done)
		callback(now)
	})
	if posted {
		<-done
	}
	return posted
}

// Schedule runs callback on the loop after delay, unless cancel is called on the loop first.
func (l *Loop) Schedule(delay time.Duration, callback func(now machine.Time)) (cancel func()) {
	entry := &timer{Owner: callback}
	l.timers.Schedule(entry, Now().Add(delay))
	return func() { l.timers.Cancel(entry) }
}

// GetDrainTime returns a time up to which all TCP events have been dispatched and all
// connections accepted. It advances once per iteration. The portable implementation returns 0.
func (l *Loop) GetDrainTime() machine.Time { return l.drainTime }

// GetLastPause implements machine.Host.
func (e *Endpoint) GetLastPause() machine.Pause { return e.loop.pause }

// GetCounters returns the loop's counters.
func (l *Loop) GetCounters() Counters { return l.counters }

func (l *Loop) post(entry postedCallback) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stopped {
		return false
	}
	l.callbacks = append(l.callbacks, entry)
	if l.waiting {
		l.waiting = false
		l.poller.interruptWait()
	}
	return true
}

// setWaiting records whether Post must interrupt the poller. The loop cannot
// wait while callbacks are pending, and the result says whether it can.
func (l *Loop) setWaiting(waiting bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiting = waiting && len(l.callbacks) == 0
	return l.waiting
}

func (l *Loop) waitForEvents() error {
	deadline := l.timers.GetNextDeadline()
	blocking := deadline > l.readClock() && len(l.wokenEndpoints) == 0 && l.setWaiting(true)
	if !blocking {
		deadline = l.now
	}
	err := l.poller.wait(deadline)
	if blocking {
		l.setWaiting(false)
		l.suspends.checkClocks()
	}
	// Time up to the deadline was spent waiting and is no evidence of a pause.
	l.now = deadline
	l.readClock()
	return err
}

// readClock updates and returns the loop's time, and detects process pauses.
func (l *Loop) readClock() machine.Time {
	now := Now()
	if now.Sub(l.now) > pauseThreshold {
		l.resumeTime = now
		l.pause.Record(l.now, now)
	}
	l.now = now
	return now
}

// runPendingWork runs one round of callbacks, timers and Advance calls. Work that
// the round creates for the same stage waits for the next one, so nothing starves.
func (l *Loop) runPendingWork() {
	l.runCallbacks()
	now := l.readClock()
	for callback, found := l.timers.PopExpired(now); found; callback, found = l.timers.PopExpired(now) {
		callback(now)
	}
	endpoints := l.wokenEndpoints
	l.wokenEndpoints = l.spareEndpoints[:0]
	for _, endpoint := range endpoints {
		endpoint.advance()
	}
	clear(endpoints)
	l.spareEndpoints = endpoints
	l.poller.flushSends()
}

func (l *Loop) runCallbacks() {
	l.mutex.Lock()
	callbacks := l.callbacks
	l.callbacks = l.spareCallbacks[:0]
	l.mutex.Unlock()
	for _, entry := range callbacks {
		entry.callback(l.readClock())
		if entry.endpoint != nil {
			entry.endpoint.Wake()
		}
	}
	clear(callbacks)
	l.spareCallbacks = callbacks
}

func (l *Loop) stop() {
	l.mutex.Lock()
	l.stopped = true
	l.mutex.Unlock()
	l.runPendingWork()
	l.poller.close()
}
