// Package congestion holds the estimators and limits that decide how fast a
// session may send: per-path windows, and rate models of shared links.
package congestion

import (
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// PacketSize is the size of a full datagram on a link.
const PacketSize = wire.MaxDatagramSize + wire.IPOverhead

// Pacer models a link as a virtual queue that drains at an estimated rate. It
// is safe for concurrent use. The zero value has no rate and never has a backlog.
type Pacer struct {
	rate      atomic.Int64
	busyUntil atomic.Int64
}

// GetRate returns the drain rate, or zero if there is none.
func (p *Pacer) GetRate() wire.Rate { return wire.Rate(p.rate.Load()) }

// SetRate sets the drain rate for later charges.
func (p *Pacer) SetRate(rate wire.Rate) { p.rate.Store(int64(rate)) }

// GetBacklog returns the time until the virtual queue is empty.
func (p *Pacer) GetBacklog(now machine.Time) time.Duration {
	return max(0, machine.Time(p.busyUntil.Load()).Sub(now))
}

// Charge enqueues byteCount bytes and returns the resulting backlog.
func (p *Pacer) Charge(now machine.Time, byteCount int) time.Duration {
	rate := p.GetRate()
	if rate == 0 {
		return 0
	}
	return p.AddBacklog(now, rate.GetDuration(byteCount))
}

// maxBacklog bounds the virtual queue as tail drop bounds a real one.
const maxBacklog = time.Second

// AddBacklog lengthens the virtual queue and returns the resulting backlog.
func (p *Pacer) AddBacklog(now machine.Time, duration time.Duration) time.Duration {
	return p.enqueue(now, duration, maxBacklog)
}

// Reserve is Charge for a queue that never drops. The pacer must have a rate.
func (p *Pacer) Reserve(now machine.Time, byteCount int) time.Duration {
	return p.enqueue(now, p.GetRate().GetDuration(byteCount), time.Hour)
}

func (p *Pacer) enqueue(now machine.Time, duration, limit time.Duration) time.Duration {
	for {
		previous := p.busyUntil.Load()
		backlog := min(max(0, machine.Time(previous).Sub(now))+duration, limit)
		if p.busyUntil.CompareAndSwap(previous, int64(now.Add(backlog))) {
			return backlog
		}
	}
}

// MaxQueueLimit is the queue that a link is assumed to hold until loss shows otherwise.
const MaxQueueLimit = 175 * time.Millisecond
