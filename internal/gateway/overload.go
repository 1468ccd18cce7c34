package gateway

import (
	"math"
	"sync"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// saturatedSessionsPerRelay backlogged sessions, which get about one relay's rate each, are a pressure of 1.
	saturatedSessionsPerRelay = 0.75
	minSaturatedSessionCount  = 16
	// From scarcePressure on every reachable relay is busy, so redundancy displaces data.
	scarcePressure = 0.35
	// Refusals start above a pressure of 1, and then hold it at targetPressure, where accepted streams keep up.
	targetPressure = 0.5
	// Refusals end below minPressure.
	minPressure = targetPressure / 3
	// ampleSessionRate is the share at which a backlogged session is served well, however many there are.
	ampleSessionRate = 4 * wire.Mbit
	// lightShare is the part of an equal share of the load below which a user is a lightUser.
	lightShare = 0.3
	// Below uploadLoadShare of the capacity, uploads wait for their users' links and are no backlog of the cell.
	uploadLoadShare = 0.75
	// The gains of the controller, per update, for the excess backlog and for its change.
	integralGain     = 0.03
	proportionalGain = 2.5
	minOpenRate      = 1
	minOpenBurst     = 16
	// onsetUpdateCount is the 4 s for which a burst, or the end of a pause, may exceed a pressure of 1 without refusals.
	onsetUpdateCount = 16
)

// userClass orders the users of a saturated cell for admission.
type userClass uint8

const (
	// lightUser has recently used less than its share, and is always admitted.
	lightUser userClass = iota
	// heavyUser gets the rate of new flows that light users leave.
	heavyUser
	// backloggedUser already waits for capacity, and is refused first.
	backloggedUser
)

// overloadController limits the rate of new flows in a saturated cell to what
// keeps its backlog constant. Refusals end when demand halves, and not only
// once the backlog has drained.
type overloadController struct {
	mutex sync.Mutex
	// limit is zero unless the cell is saturated.
	limit  machine.RateLimit
	bucket machine.TokenBucket
	// lightRate is the recent rate below which a user is a lightUser. It is zero while limit is.
	lightRate wire.Rate
	// pressure is the backlog relative to that of a saturated cell.
	pressure float64
	// excessCount counts the consecutive updates with a pressure above 1.
	excessCount int
	// reliefCount counts the consecutive updates in which the cell needed no refusals.
	reliefCount   int
	admittedCount int
	admittedRate  float64
	// onsetRate is admittedRate at the start of the refusals.
	onsetRate float64
	// attemptRate includes refused flows, and meanAttemptRate is its mean over about 16 s.
	attemptCount                 int
	attemptRate, meanAttemptRate float64
}

func (c *overloadController) isSaturated() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.limit.PerSecond > 0
}

// update adapts the limit. expectsRelays is set while other cells can give relays to this one.
func (c *overloadController) update(totals relaystate.Totals, status Status, expectsRelays bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	backloggedCount := status.backloggedCount
	if float64(totals.Load) > uploadLoadShare*float64(totals.Capacity) {
		backloggedCount += status.uploadingCount
	}
	saturatedCount := minSaturatedSessionCount + saturatedSessionsPerRelay*float64(totals.RelayCount)
	change := (float64(backloggedCount)/saturatedCount - c.pressure) / 4
	c.pressure += change
	c.admittedRate += (float64(c.admittedCount)/relaystate.UpdateInterval.Seconds() - c.admittedRate) / 16
	c.attemptRate += (float64(c.attemptCount)/relaystate.UpdateInterval.Seconds() - c.attemptRate) / 4
	c.meanAttemptRate += (c.attemptRate - c.meanAttemptRate) / 64
	c.admittedCount, c.attemptCount = 0, 0

	hasDemandEnded := c.attemptRate < c.meanAttemptRate/2 && (c.pressure < 1 || change < 0)
	if c.excessCount++; c.pressure <= 1 || hasDemandEnded {
		c.excessCount = 0
	}
	lacksCapacity := totals.Load > totals.Capacity/2 && totals.Load < ampleSessionRate.Scale(max(float64(backloggedCount), saturatedCount))
	// Refusals cannot reduce the backlog of sessions that wait for their own links, so that backlog must not sustain them below the pressure of their onset.
	hasBacklog := c.pressure > 1 || float64(backloggedCount-status.accessLimitedCount)/saturatedCount >= minPressure
	if c.reliefCount++; lacksCapacity && hasBacklog {
		c.reliefCount = 0
	}

	rate := c.limit.PerSecond
	switch {
	case rate == 0 && c.excessCount > c.getOnsetCount(expectsRelays) && lacksCapacity:
		c.onsetRate = c.admittedRate
		rate = c.admittedRate * math.Exp(-proportionalGain*(min(c.pressure, 1.2)-targetPressure))
	case rate == 0 || c.pressure < minPressure || hasDemandEnded || c.reliefCount > onsetUpdateCount:
		c.limit, c.lightRate = machine.RateLimit{}, 0
		return
	default:
		rate *= max(1-integralGain*(c.pressure-targetPressure)-proportionalGain*change, 0.5)
	}
	// A large backlog drives rate to minOpenRate, from which multiplicative steps would recover long after the backlog.
	headroom := 1 - c.pressure
	rate = max(min(rate, 2*c.admittedRate), minOpenRate, c.onsetRate*headroom*headroom*headroom)
	c.limit = machine.RateLimit{PerSecond: rate, Burst: 2*rate + minOpenBurst}
	c.lightRate = wire.Rate(lightShare * float64(totals.Load) / float64(max(status.activeSessionCount, 1)) / max(c.pressure, 1))
}

// getOnsetCount postpones refusals while moves to other cells may make them unnecessary.
func (c *overloadController) getOnsetCount(expectsRelays bool) int {
	if expectsRelays && c.pressure < maxPostponedPressure {
		return 8 * onsetUpdateCount
	}
	return onsetUpdateCount
}

func (c *overloadController) getPressure() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pressure
}

func (c *overloadController) getLightRate() wire.Rate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lightRate
}

// admit reports whether a new flow of a user in class fits.
func (c *overloadController) admit(now machine.Time, class userClass) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.attemptCount++
	if c.limit.PerSecond > 0 {
		c.bucket.ClampDeficit(now, c.limit)
		isReserved := class == backloggedUser && now < c.bucket.GetAvailableTime(c.limit, c.limit.Burst/4)
		if hasToken := !isReserved && c.bucket.Take(now, c.limit, 1); !hasToken && class != lightUser {
			return false
		}
	}
	c.admittedCount++
	return true
}
