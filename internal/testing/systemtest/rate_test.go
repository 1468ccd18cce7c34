package systemtest

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

// bottleneck is a user whose link is slower than the relays in the direction under test.
type bottleneck struct {
	*userNode
	rate     wire.Rate
	isUpload bool
}

// runBottleneckTest calls test for links of 2 to 8 Mbit/s with round trips of 20 to 150 ms, and queues of 150 ms to maxQueue.
func runBottleneckTest(t *testing.T, maxQueue time.Duration, test func(n *network, b bottleneck)) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		for range 16 {
			n.addRelay(link.Config{Delay: drawBetween(n, 3*time.Millisecond, 15*time.Millisecond)}, 2*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		b := bottleneck{rate: drawLogUniform(n, 2*wire.Mbit, 8*wire.Mbit), isUpload: seed%2 == 1}
		b.userNode = n.addUser(link.Config{
			UplinkRate: b.rate, DownlinkRate: b.rate, Delay: drawLogUniform(n, 10*time.Millisecond, 75*time.Millisecond),
			QueueDuration: drawLogUniform(n, 150*time.Millisecond, maxQueue),
		})
		n.logEvent("%d kbit/s, delay %v, queue %v", b.rate/wire.Kbit, b.link.Delay, b.link.QueueDuration)
		n.world.RunFor(5 * time.Second)
		test(n, b)
	})
}

func (b bottleneck) startTransfer() *flow {
	plan := planDownload(math.MaxInt32)
	if b.isUpload {
		plan = planUpload(math.MaxInt32)
	}
	f := b.openFlow(plan)
	b.network.world.RunFor(5 * time.Second)
	return f
}

func (b bottleneck) setCompetitorCount(count int) {
	if b.isUpload {
		b.host.SetCrossTraffic(b.process.Now(), count, 0)
	} else {
		b.host.SetCrossTraffic(b.process.Now(), 0, count)
	}
}

// measureGoodput runs the network for duration.
func (f *flow) measureGoodput(duration time.Duration) wire.Rate {
	previousBytes := f.client.readBytes + f.origin.readBytes
	f.network.world.RunFor(duration)
	return wire.ComputeRate(int64(f.client.readBytes+f.origin.readBytes-previousBytes), duration)
}

func (b bottleneck) expectShare(goodput wire.Rate, minShare, maxShare float64) {
	b.network.t.Helper()
	share := float64(goodput) / float64(b.rate)
	b.network.require(share >= minShare && share <= maxShare, "goodput is %.2f of the link, expected %.2f to %.2f", share, minShare, maxShare)
}

// expectShortQueue sends small messages in both directions.
func (b bottleneck) expectShortQueue(oneWayDelay time.Duration) {
	b.network.t.Helper()
	idle := b.openIdleFlow()
	var addedDelays []time.Duration
	for range 20 {
		start := b.network.world.Now()
		idle.client.expectDelivery(200, maxStall)
		idle.origin.expectDelivery(200, maxStall)
		addedDelays = append(addedDelays, b.network.world.Now().Sub(start)-2*oneWayDelay)
	}
	slices.Sort(addedDelays)
	b.network.require(addedDelays[len(addedDelays)/2] <= 100*time.Millisecond, "the relays and the queue added %v, expected a median of at most 100 ms", addedDelays)
}

func TestTransferSharesTheLinkWithTCPAndThenEmptiesTheQueue(t *testing.T) {
	runBottleneckTest(t, time.Second, func(n *network, b bottleneck) {
		f := b.startTransfer()
		b.setCompetitorCount(1)
		n.world.RunFor(15 * time.Second)
		b.expectShare(f.measureGoodput(40*time.Second), 0.35, 0.65)
		b.setCompetitorCount(0)
		n.world.RunFor(15 * time.Second)
		b.expectShare(f.measureGoodput(5*time.Second), 0.88, 1)
		b.expectShortQueue(b.link.Delay)
	})
}

// Each fade makes every path suspect, so the probes must not run out.
func TestTransferResumesAfterEachFadeOfTheLink(t *testing.T) {
	runBottleneckTest(t, time.Second, func(n *network, b bottleneck) {
		const fadeDuration, fadeInterval = 300 * time.Millisecond, 3 * time.Second
		f := b.startTransfer()
		n.world.Filter = func(source, destination netip.AddrPort, _ []byte) bool {
			return getRole(source) != roleUser && getRole(destination) != roleUser || n.world.Now().Sub(simulation.StartTime)%fadeInterval > fadeDuration
		}
		n.world.RunFor(20 * time.Second)
		b.expectShare(f.measureGoodput(20*time.Second), 0.65, 0.9)
	})
}

func TestTransferFollowsATenfoldChangeOfTheRate(t *testing.T) {
	runBottleneckTest(t, 250*time.Millisecond, func(_ *network, b bottleneck) {
		const periodCount = 10
		f, goodput := b.startTransfer(), wire.Rate(0)
		for index := range periodCount {
			b.host.SetRateFactor(b.process.Now(), []float64{0.1, 1}[index%2])
			goodput += f.measureGoodput(4*time.Second) / periodCount
		}
		b.expectShare(goodput, 0.75*0.55, 0.55)
	})
}

func TestTransferSurvivesALongerRoute(t *testing.T) {
	runBottleneckTest(t, time.Second, func(n *network, b bottleneck) {
		f, extraDelay := b.startTransfer(), drawBetween(n, 50*time.Millisecond, 250*time.Millisecond)
		b.host.SetExtraDelay(b.process.Now(), extraDelay)
		n.world.RunFor(10 * time.Second)
		b.expectShare(f.measureGoodput(30*time.Second), 0.83, 1)
		b.expectShortQueue(b.link.Delay + extraDelay)
	})
}

// TCP needs five round trips without a loss.
func TestRequestsBesideTCPTakeAboutTwoRoundTrips(t *testing.T) {
	const byteCount, requestCount = 50_000, 30
	runBottleneckTest(t, time.Second, func(n *network, b bottleneck) {
		b.host.SetCrossTraffic(b.process.Now(), 0, 1)
		n.world.RunFor(10 * time.Second)
		var roundTripCounts []float64
		for range requestCount {
			f := b.openFlow(planDownload(byteCount))
			f.waitUntil(maxStall, "the response", func() bool { return f.client.readBytes == byteCount })
			wait := n.world.Now().Sub(f.startTime) - (b.rate / 2).GetDuration(byteCount)
			roundTripCounts = append(roundTripCounts, float64(wait)/float64(2*b.link.Delay+b.link.QueueDuration+30*time.Millisecond))
			n.world.RunFor(time.Second)
		}
		slices.Sort(roundTripCounts)
		n.require(roundTripCounts[requestCount*8/10] <= 2.5, "requests took %.1f round trips, expected at most 2.5 for 80%%", roundTripCounts)
	})
}

// A suspend differs from a pause in that the clock stops too.
func TestGoodputRecoversAfterASuspend(t *testing.T) {
	cluster{relayCount: 8}.runTransferTest(t, math.MaxInt32, func(n *network, f *flow) {
		const suspendDuration = 2 * time.Second
		n.world.RunFor(3 * time.Second)
		expected := f.measureGoodput(2 * time.Second).Scale(0.8)
		for _, process := range []*simulation.Process{f.user.process, f.gateway.Process} {
			f.user.markUnavailable(suspendDuration)
			process.Suspend(suspendDuration)
			n.world.RunFor(suspendDuration + 4*time.Second)
			goodput := f.measureGoodput(3 * time.Second)
			n.require(goodput >= expected, "goodput = %d bytes/s, expected at least %d", goodput, expected)
		}
	})
}
