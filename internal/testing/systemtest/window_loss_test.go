package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/window"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

const crisisRelayCount, minPublicSurvivorCount = 80, 4

// crowdedPolicy has the base size that the idle budget of a crowded cell allows.
type crowdedPolicy struct {
	window.Adaptive
	size int
}

func (p crowdedPolicy) GetSize() window.Size {
	return window.Size{Min: p.size, Base: p.size, Max: p.size + 2}
}

func newFilteringNAT(kind wire.Reachability) link.NATConfig {
	if kind == wire.ReachabilityPublic {
		return link.NATConfig{}
	}
	return link.NATConfig{Kind: kind, Filtering: true, IdleTimeout: time.Minute}
}

// newCrisisCell returns a cell of scenarios/crisis.toml. A quarter of its relays are public, with the delay and the loss of crowded ones.
// Most windows get the relay that passes only small packets, which keeps their sessions from noticing an outage.
func newCrisisCell(t *testing.T, seed uint64) *network {
	n := newNetwork(t, networkConfig{seed: 2 * seed})
	for index := range crisisRelayCount {
		config := link.Config{Delay: drawBetween(n, 10*time.Millisecond, 60*time.Millisecond), LossFraction: 0.01, LossBurstPackets: 2}
		switch index % 8 {
		case 0, 1:
			config.Delay, config.LossFraction = config.Delay+drawBetween(n, 0, 100*time.Millisecond), 0.03
		case 2:
			config.NAT = newFilteringNAT(wire.ReachabilitySymmetric)
		default:
			config.NAT = newFilteringNAT(wire.ReachabilityCone)
		}
		n.addRelay(config, drawBetween(n, 400*wire.Kbit, 2*wire.Mbit), hostile.Config{})
	}
	for _, behavior := range []hostile.Config{dropEverything, {Behavior: "drop", AffectedFraction: 1, MinAffectedSize: 700}} {
		n.addRelay(link.Config{Delay: 10 * time.Millisecond}, 20*wire.Mbit, behavior).isHostile = true
	}
	n.world.RunFor(6 * time.Second)
	return n
}

// killWindowAndOthers kills the honest members of user's window, and then random relays until maxExitCount have exited.
func (n *network) killWindowAndOthers(user *userNode, maxExitCount int) {
	others := slices.Clone(n.relays)
	n.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	exitCount, publicCount := 0, crisisRelayCount/4
	for _, r := range append(user.listWindowRelays(), others...) {
		isPublic := r.link.NAT == link.NATConfig{}
		if r.isHostile || r.process.IsKilled() || exitCount == maxExitCount || isPublic && publicCount == minPublicSurvivorCount {
			continue
		}
		r.process.Kill()
		if exitCount++; isPublic {
			publicCount--
		}
	}
	n.logEvent("%d public relays remain", publicCount)
}

func TestNewSessionSurvivesTheLossOfItsWindow(t *testing.T) {
	t.Parallel()
	for _, kind := range []wire.Reachability{wire.ReachabilityPublic, wire.ReachabilityCone, wire.ReachabilitySymmetric} {
		t.Run(kind.String(), func(t *testing.T) {
			runSeeds(t, 10, func(t *testing.T, seed uint64) { runWindowLossTest(newCrisisCell(t, seed), kind) })
		})
	}
}

func runWindowLossTest(n *network, kind wire.Reachability) {
	user := n.addUser(link.Config{Delay: drawBetween(n, 10*time.Millisecond, 80*time.Millisecond), LossFraction: 0.007, LossBurstPackets: 2.5, NAT: newFilteringNAT(kind)})
	policy, canTraverse := crowdedPolicy{size: drawBetween(n, 3, 6)}, n.drawChance(0.5)
	user.configureSender = func(config *sender.Config) {
		if config.Policy = policy; !canTraverse {
			config.Ports = nil
		}
	}
	user.restartSender()
	idle := user.openIdleFlow()
	idle.origin.appendBytes(10_000)
	n.world.RunFor(drawOne(n, 0, 200*time.Millisecond, 500*time.Millisecond, time.Second, 2*time.Second, 5*time.Second))
	user.directory.Latency, n.deployment.Directories[0].IsOverloaded = drawOne(n, user.directory.Latency, time.Second), n.drawChance(1.0/3)
	n.killWindowAndOthers(user, drawOne(n, crisisRelayCount/2, crisisRelayCount*3/4))
	idle.origin.expectDelivery(5000, 30*time.Second)
}
