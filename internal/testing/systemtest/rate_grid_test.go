package systemtest

import (
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

var gridMaxMbit = flag.Int("grid-max-mbit", 0, "highest link rate of TestRateGrid; 0 skips that measurement")

// gridLink is one point of the grid. tcp is a copy of the user's link that carries only CUBIC transfers.
type gridLink struct {
	bottleneck
	tcp node
}

// gridCases return their figures as NAME=VALUE pairs. docs/rate-control.md describes them.
var gridCases = map[string]func(g gridLink) string{
	"alone":         gridLink.measureAlone,
	"beside-tcp":    gridLink.measureBesideTCP,
	"requests":      gridLink.measureRequestsBesideTCP,
	"varying-rate":  gridLink.measureVaryingRate,
	"user-rtt":      func(g gridLink) string { return g.measureLongerRoute(g.node) },
	"relay-rtt":     func(g gridLink) string { return g.measureLongerRoute(g.listRelayNodes()...) },
	"reordering":    gridLink.measureReordering,
	"fading-relays": gridLink.measureFadingRelays,
	"fading-link":   gridLink.measureFadingLink,
	"burst-loss":    gridLink.measureBurstLoss,
	"jitter":        gridLink.measureJitter,
	"cpu-steal":     gridLink.measureCPUSteal,
}

// TestRateGrid is a measurement on random links. It fails only if a promise is violated.
func TestRateGrid(t *testing.T) {
	if *gridMaxMbit == 0 {
		t.Skip("-grid-max-mbit is 0")
	}
	for name, measure := range gridCases {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 40, func(t *testing.T, seed uint64) {
				g := newGridLink(t, seed)
				t.Logf("%s seed %d: upload %t, %d kbit/s, round trip %d ms, queue %d ms: %s",
					name, seed, g.isUpload, g.rate/wire.Kbit, 2*g.link.Delay.Milliseconds(), g.link.QueueDuration.Milliseconds(), measure(g))
			})
		})
	}
}

func newGridLink(t *testing.T, seed uint64) gridLink {
	n := newNetwork(t, networkConfig{seed: 2 * seed})
	n.world.Filter = nil // The record of all nonces would take most of the time.
	rate := drawLogUniform(n, 250*wire.Kbit, wire.Rate(*gridMaxMbit)*wire.Mbit)
	config := link.Config{
		UplinkRate: rate, DownlinkRate: rate, Delay: drawLogUniform(n, 5*time.Millisecond, 600*time.Millisecond),
		QueueDuration: drawLogUniform(n, 20*time.Millisecond, 2*time.Second),
	}
	for range 16 {
		n.addRelay(link.Config{Delay: drawBetween(n, 3*time.Millisecond, 15*time.Millisecond)}, max(2*wire.Mbit, rate/4), hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	g := gridLink{bottleneck{n.addUser(config), rate, seed%3 == 1}, node{network: n, link: config}}
	g.tcp.link.Address = n.allocateAddress(roleUser)
	g.tcp.startProcess()
	n.waitUntil(2*maxStall, "the first session", g.isConnected)
	n.world.RunFor(5 * time.Second)
	return g
}

func (g gridLink) listRelayNodes() (nodes []node) {
	for _, r := range g.network.relays {
		nodes = append(nodes, r.node)
	}
	return nodes
}

// startTransfers starts one transfer through Lirra and one over g.tcp.
func (g gridLink) startTransfers() *flow {
	g.setTCPCount(g.tcp, 1)
	return g.startTransfer()
}

func (g gridLink) setTCPCount(host node, count int) {
	bottleneck{&userNode{node: host}, g.rate, g.isUpload}.setCompetitorCount(count)
}

func (g gridLink) countTCPBytes(host node) float64 {
	const payloadFraction = 1448.0 / 1500
	counters := host.host.GetCounters(host.process.Now())
	return float64(counters.Uplink.CrossTrafficBytes+counters.Downlink.CrossTrafficBytes) * payloadFraction
}

// measureRatios returns the goodput of f and of the TCP transfers beside it, relative to that of all transfers over g.tcp.
func (g gridLink) measureRatios(f *flow, warmup, duration time.Duration) (ratio, competitorRatio float64) {
	g.network.world.RunFor(warmup)
	referenceBytes, competitorBytes := g.countTCPBytes(g.tcp), g.countTCPBytes(g.node)
	byteCount := float64(f.measureGoodput(duration).GetByteCount(duration))
	referenceBytes, competitorBytes = g.countTCPBytes(g.tcp)-referenceBytes, g.countTCPBytes(g.node)-competitorBytes
	return byteCount / referenceBytes, competitorBytes / referenceBytes
}

func (g gridLink) formatGoodput(f *flow) string {
	ratio, _ := g.measureRatios(f, 10*time.Second, 30*time.Second)
	return fmt.Sprintf("goodput=%.2f", ratio)
}

// repeatAction calls action after each interval that it returns.
func (n *network) repeatAction(action func() time.Duration) {
	n.world.Schedule(action(), func(machine.Time) { n.repeatAction(action) })
}

func (f *flow) measureEchoP95() time.Duration {
	durations := make([]time.Duration, 40)
	for index := range durations {
		start := f.network.world.Now()
		f.client.expectDelivery(200, maxStall)
		f.origin.expectDelivery(200, maxStall)
		durations[index] = f.network.world.Now().Sub(start)
	}
	slices.Sort(durations)
	return durations[len(durations)*95/100-1]
}

func (g gridLink) measureAlone() string {
	echo := g.openIdleFlow()
	idleP95 := echo.measureEchoP95()
	return fmt.Sprintf("%s added_ms=%d", g.formatGoodput(g.startTransfers()), (echo.measureEchoP95() - idleP95).Milliseconds())
}

func (g gridLink) measureBesideTCP() string {
	f := g.startTransfers()
	g.setTCPCount(g.node, 1)
	g.setTCPCount(g.tcp, 2)
	ratio, competitorRatio := g.measureRatios(f, 15*time.Second, time.Minute)
	return fmt.Sprintf("share=%.2f tcp_share=%.2f", 2*ratio, 2*competitorRatio)
}

// measureRequestsBesideTCP compares with a TCP request that loses no packet: one round trip to connect, three of slow start, and half of the link.
func (g gridLink) measureRequestsBesideTCP() string {
	const byteCount = 50_000
	n, durations := g.network, make([]time.Duration, 30)
	g.host.SetCrossTraffic(g.process.Now(), 0, 1)
	n.world.RunFor(15 * time.Second)
	for index := range durations {
		f := g.openFlow(planDownload(byteCount))
		f.waitUntil(time.Minute, "the response", func() bool { return f.client.readBytes == byteCount })
		durations[index] = n.world.Now().Sub(f.startTime)
		n.world.RunFor(drawBetween(n, 0, 2*time.Second))
	}
	slices.Sort(durations)
	reference := 4*(2*g.link.Delay+g.link.QueueDuration) + (g.rate / 2).GetDuration(byteCount)
	return fmt.Sprintf("median_time=%.2f max_time=%.2f", float64(durations[len(durations)/2])/float64(reference), float64(slices.Max(durations))/float64(reference))
}

func (g gridLink) measureVaryingRate() string {
	f, period, factor := g.startTransfers(), drawBetween(g.network, 2500*time.Millisecond, 7*time.Second), 1.0
	g.network.repeatAction(func() time.Duration {
		factor = 1.1 - factor
		g.host.SetRateFactor(g.process.Now(), factor)
		g.tcp.host.SetRateFactor(g.tcp.process.Now(), factor)
		return period
	})
	return g.formatGoodput(f)
}

func (g gridLink) measureLongerRoute(nodes ...node) string {
	f, extraDelay := g.startTransfers(), drawBetween(g.network, 25*time.Millisecond, 200*time.Millisecond)
	for _, delayed := range append(nodes, g.tcp) {
		delayed.host.SetExtraDelay(delayed.process.Now(), extraDelay)
	}
	return g.formatGoodput(f)
}

func (g gridLink) measureReordering() string {
	n := g.network
	fraction, delay := drawOne(n, 0.02, 0.05, 0.2), drawBetween(n, 5*time.Millisecond, 60*time.Millisecond)
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if getRole(source) != roleRelay || !n.drawChance(fraction) {
			return true
		}
		n.injectLater(delay, source, destination, datagram)
		return false
	}
	return fmt.Sprintf("%v by %d ms: %s", fraction, delay.Milliseconds(), g.formatGoodput(g.startTransfers()))
}

func (g gridLink) measureFadingRelays() string {
	n := g.network
	fadeDuration := drawBetween(n, 100*time.Millisecond, 800*time.Millisecond)
	for _, r := range n.relays {
		n.repeatAction(func() time.Duration {
			r.host.Pause(r.process.Now(), fadeDuration)
			return drawBetween(n, time.Second, 9*time.Second)
		})
	}
	return g.formatGoodput(g.startTransfers())
}

// measureDrops drops the user's datagrams for which isDropped holds. The reference link has no loss.
func (g gridLink) measureDrops(isDropped func() bool) string {
	g.network.world.Filter = func(source, destination netip.AddrPort, _ []byte) bool {
		return getRole(source) != roleUser && getRole(destination) != roleUser || !isDropped()
	}
	return g.formatGoodput(g.startTransfers())
}

func (g gridLink) measureFadingLink() string {
	n, fadeEnd := g.network, machine.Time(0)
	fadeDuration := drawBetween(n, 50*time.Millisecond, 400*time.Millisecond)
	n.repeatAction(func() time.Duration {
		fadeEnd = n.world.Now().Add(fadeDuration)
		return drawBetween(n, 2*time.Second, 6*time.Second)
	})
	return fmt.Sprintf("%d ms: %s", fadeDuration.Milliseconds(), g.measureDrops(func() bool { return n.world.Now() < fadeEnd }))
}

func (g gridLink) measureBurstLoss() string {
	n, isLosing := g.network, false
	fraction, burstLength := drawOne(n, 0.01, 0.03, 0.06), drawOne(n, 1.0, 3, 5, 10)
	return fmt.Sprintf("%v in bursts of %v: %s", fraction, burstLength, g.measureDrops(func() bool {
		isLosing = isLosing && !n.drawChance(1/burstLength) || n.drawChance(fraction/burstLength)
		return isLosing
	}))
}

func (g gridLink) measureJitter() string {
	n := g.network
	maxDelay, interval := drawBetween(n, 5*time.Millisecond, 30*time.Millisecond), drawLogUniform(n, 20*time.Millisecond, 500*time.Millisecond)
	n.repeatAction(func() time.Duration {
		g.host.SetExtraDelay(g.process.Now(), drawBetween(n, 0, maxDelay))
		return interval
	})
	return fmt.Sprintf("%d ms every %d ms: %s", maxDelay.Milliseconds(), interval.Milliseconds(), g.formatGoodput(g.startTransfers()))
}

func (g gridLink) measureCPUSteal() string {
	n := g.network
	pauseDuration := drawBetween(n, 20*time.Millisecond, 100*time.Millisecond)
	n.repeatAction(func() time.Duration {
		n.deployment.Gateways[0].Process.Pause(pauseDuration)
		return drawBetween(n, 2*pauseDuration, 6*pauseDuration)
	})
	return fmt.Sprintf("pauses of %d ms: %s", pauseDuration.Milliseconds(), g.formatGoodput(g.startTransfers()))
}
