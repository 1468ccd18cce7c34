package systemtest

import (
	"math"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// fieldConditions describes a user's link that is slow, long, varying or shared with TCP.
type fieldConditions struct {
	// Each direction's rate varies from its minimum to maxRateFactor times that.
	minUplinkRate, minDownlinkRate wire.Rate
	maxRateFactor                  float64
	// maxRTT is the sum of the fixed RTT, maxExtraRTT, and queueDelay at the minimum rate in each direction.
	maxRTT, maxExtraRTT, queueDelay time.Duration
	// These count the competing transfers in an active period.
	uplinkFlowCount, downlinkFlowCount int
}

func (n *network) drawFieldConditions() fieldConditions {
	const minRate, maxRate = 64 * wire.Kbit, 4 * wire.Mbit
	c := fieldConditions{
		minUplinkRate: minRate.Scale(math.Pow(float64(maxRate)/float64(minRate), drawOne(n, 0, n.random.Float64(), n.random.Float64()))),
		maxRateFactor: drawOne(n, 1.0, 1, 3, 10), maxRTT: drawOne[time.Duration](n, 200, 600, 1500, 3000) * time.Millisecond,
		uplinkFlowCount: drawOne(n, 0, 0, 1), downlinkFlowCount: drawOne(n, 0, 0, 1, 4),
	}
	c.minDownlinkRate = c.minUplinkRate * wire.Rate(max(drawOne(n, 1, 4), c.downlinkFlowCount))
	c.maxExtraRTT, c.queueDelay = drawOne(n, 0, 0, c.maxRTT/4), drawOne(n, c.maxRTT/20, c.maxRTT/3)
	return c
}

// getFairShares returns the lowest rates that a TCP transfer would get.
func (c fieldConditions) getFairShares() (uplink, downlink wire.Rate) {
	return c.minUplinkRate / wire.Rate(1+c.uplinkFlowCount), c.minDownlinkRate / wire.Rate(1+c.downlinkFlowCount)
}

// addFieldUser returns a connected user whose link changes every few seconds.
func (n *network) addFieldUser(c fieldConditions) *userNode {
	config := n.drawLink(0, 0)
	config.UplinkRate, config.DownlinkRate, config.QueueDuration = c.minUplinkRate, c.minDownlinkRate, c.queueDelay
	config.Delay = (c.maxRTT-c.maxExtraRTT)/2 - c.queueDelay
	n.logEvent("conditions %+v, loss %v, %v NAT", c, config.LossFraction, config.NAT.Kind)
	user := n.addUser(config)
	var changeLink func(machine.Time)
	changeLink = func(machine.Time) {
		now, activity := user.process.Now(), drawOne(n, 0, 1, 1, 1)
		user.host.SetRateFactor(now, drawOne(n, 1, c.maxRateFactor))
		user.host.SetExtraDelay(now, drawOne(n, 0, c.maxExtraRTT/2))
		user.host.SetCrossTraffic(now, activity*c.uplinkFlowCount, activity*c.downlinkFlowCount)
		n.world.Schedule(drawBetween(n, 2*time.Second, 10*time.Second), changeLink)
	}
	changeLink(0)
	n.waitUntil(c.getSetupTimeout(), "the first session", user.isConnected)
	return user
}

func (c fieldConditions) getSetupTimeout() time.Duration { return maxStall + 10*c.maxRTT }

// fieldLoadDuration is the time that the flows of runFieldFlows take at the fair share. They get four times that.
const fieldLoadDuration = 10 * time.Second

// runFieldFlows opens transfers over fieldLoadDuration, and waits for their ends.
func (u *userNode) runFieldFlows(c fieldConditions) {
	n := u.network
	uplinkRate, downlinkRate := c.getFairShares()
	flowCount, spread := drawOne(n, 2, 6, 20), drawOne(n, 0, fieldLoadDuration)
	for range flowCount {
		plan := drawOne(n, planUpload(uplinkRate.GetByteCount(fieldLoadDuration)/flowCount), planDownload(downlinkRate.GetByteCount(fieldLoadDuration)/flowCount))
		n.world.Schedule(drawBetween(n, 0, spread), func(machine.Time) { u.openFlow(plan) })
	}
	n.world.RunFor(fieldLoadDuration)
	n.waitUntil(3*fieldLoadDuration+c.getSetupTimeout(), "the end of all flows", n.areFlowsEnded)
}

func TestFieldConditionsBreakNoFlow(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addRandomRelays()
		for _, r := range n.relays {
			r.isHostile = false
		}
		conditions := n.drawFieldConditions()
		n.addFieldUser(conditions).runFieldFlows(conditions)
		for _, f := range n.flows {
			f.expectSuccess(0)
		}
		n.expectNoLeak()
	})
}

func TestFieldConditionsWithFailingRelays(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addRandomRelays()
		conditions, injector := n.drawFieldConditions(), faultInjector{network: n}
		user := n.addFieldUser(conditions)
		for range drawBetween(n, 1, 4) {
			n.world.Schedule(drawBetween(n, 0, fieldLoadDuration), func(machine.Time) { injector.replaceRelay(drawOne(n, n.relays...), false) })
		}
		user.runFieldFlows(conditions)
		user.openFlow(planDownload(5000)).expectSuccess(conditions.getSetupTimeout())
		user.openFlow(planUpload(5000)).expectSuccess(conditions.getSetupTimeout())
		n.world.RunFor(maxEviction)
		n.expectNoLeak()
	})
}
