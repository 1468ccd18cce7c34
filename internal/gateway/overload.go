package gateway

import (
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
	// Saturation starts above a pressure of 1, and ends below minPressure.
	minPressure = 1.0 / 6
	// Below saturatedLoadShare of the capacity, the backlog has another cause than the relays, and refusals would help nobody.
	saturatedLoadShare = 0.65
	// ampleSessionRate is the share at which a backlogged session is served well, however many there are.
	ampleSessionRate = 4 * wire.Mbit
	// Below uploadLoadShare of the capacity, uploads wait for their users' links and are no backlog of the cell.
	uploadLoadShare = 0.75
	// onsetUpdateCount is the 4 s for which a burst, or the end of a pause, may exceed a pressure of 1 without saturation.
	onsetUpdateCount = 16
)

// cellDemand is what the sessions ask of the relays.
type cellDemand struct {
	// backloggedCount counts the sessions whose data waits, and accessLimitedCount those of them that may wait for the users' own links.
	backloggedCount, accessLimitedCount int
	// Of the sessions that wait for relays, responseCount have a response or a short message, and shortCount the latter.
	responseCount, shortCount int
	// responseRate is the sum of the delivery rates of those in responseCount.
	responseRate wire.Rate
	// uploadingCount counts the other sessions whose sender has a backlog.
	uploadingCount int
	// dataBytes and youngBytes are the cumulative counters of transport.Resources.
	dataBytes, youngBytes int64
}

func (d *cellDemand) add(other cellDemand) {
	d.backloggedCount += other.backloggedCount
	d.accessLimitedCount += other.accessLimitedCount
	d.responseCount += other.responseCount
	d.shortCount += other.shortCount
	d.responseRate += other.responseRate
	d.uploadingCount += other.uploadingCount
	d.dataBytes += other.dataBytes
	d.youngBytes += other.youngBytes
}

// overloadController decides whether the cell is saturated. Only then does it limit new flows. It is safe for concurrent use.
type overloadController struct {
	mutex sync.Mutex
	// pressure is the backlog relative to that of a saturated cell.
	pressure      float64
	hasSaturation bool
	// excessCount counts the consecutive updates with a pressure above 1.
	excessCount int
	// reliefCount counts the consecutive updates in which the relays had room.
	reliefCount int
	// hasWaitingUsers is set while new users wait for their admission. The backlog is then no burst, and will grow.
	hasWaitingUsers bool
	flows           flowAdmission
}

func (c *overloadController) isSaturated() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasSaturation
}

// update runs every relaystate.UpdateInterval. expectsRelays is set while other cells can give relays to this one.
func (c *overloadController) update(totals relaystate.Totals, status Status, expectsRelays bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	demand := status.demand
	backloggedCount := demand.backloggedCount
	if float64(totals.Load) > uploadLoadShare*float64(totals.Capacity) {
		backloggedCount += demand.uploadingCount
	}
	saturatedCount := minSaturatedSessionCount + saturatedSessionsPerRelay*float64(totals.RelayCount)
	c.pressure += (float64(backloggedCount)/saturatedCount - c.pressure) / 4
	if c.excessCount++; c.pressure <= 1 {
		c.excessCount = 0
	}
	lacksCapacity := totals.Load > totals.Capacity.Scale(saturatedLoadShare) && totals.Load < ampleSessionRate.Scale(max(float64(backloggedCount), saturatedCount))
	// Refusals cannot reduce the backlog of sessions that wait for their own links, so that backlog must not sustain them below the pressure of their onset.
	hasBacklog := c.pressure > 1 || float64(backloggedCount-demand.accessLimitedCount)/saturatedCount >= minPressure
	if c.reliefCount++; lacksCapacity && hasBacklog {
		c.reliefCount = 0
	}
	isStarting := (c.excessCount > c.getOnsetCount(expectsRelays) || c.hasWaitingUsers && c.pressure > scarcePressure) && lacksCapacity
	c.hasSaturation = (c.hasSaturation || isStarting) && c.pressure >= minPressure && c.reliefCount <= onsetUpdateCount
	c.flows.isBelowMinRate = totals.Load < minSessionRate.Scale(c.pressure*saturatedCount)
	c.flows.update(demand, saturatedCount, c.pressure, status.activeSessionCount)
}

func (c *overloadController) setWaitingUsers(hasWaitingUsers bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasWaitingUsers = hasWaitingUsers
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

// admitFlow reports whether a new flow fits.
func (c *overloadController) admitFlow(now machine.Time, open openAttempt) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.flows.attemptCount++; c.hasSaturation && !c.flows.takeOpen(now, open) {
		open.account.recordRefusal(now)
		return false
	}
	c.flows.recordOpen(now, open.account)
	return true
}
