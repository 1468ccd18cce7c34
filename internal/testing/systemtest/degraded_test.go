package systemtest

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

// degradation describes what happens to the forwarded datagrams in one direction of a gateway's link.
type degradation struct {
	lossFraction, largeLossFraction float64
	delay, jitter                   time.Duration
}

func (n *network) drawDegradation() degradation {
	return degradation{
		lossFraction: drawOne(n, 0, 0.1, 0.3, 0.6, 0.9), largeLossFraction: drawOne(n, 0, 0, 0.5, 0.95),
		delay: drawBetween(n, 0, drawOne(n, 0, time.Second, 5*time.Second)), jitter: drawOne(n, 0, 0, time.Second),
	}
}

func (n *network) degradeGatewayLink(inbound, outbound degradation) {
	n.logEvent("gateway link: inbound %+v, outbound %+v", inbound, outbound)
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		n.checkDatagram(source, destination, datagram)
		applied := inbound
		if getRole(source) == roleGateway {
			applied = outbound
		}
		if getRole(source) != roleGateway && getRole(destination) != roleGateway || !wire.Type(datagram[0]).IsForwarded() {
			return !n.isPartitioned(source, destination)
		}
		if !n.drawChance(applied.lossFraction) && (len(datagram) < 400 || !n.drawChance(applied.largeLossFraction)) {
			n.injectLater(applied.delay+drawBetween(n, 0, applied.jitter), source, destination, datagram)
		}
		return false
	}
}

func TestDegradedGatewayKeepsThePromises(t *testing.T) {
	runDegradedSeeds(t, 200, func(t *testing.T, seed uint64) *network { return newNetwork(t, networkConfig{seed: seed}) })
}

// Outages and lost sessions keep evictions from being decided or reported.
func TestDegradedGatewayWithBlackholes(t *testing.T) {
	runDegradedSeeds(t, 200, func(t *testing.T, seed uint64) *network { return newNetworkWithBlackholes(t, seed, 0, 150, 300, 700) })
}

// These relays pass the smallest probes, and drop both acknowledgments and large probes.
func TestDegradedGatewayWithLowSizeThresholds(t *testing.T) {
	runDegradedSeeds(t, 100, func(t *testing.T, seed uint64) *network { return newNetworkWithBlackholes(t, seed, 50, 70, 100, 125) })
}

// Each hostile relay begins to drop with a packet that its successors have overtaken, so their confirmations prove nothing.
func TestOvertakenFirstDropStaysWithinTheEvictionBound(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		const honestCount, hostileCount, messageCount = 5, 5, 6
		n, config := newNetwork(t, networkConfig{seed: seed}), link.Config{Delay: 10 * time.Millisecond}
		// remainingCounts holds the number of packets up to each relay's first drop.
		remainingCounts := make([]int, honestCount+hostileCount)
		for index := range remainingCounts {
			behavior := dropEverything
			behavior.MinAffectedSize = drawOne(n, 0, 70, 700)
			if n.addRelay(config, 4*wire.Mbit, behavior); index < hostileCount {
				remainingCounts[index] = drawBetween(n, 1, 40)
			}
		}
		n.world.RunFor(3 * time.Second)
		f := n.addUser(config).openIdleFlow()
		n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			n.checkDatagram(source, destination, datagram)
			index := slices.IndexFunc(n.relays, func(r *relayNode) bool { return r.link.Address == destination.Addr() })
			if index < 0 || wire.Type(datagram[0]) != wire.TypeData {
				return true
			}
			if remainingCounts[index]--; remainingCounts[index] != 0 {
				return true
			}
			delay := drawBetween(n, 0, drawOne(n, 100*time.Millisecond, 4*time.Second))
			n.world.Schedule(delay, func(machine.Time) { n.relays[index].isHostile = true })
			n.injectLater(delay, source, destination, datagram)
			return false
		}
		for range messageCount {
			drawOne(n, &f.client, &f.origin).appendBytes(drawOne(n, 5000, 100_000))
			n.world.RunFor(drawBetween(n, time.Second, 2*maxEviction))
		}
	})
}

// These relays pass small probes and drop handshakes. One of them recovers, and lets the sender open paths through all.
func TestRelaysThatDropHandshakesStayWithinTheAllowance(t *testing.T) {
	t.Parallel()
	behavior := dropEverything
	behavior.MinAffectedSize = 150
	for _, relayCount := range []int{2, 6} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint("relays=", relayCount, "_restart=", isRestarted), func(t *testing.T) {
				cluster{behavior: behavior, relayCount: relayCount}.runTest(t, func(n *network, user *userNode) {
					const stepDuration, stepCount = time.Second, 120
					for _, r := range n.relays {
						r.isHostile = true
					}
					if isRestarted {
						user.restartSender()
					}
					user.allowFailures(stepCount * stepDuration)
					for range stepCount {
						user.openFlow(planUpload(100_000))
						n.world.RunFor(stepDuration)
					}
					n.relays[0].isHostile = false
					n.waitUntil(3*time.Minute, "a session", user.isConnected)
					user.openFlow(planUpload(1_000_000)).expectSuccess(time.Minute)
				})
			})
		}
	}
}

func newNetworkWithBlackholes(t *testing.T, seed uint64, minAffectedSizes ...int) *network {
	n := newNetwork(t, networkConfig{seed: seed})
	for range 8 {
		behavior := n.drawBehavior()
		behavior.Behavior, behavior.AffectedFraction, behavior.MinAffectedSize = dropEverything.Behavior, 1, drawOne(n, minAffectedSizes...)
		n.addRelay(n.drawLink(wire.Mbit, 8*wire.Mbit), 0, behavior).isHostile = true
	}
	return n
}

// The gateway has sent all that its credit allows, so only the sender can time the wait for the rest.
func TestLostCreditCountsTowardTheStall(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		const readDelay = 10 * time.Second
		f := user.openFlow(flowPlan{client: script{staysOpen: true, readDelay: readDelay}, origin: script{writeBytes: 5_000_000}})
		user.allowFailures(0)
		n.world.RunFor(readDelay - 100*time.Millisecond)
		n.degradeGatewayLink(degradation{delay: 3 * time.Second}, degradation{largeLossFraction: 1})
		n.world.RunFor(2 * time.Second)
		n.degradeGatewayLink(degradation{}, degradation{largeLossFraction: 1})
		f.client.expectReset(maxStall)
	})
}

// gatewayFaults selects the faults of runGatewayFaults.
type gatewayFaults struct {
	drawDegradation func() degradation
	// pauseChances has the alternatives for the probability of a pause in each step.
	pauseChances []float64
	// mayBreakFlows is set if the round trip can exceed 3 s, or consecutive pauses 5 s.
	mayBreakFlows bool
}

// buildGatewayLossTest changes the loss of each direction among lossFractions, and allows no failure.
func buildGatewayLossTest(lossFractions ...float64) func(*testing.T, uint64) {
	return func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.runGatewayFaults(gatewayFaults{
			drawDegradation: func() degradation { return degradation{lossFraction: drawOne(n, lossFractions...)} }, pauseChances: []float64{0},
		})
	}
}

func TestLossAtTheGatewayBreaksNoFlow(t *testing.T) {
	runSeeds(t, 40, buildGatewayLossTest(0, 0.1, 0.3))
}

func TestHeavyLossAtTheGatewayBreaksNoFlow(t *testing.T) {
	seeded.MarkKnownBug(t, "known-35", resetPattern)
	runSeeds(t, 8, buildGatewayLossTest(0, 0.1, 0.3, 0.6))
}

// runDegradedGateway sends messages through random loss, delay and pauses at the gateway.
// The network's checks fail if any flow stalls, or any eviction takes, for longer than promised.
func (n *network) runDegradedGateway() (deliveredBytes int) {
	return n.runGatewayFaults(gatewayFaults{drawDegradation: n.drawDegradation, pauseChances: []float64{0, 0.03, 0.1}, mayBreakFlows: true})
}

func (n *network) runGatewayFaults(faults gatewayFaults) (deliveredBytes int) {
	const stepDuration, stepCount = 250 * time.Millisecond, 280
	n.addRandomRelays()
	user := n.addUser(n.drawLink(4*wire.Mbit, 20*wire.Mbit))
	flows := make([]*flow, drawOne(n, 1, 4, 30))
	for index := range flows {
		flows[index] = user.openIdleFlow()
	}
	if faults.mayBreakFlows {
		user.allowFailures(stepCount*stepDuration + maxStall)
	}
	pauseChance := drawOne(n, faults.pauseChances...)
	for step := range stepCount {
		if step == 0 || n.drawChance(0.02) {
			n.degradeGatewayLink(faults.drawDegradation(), faults.drawDegradation())
		}
		if n.drawChance(pauseChance) {
			duration := drawBetween(n, 0, 5*time.Second)
			n.logEvent("pause the gateway for %v", duration)
			n.deployment.Gateways[0].Process.Pause(duration)
		}
		switch index := n.random.IntN(len(flows)); {
		case flows[index].isResolved():
			flows[index] = user.openFlow(idlePlan)
		case flows[index].client.socket != nil && n.drawChance(0.05*float64(len(flows))):
			drawOne(n, &flows[index].client, &flows[index].origin).appendBytes(drawOne(n, 80, 1000, 5000, 60_000))
		}
		n.world.RunFor(stepDuration)
	}
	n.degradeGatewayLink(degradation{}, degradation{})
	n.world.RunFor(2 * maxStall)
	n.waitUntil(time.Minute, "the delivery of the surviving flows' bytes", func() bool {
		return !slices.ContainsFunc(n.flows, func(f *flow) bool {
			return !f.isResolved() && (f.client.readBytes < f.origin.writeBytes || f.origin.readBytes < f.client.writeBytes)
		})
	})
	for _, f := range n.flows {
		deliveredBytes += f.client.readBytes + f.origin.readBytes
	}
	user.openFlow(planDownload(60_000)).expectSuccess(2 * maxStall)
	user.openFlow(planUpload(60_000)).expectSuccess(2 * maxStall)
	return deliveredBytes
}

// runDegradedSeeds is runSeeds with a minimum for the mean of the delivered bytes.
// Some degradations let nothing through, so no single seed has a minimum.
func runDegradedSeeds(t *testing.T, defaultCount int, newTestNetwork func(t *testing.T, seed uint64) *network) {
	const minMeanBytes, minRunCount = 30_000, 100
	outcomes := runSeeds(t, defaultCount, func(t *testing.T, seed uint64) {
		t.Log("delivered bytes:", newTestNetwork(t, seed).runDegradedGateway())
	})
	deliveredBytes, pattern := 0, regexp.MustCompile(`delivered bytes: (\d+)`)
	for _, outcome := range outcomes {
		if match := pattern.FindStringSubmatch(outcome.Output); match != nil {
			byteCount, _ := strconv.Atoi(match[1])
			deliveredBytes += byteCount
		}
	}
	if count := len(outcomes); count >= minRunCount && deliveredBytes < count*minMeanBytes {
		t.Errorf("the mean run delivered %d bytes, expected at least %d", deliveredBytes/count, minMeanBytes)
	}
}
