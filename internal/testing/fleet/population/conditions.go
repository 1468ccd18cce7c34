package population

import (
	"math/rand/v2"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/link"
)

// linkConditions holds the parameters of one slot's link that change over time. They outlive the slot's hosts.
type linkConditions struct {
	rateFactor float64
	extraRTT   time.Duration
	// These count the competing transfers.
	uplinkFlowCount, downlinkFlowCount int

	population *Population
	class      *scenario.LinkClass
	onChange   func(now machine.Time)
}

// start draws the initial conditions and schedules their changes. newRandom returns the slot's stream for a purpose.
func (c *linkConditions) start(parameters *scenario.Link, newRandom func(purpose string) *rand.Rand) {
	c.redrawPeriodically(&c.class.RateFactor, c.class.RateFactorIntervalS, newRandom("rate factor"), func(value float64) { c.rateFactor = value })
	c.redrawPeriodically(&c.class.ExtraRTTMs, c.class.ExtraRTTIntervalS, newRandom("extra rtt"), func(value float64) {
		c.extraRTT = scenario.ConvertMilliseconds(value)
	})
	if parameters.HasCrossTraffic {
		c.startCrossTraffic(newRandom("cross traffic"))
	}
}

func (c *linkConditions) redrawPeriodically(distribution *scenario.Distribution, intervalS float64, random *rand.Rand, setValue func(float64)) {
	var scheduleRedraw func(atS float64)
	scheduleRedraw = func(atS float64) {
		c.population.scheduleAt(atS, func(now machine.Time) {
			setValue(distribution.Sample(random))
			c.onChange(now)
			scheduleRedraw(atS + max(intervalS, minIntervalS))
		})
	}
	if setValue(distribution.Sample(random)); intervalS > 0 {
		scheduleRedraw(random.Float64() * intervalS)
	}
}

// startCrossTraffic begins in the stationary state. Without cross_traffic_active_s, the first active period never ends.
func (c *linkConditions) startCrossTraffic(random *rand.Rand) {
	activeS, idleS := c.class.CrossTrafficActiveS.GetMean(), c.class.CrossTrafficIdleS.GetMean()
	isActive := activeS == 0 || random.Float64()*(activeS+idleS) < activeS
	if c.drawFlowCounts(random, isActive); activeS > 0 {
		c.schedulePeriodEnd(random, isActive, c.getPeriodDuration(isActive).SampleResidual(random))
	}
}

func (c *linkConditions) getPeriodDuration(isActive bool) *scenario.Distribution {
	if isActive {
		return &c.class.CrossTrafficActiveS
	}
	return &c.class.CrossTrafficIdleS
}

func (c *linkConditions) schedulePeriodEnd(random *rand.Rand, isActive bool, endS float64) {
	c.population.scheduleAt(endS, func(now machine.Time) {
		c.drawFlowCounts(random, !isActive)
		c.onChange(now)
		c.schedulePeriodEnd(random, !isActive, endS+max(c.getPeriodDuration(!isActive).Sample(random), minIntervalS))
	})
}

func (c *linkConditions) drawFlowCounts(random *rand.Rand, isActive bool) {
	flowCount := 0
	if isActive {
		flowCount = int(min(c.class.CrossTrafficFlowCount.SampleCount(random), maxCrossTrafficFlowCount))
	}
	if c.class.CrossTrafficDirection != scenario.DirectionDown {
		c.uplinkFlowCount = flowCount
	}
	if c.class.CrossTrafficDirection != scenario.DirectionUp {
		c.downlinkFlowCount = flowCount
	}
}

// maxCrossTrafficFlowCount bounds the memory of one link.
const maxCrossTrafficFlowCount = 1000

// applyToHost does nothing if host is nil. eventRateFactor multiplies the drawn rate factor.
func (c *linkConditions) applyToHost(now machine.Time, host *link.Host, crossingsPerRoundTrip time.Duration, eventRateFactor float64) {
	if host != nil {
		host.SetRateFactor(now, c.rateFactor*eventRateFactor)
		host.SetExtraDelay(now, c.extraRTT/crossingsPerRoundTrip)
		host.SetCrossTraffic(now, c.uplinkFlowCount, c.downlinkFlowCount)
	}
}
