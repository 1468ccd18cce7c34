package gateway

import (
	"sync"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relaystate"
	"lirra.example/lirra/internal/wire"
)

const (
	// targetSessionsPerRelay is the number of backlogged sessions that keeps every
	// relay busy while each of them still gets about one relay's rate.
	targetSessionsPerRelay   = 0.75
	minSaturatedSessionCount = 16
	// ampleSessionRate is the share at which a backlogged session is served well, however many there are.
	ampleSessionRate = 4 * wire.Mbit
	// The gains of the controller, per update, for the excess backlog and for its change.
	integralGain     = 0.03
	proportionalGain = 1.2
	minOpenRate      = 1
	minOpenBurst     = 16
)

// overloadController limits the rate of new flows in a saturated cell to what
// keeps its backlog constant. Normal demand is below that rate, so refusals end
// with the overload and not only once the backlog has drained.
type overloadController struct {
	mutex sync.Mutex
	// limit is zero unless the cell is saturated.
	limit  machine.RateLimit
	bucket machine.TokenBucket
	// pressure is the backlog divided by its target.
	pressure      float64
	admittedCount int
	admittedRate  float64
}

func (c *overloadController) isSaturated() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.limit.PerSecond > 0
}

func (c *overloadController) update(totals relaystate.Totals, backloggedCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pressure := float64(backloggedCount) / (minSaturatedSessionCount + targetSessionsPerRelay*float64(totals.RelayCount))
	change := (pressure - c.pressure) / 4
	c.pressure += change
	c.admittedRate += (float64(c.admittedCount)/relaystate.UpdateInterval.Seconds() - c.admittedRate) / 16
	c.admittedCount = 0

	rate := c.limit.PerSecond
	switch {
	case rate == 0 && c.pressure > 1 && totals.Load > totals.Capacity/2 && totals.Load < ampleSessionRate*wire.Rate(backloggedCount):
		rate = c.admittedRate
	case rate == 0 || c.pressure < 0.5:
		c.limit = machine.RateLimit{}
		return
	default:
		rate *= max(1-integralGain*(c.pressure-1)-proportionalGain*change, 0.5)
	}
	rate = max(min(rate, 2*c.admittedRate), minOpenRate)
	c.limit = machine.RateLimit{PerSecond: rate, Burst: 2*rate + minOpenBurst}
}

// admit reports whether a new flow fits. A user who already waits for capacity is refused first.
func (c *overloadController) admit(now machine.Time, isBacklogged bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.limit.PerSecond > 0 && (isBacklogged && now < c.bucket.GetAvailableTime(c.limit, c.limit.Burst/4) || !c.bucket.Take(now, c.limit, 1)) {
		return false
	}
	c.admittedCount++
	return true
}
