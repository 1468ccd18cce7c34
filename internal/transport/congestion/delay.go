package congestion

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// baseDelayEpoch is short enough to follow clock drift (3 ms at 100 ppm) and route changes.
const baseDelayEpoch = 30 * time.Second

// BaseDelay tracks the minimum one-way delay of the last two epochs. Samples
// may include a constant clock offset.
type BaseDelay struct {
	current, previous time.Duration
	epochEnd          machine.Time
}

// Update adds a sample and returns its distance from the minimum.
func (b *BaseDelay) Update(now machine.Time, sample time.Duration) time.Duration {
	if now >= b.epochEnd {
		b.previous = b.current
		if now >= b.epochEnd.Add(baseDelayEpoch) {
			b.previous = sample
		}
		b.current, b.epochEnd = sample, now.Add(baseDelayEpoch)
	}
	b.current = min(b.current, sample)
	return sample - b.Get()
}

// UpdateWithin is Update for a sample whose queueing delay cannot exceed maxDelay. A larger one results from a step of a clock, and becomes the minimum.
func (b *BaseDelay) UpdateWithin(now machine.Time, sample, maxDelay time.Duration) time.Duration {
	if sample-b.Get() > maxDelay {
		*b = BaseDelay{}
	}
	return b.Update(now, sample)
}

// Get returns the minimum.
func (b *BaseDelay) Get() time.Duration { return min(b.current, b.previous) }

// RTT is a smoothed round-trip time with its mean deviation.
type RTT struct {
	Smoothed, Deviation time.Duration
	// Measured is false until the first sample replaces the initial guess.
	Measured bool
}

// NewRTT returns the guess for a path without samples.
func NewRTT() RTT { return RTT{Smoothed: 300 * time.Millisecond, Deviation: 75 * time.Millisecond} }

// Update adds a sample.
func (r *RTT) Update(sample time.Duration) {
	if !r.Measured {
		*r = RTT{Smoothed: sample, Deviation: sample / 6, Measured: true}
		return
	}
	r.Deviation += ((sample - r.Smoothed).Abs() - r.Deviation) / 4
	r.Smoothed += (sample - r.Smoothed) / 4
}
