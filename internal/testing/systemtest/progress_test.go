package systemtest

import (
	"math"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

const (
	minLinkRate    = 64 * wire.Kbit
	maxProgressRTT = 3 * time.Second
)

func drawLogUniform[T ~int | ~int64](n *network, low, high T) T {
	return T(float64(low) * math.Pow(float64(high)/float64(low), n.random.Float64()))
}

// addUserBehindLink returns a connected user whose link has rate in both directions, and a
// round trip of at most maxProgressRTT with both queues full. Its relays are faster than that link.
func (n *network) addUserBehindLink(rate wire.Rate) *userNode {
	for range drawBetween(n, 4, 20) {
		n.addRelay(link.Config{Delay: drawBetween(n, time.Millisecond, 15*time.Millisecond)}, max(rate, 2*wire.Mbit), hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	oneWayDelay := drawOne(n, maxProgressRTT-60*time.Millisecond, drawLogUniform(n, 100*time.Millisecond, 2*time.Second)) / 2
	config := link.Config{UplinkRate: rate, DownlinkRate: rate, Delay: drawBetween(n, oneWayDelay/50, oneWayDelay*4/5), LossFraction: drawOne(n, 0, 0.01)}
	config.QueueDuration = oneWayDelay - config.Delay
	n.logEvent("%d kbit/s, delay %v, queue %v, loss %v", rate/wire.Kbit, config.Delay, config.QueueDuration, config.LossFraction)
	user := n.addUser(config)
	n.waitUntil(time.Minute, "the first session", user.isConnected)
	n.world.RunFor(drawOne(n, 0, maxStall))
	return user
}

// The flows are open before they write, so that admission cannot help. checkPeriodically fails on any stall or reset.
func TestEveryAcceptedFlowProgresses(t *testing.T) {
	const rateDropFactor, maxFlowCount = 20, 600
	runSeeds(t, 60, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		rate := drawOne(n, minLinkRate, drawLogUniform(n, minLinkRate, 2*wire.Mbit))
		user := n.addUserBehindLink(rate)
		flowLimit := min(int(rate/transport.MinFlowRate), maxFlowCount)
		flowCount, directions, factor := drawOne(n, flowLimit, drawLogUniform(n, 2, flowLimit)), drawBetween(n, 1, 3), drawOne(n, 1.0, rateDropFactor)
		n.logEvent("%d flows, directions %02b, initial rate factor %v", flowCount, directions, factor)
		user.host.SetRateFactor(user.process.Now(), factor)
		if directions == 3 {
			flowCount /= 2
		}
		for range flowCount {
			user.openFlow(idlePlan)
			n.world.RunFor(rate.GetDuration(500))
		}
		n.world.RunFor(maxStall)
		for _, f := range n.flows {
			n.require(f.client.socket != nil, "an idle flow was not accepted: %v", f)
			byteCount := rate.GetByteCount(3*time.Minute) / flowCount
			f.client.appendBytes(byteCount * (directions & 1))
			f.origin.appendBytes(byteCount * (directions >> 1))
		}
		n.world.RunFor(drawBetween(n, time.Second, 5*time.Second))
		user.host.SetRateFactor(user.process.Now(), 1)
		n.world.RunFor(4 * maxStall)
	})
}

func TestPageLoadBesideATransferIsNeverRefused(t *testing.T) {
	const objectCount, objectBytes = 100, 3000
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		rate := drawLogUniform(n, minLinkRate, wire.Mbit)
		user, spread := n.addUserBehindLink(rate), drawOne(n, 0, maxStall)
		user.openFlow(drawOne(n, planDownload, planUpload)(rate.GetByteCount(2 * maxStall)))
		n.world.RunFor(maxStall)
		for range objectCount {
			n.world.Schedule(drawBetween(n, 0, spread), func(machine.Time) { user.openFlow(planDownload(objectBytes)) })
		}
		n.world.RunFor(maxStall)
		n.waitUntil(4*maxStall+3*rate.GetDuration(objectCount*objectBytes), "the end of all flows", n.areFlowsEnded)
		for _, f := range n.flows {
			f.expectSuccess(0)
		}
	})
}

// The queues hold the bytes in flight for twenty times as long after the drop, so only the session bounds the round trip.
func TestRateDropBehindDeepQueuesBreaksNoFlow(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		for range 16 {
			n.addRelay(link.Config{Delay: 5 * time.Millisecond}, 2*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		config := link.Config{
			UplinkRate: drawLogUniform(n, 2*wire.Mbit, 6*wire.Mbit), Delay: drawLogUniform(n, 10*time.Millisecond, 50*time.Millisecond),
			QueueDuration: drawLogUniform(n, 100*time.Millisecond, time.Second),
		}
		config.DownlinkRate = config.UplinkRate * drawOne[wire.Rate](n, 1, 2)
		flowCount := drawLogUniform(n, 1, 60)
		n.logEvent("%d and %d kbit/s, delay %v, queue %v, %d flows each way", config.UplinkRate/wire.Kbit, config.DownlinkRate/wire.Kbit, config.Delay, config.QueueDuration, flowCount)
		user := n.addUser(config)
		n.world.RunFor(3 * time.Second)
		for range flowCount {
			user.openFlow(planDownload(math.MaxInt32))
			user.openFlow(planUpload(math.MaxInt32))
		}
		n.world.RunFor(drawBetween(n, 4*time.Second, 10*time.Second))
		n.logEvent("the rate drops")
		user.host.SetRateFactor(user.process.Now(), 1.0/20)
		n.world.RunFor(4 * maxStall)
	})
}
