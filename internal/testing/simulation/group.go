package simulation

import (
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
)

// Group runs several worlds in parallel, in lockstep. Datagrams, also those within
// one world, and calls between worlds take effect at the start of the next step,
// so an execution does not depend on thread scheduling. Latency is ignored.
type Group struct {
	// Worlds are the members. Each step starts them in reverse order, so the slowest should be last.
	Worlds []*World

	members []*groupMember
	step    time.Duration
	locate  func(address netip.Addr) int
	// parity selects the mailboxes that the current step writes.
	parity int
}

type remoteCall struct {
	process  *Process
	deadline machine.Time
	callback func(now machine.Time)
	// nextNumber links the calls for one world; see messageLists.
	nextNumber int32
}

// NewGroup returns worldCount worlds that synchronize every step. locate returns
// the index of the world that owns an address, and must be safe for concurrent use.
func NewGroup(worldCount int, step time.Duration, locate func(address netip.Addr) int) *Group {
	g := &Group{step: step, locate: locate}
	for index := range worldCount {
		w := NewWorld()
		w.member, w.kernel.worldIndex = newGroupMember(g, index, worldCount), index
		g.Worlds, g.members = append(g.Worlds, w), append(g.members, w.member)
	}
	return g
}

// Call is target.Schedule for a caller in w, where target may be in another world of w's Group.
func (w *World) Call(target *Process, delay time.Duration, callback func(now machine.Time)) {
	if target.world == w {
		target.Schedule(delay, callback)
		return
	}
	w.member.addCall(remoteCall{process: target, deadline: w.now.Add(delay), callback: callback})
}

// RunFor executes every world for duration, rounded up to whole steps, on
// threadCount goroutines. Between calls the caller may access all worlds.
func (g *Group) RunFor(duration time.Duration, threadCount int) {
	worldCount := int64(len(g.Worlds))
	jobCount := int64((duration+g.step-1)/g.step) * worldCount
	// A job is one step of one world. Jobs below limit may start.
	var started, finished atomic.Int64
	limit := newJobLimit(worldCount)
	g.parity ^= 1
	var threads sync.WaitGroup
	for range threadCount {
		threads.Go(func() {
			for job := started.Load(); job < jobCount; job = started.Load() {
				if limit.waitUntilAbove(job); !started.CompareAndSwap(job, job+1) {
					continue
				}
				g.runStep(g.Worlds[worldCount-1-job%worldCount])
				if count := finished.Add(1); count%worldCount == 0 && count < jobCount {
					g.parity ^= 1
					limit.raise(worldCount)
				}
			}
		})
	}
	threads.Wait()
}

func (g *Group) runStep(w *World) {
	w.member.outboxes[g.parity].reset()
	w.receiveMessages()
	w.RunFor(g.step)
}

// jobLimit is a counter that threads wait for.
type jobLimit struct {
	value   atomic.Int64
	changed *sync.Cond
}

func newJobLimit(value int64) *jobLimit {
	l := &jobLimit{changed: sync.NewCond(new(sync.Mutex))}
	l.value.Store(value)
	return l
}

// waitUntilAbove spins first, because a step can be shorter than the latency of waking a
// thread. It then blocks, because on a busy machine the awaited thread may need this core.
func (l *jobLimit) waitUntilAbove(job int64) {
	const maxSpinCount = 300
	for range maxSpinCount {
		if l.value.Load() > job {
			return
		}
		runtime.Gosched()
	}
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for l.value.Load() <= job {
		l.changed.Wait()
	}
}

func (l *jobLimit) raise(count int64) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.value.Add(count)
	l.changed.Broadcast()
}
