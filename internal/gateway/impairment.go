package gateway

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// maxTickLateness is the timer lateness that shows a starved or saturated event loop.
	maxTickLateness = 20 * time.Millisecond
	// A shard is impaired once impairedTickShare of its ticks, averaged over tickAveragingCount,
	// were late or found the link congested. One pause delays only one tick, however long it is.
	impairedTickShare  = 0.3
	tickAveragingCount = 24
	// impairmentHoldTime keeps load from returning as soon as its departure has ended the symptoms.
	impairmentHoldTime = time.Minute
)

// impairmentDetector recognizes that the gateway's own machine or link is the bottleneck, which more relays cannot relieve.
type impairmentDetector struct {
	slowTickShare float64
	impairedUntil machine.Time
}

// recordTick adds one housekeeping tick and reports whether the shard is impaired.
func (d *impairmentDetector) recordTick(now machine.Time, lateness time.Duration, isLinkCongested bool) bool {
	d.slowTickShare -= d.slowTickShare / tickAveragingCount
	if lateness > maxTickLateness || isLinkCongested {
		d.slowTickShare += 1.0 / tickAveragingCount
	}
	if d.slowTickShare > impairedTickShare {
		d.impairedUntil = now.Add(impairmentHoldTime)
	}
	return now < d.impairedUntil
}
