package congestion

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// A delay is a longer route if the minima of its first routeIntervalCount intervals are equal.
	routeInterval      = 600 * time.Millisecond
	routeIntervalCount = 4
)

// RouteDelay separates a longer route from a queue on a link that carries other traffic. A route adds
// its delay at once and keeps it constant, whereas TCP builds its queue gradually and never stops changing it.
type RouteDelay struct {
	base BaseDelay
	// floor is the delay of the current route above base.
	floor time.Duration
	// step is the minimum of the first interval above floor, and intervalMinimum that of the interval since intervalStart.
	step, intervalMinimum time.Duration
	intervalStart         machine.Time
	// equalCount counts the intervals at step. It is negative if one has differed.
	equalCount int
}

// GetFloor returns by how much the route has recently become longer.
func (r *RouteDelay) GetFloor() time.Duration { return r.floor }

// Update returns the queueing delay of sample, which is at most maxDelay, and whether the sample has established a longer route.
func (r *RouteDelay) Update(now machine.Time, sample, maxDelay time.Duration) (queueDelay time.Duration, isNewRoute bool) {
	previousBase := r.base.Get()
	delay := r.base.UpdateWithin(now, sample, maxDelay)
	if r.floor = max(r.floor-max(r.base.Get()-previousBase, 0), 0); delay < r.floor-ExcessThreshold {
		r.floor = 0
	}
	if now.Sub(r.intervalStart) >= routeInterval {
		isNewRoute = r.finishInterval()
		r.intervalStart, r.intervalMinimum = now, delay
	}
	r.intervalMinimum = min(r.intervalMinimum, delay)
	return max(delay-r.floor, 0), isNewRoute
}

func (r *RouteDelay) finishInterval() (isNewRoute bool) {
	switch delay := r.intervalMinimum; {
	case delay <= r.floor+ExcessThreshold:
		r.equalCount = 0
	case r.equalCount == 0:
		r.step, r.equalCount = delay, 1
	case r.equalCount < 0 || delay > r.step+r.step/32+time.Millisecond || delay < r.step-min(r.step/8, ExcessThreshold):
		r.equalCount = -1
	case r.equalCount == routeIntervalCount-1:
		r.floor, r.equalCount = min(r.step, delay), 0
		return true
	default:
		r.equalCount++
	}
	return false
}
