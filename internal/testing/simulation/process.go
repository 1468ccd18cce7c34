package simulation

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// maxBacklogLength bounds the datagrams that wait for a paused process, as a
// kernel's receive buffer does.
const maxBacklogLength = 4096

// Process is one event loop with its own clock. It owns endpoints and sockets.
type Process struct {
	world *World
	// worldIndex is the index of world in its Group. Reading it from another world's memory would miss the cache.
	worldIndex  int
	clockOffset time.Duration
	pauseTime   machine.Time
	resumeTime  machine.Time
	pause       machine.Pause
	isPaused    bool
	isKilled    bool
	backlog     []*event
	sockets     []*Socket
	// OnArrival, unless nil, observes every datagram at its arrival, also during a pause.
	OnArrival func(now machine.Time, datagram []byte)
}

// NewProcess starts a process whose clock is ahead of the world's by clockOffset.
func (w *World) NewProcess(clockOffset time.Duration) *Process {
	p := &Process{world: w, clockOffset: clockOffset}
	if w.member != nil {
		p.worldIndex = w.member.index
	}
	return p
}

// Now reads the process's clock.
func (p *Process) Now() machine.Time { return p.world.now.Add(p.clockOffset) }

// GetWorld returns the world that runs the process.
func (p *Process) GetWorld() *World { return p.world }

// GetSocketCount returns the number of TCP sockets that are neither closed nor reset.
func (p *Process) GetSocketCount() int { return len(p.sockets) }

// IsKilled reports whether Kill has been called.
func (p *Process) IsKilled() bool { return p.isKilled }

type callbackEvent struct {
	event
	callback func(now machine.Time)
}

func (e *callbackEvent) run() { e.callback(e.process.Now()) }

func (e *event) initialize(process *Process, work task) {
	e.timer.Owner, e.process, e.task = e, process, work
}

func (p *Process) newCallbackEvent(callback func(now machine.Time)) *event {
	created := &callbackEvent{callback: callback}
	created.initialize(p, created)
	return &created.event
}

// Schedule is World.Schedule for a callback that a pause postpones and Kill cancels.
func (p *Process) Schedule(delay time.Duration, callback func(now machine.Time)) {
	scheduled, w := p.newCallbackEvent(callback), p.world
	if delay <= 0 {
		w.ready = append(w.ready, scheduled)
	} else {
		w.timers.Schedule(&scheduled.timer, w.now.Add(delay))
	}
}

func (p *Process) dispatch(due *event) {
	switch {
	case p.isKilled:
	case p.isPaused:
		p.backlog = append(p.backlog, due)
	default:
		due.task.run()
	}
}

// Pause stops the process for duration, like SIGSTOP. Its clock keeps running,
// and its sockets keep receiving up to their buffer sizes.
func (p *Process) Pause(duration time.Duration) {
	if !p.isPaused {
		p.pauseTime = p.Now()
	}
	p.isPaused, p.resumeTime = true, max(p.resumeTime, p.world.now.Add(duration))
	p.world.Schedule(duration, func(now machine.Time) {
		if now < p.resumeTime {
			return
		}
		p.pause.Record(p.pauseTime, p.Now())
		backlog := p.backlog
		p.isPaused, p.backlog = false, nil
		for _, due := range backlog {
			p.dispatch(due)
		}
	})
}

// Suspend is Pause with a stopped clock, like a system suspend.
func (p *Process) Suspend(duration time.Duration) {
	p.Pause(duration)
	p.clockOffset -= duration
}

// Kill ends the process, like SIGKILL: its TCP sockets are reset, its UDP
// addresses become free, and none of its callbacks runs again.
func (p *Process) Kill() {
	p.isKilled, p.backlog = true, nil
	for len(p.sockets) > 0 {
		p.sockets[len(p.sockets)-1].Reset()
	}
	for key, endpoint := range p.world.network.endpoints {
		if endpoint.process == p {
			delete(p.world.network.endpoints, key)
		}
	}
}
