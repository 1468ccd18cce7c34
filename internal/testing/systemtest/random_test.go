package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

const (
	// Flows and faults start during faultPeriod, and a fault lasts up to maxFaultDuration.
	faultPeriod      = 20 * time.Second
	maxFaultDuration = 12 * time.Second
	// maxHarmlessOutage is the total interruption of a user's connectivity that must break no flow.
	maxHarmlessOutage = 5 * time.Second
)

func TestRandomFaults(t *testing.T) {
	runSeeds(t, 300, func(t *testing.T, seed uint64) { runRandomNetwork(t, seed) })
}

func TestRandomFaultsWithEarlyDataAndLittleMemory(t *testing.T) {
	runSeeds(t, 60, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed, gatewayCount: 2, limits: gateway.Limits{MemoryBytes: 512 << 10}})
		n.usesFastOpen = n.drawChance(0.5)
		n.runRandomFaults(func(user *userNode) {
			if n.usesFastOpen || n.drawChance(0.5) {
				user.openEarlyFlow(n.drawPlan())
			} else {
				user.openFlow(n.drawPlan())
			}
		})
	})
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		first, second, other := runRandomNetwork(t, seed), runRandomNetwork(t, seed), runRandomNetwork(t, seed+1)
		if first != second || first == other {
			t.Fatalf("%s: digests = %x and %x, and %x for the next seed; expected only the first two to be equal", seeded.SafetyViolation, first, second, other)
		}
	})
}

// runRandomNetwork derives a network, its flows and its faults from seed, runs it and returns its trace digest.
func runRandomNetwork(t *testing.T, seed uint64) uint64 {
	n := newNetwork(t, networkConfig{seed: seed, gatewayCount: 1 + int(seed%5/4), shardCount: 1 + int(seed%3)})
	n.runRandomFaults(func(user *userNode) { user.openFlow(n.drawPlan()) })
	return n.monitor.digest
}

func (n *network) runRandomFaults(openFlow func(*userNode)) {
	drawProbability := func() float64 { return drawOne(n, 0, 0, 0.002, 0.01) }
	n.impairment = impairment{drawProbability(), drawProbability(), drawProbability(), drawProbability(), drawProbability(), drawProbability()}
	n.logEvent("impairment %+v", n.impairment)
	n.addRandomRelays()
	for range drawBetween(n, 1, 3) {
		user := n.addUser(n.drawLink(4*wire.Mbit, 20*wire.Mbit))
		n.logEvent("%v: %v NAT", user, user.link.NAT.Kind)
		for range drawBetween(n, 3, 8) {
			n.world.Schedule(drawBetween(n, 0, faultPeriod), func(machine.Time) { openFlow(user) })
		}
	}
	injector := faultInjector{network: n, outages: map[*userNode]time.Duration{}}
	for range drawBetween(n, 0, 12) {
		n.world.Schedule(drawBetween(n, time.Second, faultPeriod), func(machine.Time) { injector.injectFault() })
	}
	n.world.RunFor(faultPeriod + maxFaultDuration + maxStall)
	n.logEvent("every user must be served again")
	for _, user := range n.users {
		user.openFlow(planDownload(20_000)).expectSuccess(2 * maxStall)
	}
	n.waitUntil(3*time.Minute, "the end of all flows", n.areFlowsEnded)
	n.expectNoLeak()
}

// expectNoLeak waits until the nodes have released the sockets and buffers of ended flows.
func (n *network) expectNoLeak() {
	n.t.Helper()
	for _, g := range n.deployment.Gateways {
		n.waitUntil(90*time.Second, "the gateway to release its flows", func() bool {
			status := g.Machine.GetStatus()
			return g.Process.IsKilled() || status.FlowCount == 0 && status.BufferedBytes == 0 && g.Process.GetSocketCount() == 0
		})
	}
	for _, user := range n.users {
		n.require(user.process.GetSocketCount() == 0, "%v leaked a socket", user)
	}
}

func (n *network) drawLink(minRate, maxRate wire.Rate) link.Config {
	rate := drawBetween(n, minRate, maxRate)
	return link.Config{
		UplinkRate: rate, DownlinkRate: 4 * rate, QueueDuration: drawOne[time.Duration](n, 40, 200, 900) * time.Millisecond,
		Delay: drawBetween(n, time.Millisecond, 40*time.Millisecond), Jitter: drawBetween(n, 0, 10*time.Millisecond),
		LossFraction: drawOne(n, 0, 0.003, 0.015), LossBurstPackets: drawOne(n, 1, 2.5),
		NAT: link.NATConfig{
			Kind:      drawOne(n, wire.ReachabilityPublic, wire.ReachabilityCone, wire.ReachabilityCone, wire.ReachabilitySymmetric),
			Filtering: true, IdleTimeout: drawBetween(n, 20*time.Second, time.Minute),
		},
	}
}

// addRandomRelays gives each gateway honest public relays, which every user can
// reach, and adds others behind NAT, of which some are hostile.
func (n *network) addRandomRelays() {
	const minPublicRelayCount = 5
	addRelay := func(config link.Config) *relayNode {
		return n.addRelay(config, drawOne(n, 0, config.UplinkRate), n.drawBehavior())
	}
	for _, g := range n.deployment.Gateways {
		for len(slices.DeleteFunc(slices.Clone(n.relays), func(r *relayNode) bool { return r.getStatus().Gateway != g.ID })) < minPublicRelayCount {
			n.require(len(n.relays) < 100, "relays do not register with gateway %d", g.ID)
			for range minPublicRelayCount {
				config := n.drawLink(500*wire.Kbit, 4*wire.Mbit)
				config.NAT = link.NATConfig{}
				addRelay(config)
			}
			n.world.RunFor(time.Second)
		}
	}
	for range drawBetween(n, 2, 9) {
		r := addRelay(n.drawLink(128*wire.Kbit, 8*wire.Mbit))
		if r.isHostile = n.drawChance(0.35); r.isHostile {
			n.logEvent("relay %v is hostile: %+v", r, r.behavior)
		}
	}
	n.world.RunFor(2 * time.Second)
}

func (n *network) drawBehavior() hostile.Config {
	direction := n.random.IntN(4)
	return hostile.Config{
		Behavior:            drawOne(n, "drop", "drop", "drop", "throttle", "corrupt", "replay", "close"),
		StartAfterPairBytes: drawOne[int64](n, 0, 5000, 50_000), SkipToUser: direction == 0, SkipToGateway: direction == 1,
		AffectedFraction: drawOne(n, 1, 1, 0.3), MinAffectedSize: drawOne(n, 0, 0, 700),
		ThrottleRate: 32 * wire.Kbit, ThrottleQueueDuration: time.Second,
	}
}

func (n *network) drawScript() script {
	s := script{writeBytes: drawBetween(n, 0, drawOne(n, 0, 2000, 2000, 60_000, 60_000, 200_000, 900_000))}
	switch n.random.IntN(16) {
	case 0:
		s.readDelay = drawBetween(n, 0, 20*time.Second)
	case 1:
		s.readRate = drawBetween(n, 256*wire.Kbit, 2*wire.Mbit)
	case 2:
		s.resetDelay, s.staysOpen = drawBetween(n, 1, drawOne(n, time.Second, faultPeriod)), n.drawChance(0.5)
	}
	return s
}

func (n *network) drawPlan() flowPlan {
	plan := flowPlan{
		client: n.drawScript(), origin: n.drawScript(), connectDelay: drawBetween(n, 0, 200*time.Millisecond),
		originSocket: simulation.SocketConfig{
			Latency: drawBetween(n, 0, 40*time.Millisecond), SendBufferBytes: drawOne(n, 0, 10_000), ReceiveBufferBytes: drawOne(n, 0, 10_000),
		},
	}
	switch n.random.IntN(12) {
	case 0, 1, 2, 3:
		plan.origin.waitBytes = plan.client.writeBytes
	case 4, 5:
		plan.origin.waitsForEOF = true
	case 6, 7:
		plan.client.waitsForEOF = true
	case 8:
		plan.refusal = wire.ReasonConnectionRefused
	}
	return plan
}

// faultInjector applies random faults and records which failures they justify.
type faultInjector struct {
	*network
	outages map[*userNode]time.Duration
}

func (f *faultInjector) injectFault() {
	n := f.network
	duration := drawBetween(n, 0, drawOne(n, 3*time.Second, 3*time.Second, maxFaultDuration))
	user, g, r := drawOne(n, n.users...), drawOne(n, n.deployment.Gateways...), drawOne(n, n.relays...)
	switch kind := n.random.IntN(24); {
	case kind < 6:
		n.logEvent("pause relay %v for %v", r, duration)
		r.process.Pause(duration)
	case kind < 16:
		f.replaceRelay(r, kind < 9)
	case kind < 19:
		n.logEvent("change the address of %v after an outage of %v", user, duration)
		user.changeAddress(duration)
		f.recordOutage(duration, false, user)
	case kind == 19:
		n.logEvent("pause %v for %v", user, duration)
		user.pauseSender(duration)
		f.recordOutage(duration, false, user)
	case kind == 20:
		n.logEvent("restart %v", user)
		user.restartSender()
	case kind == 21:
		n.logEvent("pause gateway %d for %v", g.ID, duration)
		g.Process.Pause(duration)
		f.recordOutage(duration, false, n.users...)
	case kind == 22 && !g.Process.IsKilled():
		n.logEvent("kill gateway %d for %v", g.ID, duration)
		g.Process.Kill()
		n.world.Schedule(duration, func(machine.Time) { g.Start() })
		f.recordOutage(duration, true, n.users...)
	case kind == 23:
		// A sender without a session needs the directory, so the outage is shorter than its timeout for an open.
		duration = min(duration, 3*time.Second)
		n.logEvent("kill the directory for %v", duration)
		n.deployment.Directories[0].Process.Kill()
		n.world.Schedule(duration, func(machine.Time) { n.deployment.Directories[0].Start() })
	}
}

func (f *faultInjector) recordOutage(duration time.Duration, losesState bool, users ...*userNode) {
	for _, user := range users {
		if f.outages[user] += duration; losesState {
			f.outages[user] += maxHarmlessOutage
		}
		if f.outages[user] >= maxHarmlessOutage {
			user.allowFailures(duration + maxStall)
		}
	}
}

func (f *faultInjector) replaceRelay(r *relayNode, isGraceful bool) {
	f.relays = slices.DeleteFunc(f.relays, func(other *relayNode) bool { return other == r })
	successor := f.addRelay(r.link, r.rate, r.behavior)
	successor.isHostile = r.isHostile
	f.logEvent("replace relay %v with %v (graceful: %t)", r, successor, isGraceful)
	if !isGraceful {
		r.process.Kill()
		return
	}
	r.host.Post(r.relay.Leave)
	f.world.Schedule(relay.LeaveDuration, func(machine.Time) { r.process.Kill() })
}
