// Package simulation runs state machines in deterministic virtual time. It
// provides processes that can be paused and killed, UDP endpoints and TCP socket
// pairs. Package operator adds production gateways and an in-memory directory.
package simulation

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
)

// StartTime is the initial time of every World.
const StartTime = machine.Time(1_800_000_000 * time.Second)

// task is a unit of work of one Process, which postpones it while paused.
type task interface {
	run()
}

// event is a task with a deadline.
type event struct {
	timer   machine.Timer[*event]
	process *Process
	task    task
}

// World is a virtual clock, an event queue and a datagram network. It is not
// safe for concurrent use. Equal inputs produce equal executions.
type World struct {
	// Latency is the one-way delay of every datagram. Set it before the first Send.
	Latency time.Duration
	// Filter, unless nil, sees every sent datagram, and drops it by returning
	// false. It must not modify or retain datagram; it may Inject altered copies.
	Filter func(source, destination netip.AddrPort, datagram []byte) bool
	// View may be nil.
	View View

	now            machine.Time
	timers         machine.TimerQueue[*event]
	ready, running []*event
	// kernel runs the events that outlive processes.
	kernel  *Process
	network network
	member  *groupMember
	err     error
}

// NewWorld returns an empty World at StartTime.
func NewWorld() *World {
	w := &World{now: StartTime}
	w.kernel = w.NewProcess(0)
	w.network.endpoints = map[addressKey]*Endpoint{}
	return w
}

// Now returns the virtual time.
func (w *World) Now() machine.Time { return w.now }

// Err reports the first state machine that kept running without letting time pass.
func (w *World) Err() error { return w.err }

// Schedule runs callback after delay, outside of every process. Callbacks without
// a delay run in order; the order of other simultaneous callbacks is unspecified.
func (w *World) Schedule(delay time.Duration, callback func(now machine.Time)) {
	w.kernel.Schedule(delay, callback)
}

// RunFor executes events for duration.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// RunUntil executes events until condition holds or timeout has passed, and
// reports whether it held. It evaluates condition each time the world is quiescent.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	for end := w.now.Add(timeout); ; {
		w.runDue()
		if condition() {
			return true
		}
		next := min(w.timers.GetNextDeadline(), w.network.getNextArrival())
		if w.now = min(next, end); next > end {
			return false
		}
	}
}

func (w *World) runDue() {
	for {
		w.deliverDue()
		for due, found := w.timers.PopExpired(w.now); found; due, found = w.timers.PopExpired(w.now) {
			due.process.dispatch(due)
		}
		if len(w.ready) == 0 {
			return
		}
		w.running, w.ready = w.ready, w.running[:0]
		for _, due := range w.running {
			due.process.dispatch(due)
		}
		clear(w.running)
	}
}
