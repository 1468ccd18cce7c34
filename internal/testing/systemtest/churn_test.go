package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// churnRelayCount exceeds the size of a batch of candidates.
const churnRelayCount = 80

func (n *network) addPublicRelays(count int) []*relayNode {
	for range count {
		n.addRelay(link.Config{Delay: 20 * time.Millisecond}, 2*wire.Mbit, dropEverything)
	}
	return n.relays[len(n.relays)-count:]
}

// runStaleCacheTest calls test with an idle flow of a user behind a symmetric NAT.
// Outside its window, all relays but blackholeCount blackholes have exited, and replacements have registered.
func runStaleCacheTest(t *testing.T, blackholeCount int, test func(n *network, idle *flow, replacements []*relayNode)) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addPublicRelays(churnRelayCount)
		n.world.RunFor(3 * time.Second)
		user := n.addUser(link.Config{
			Delay: 30 * time.Millisecond, NAT: link.NATConfig{Kind: wire.ReachabilitySymmetric, Filtering: true, IdleTimeout: 20 * time.Second},
		})
		idle := user.openIdleFlow()
		n.world.RunFor(2 * time.Second)
		members := user.listWindowRelays()
		for index, r := range slices.DeleteFunc(slices.Clone(n.relays), func(r *relayNode) bool { return slices.Contains(members, r) }) {
			if r.isHostile = index < blackholeCount; !r.isHostile {
				r.process.Kill()
			}
		}
		replacements := n.addPublicRelays(churnRelayCount)
		n.world.RunFor(drawBetween(n, 30*time.Second, 50*time.Second))
		test(n, idle, replacements)
	})
}

func (u *userNode) waitUntilWindowHasAny(timeout time.Duration, relays []*relayNode) {
	u.network.t.Helper()
	u.network.waitUntil(timeout, "a replacement in the window", func() bool {
		return slices.ContainsFunc(u.listWindowRelays(), func(r *relayNode) bool { return slices.Contains(relays, r) })
	})
}

// Attaches to dead candidates must not use up the budget for those of the next lookup.
func TestFlowSurvivesDeathOfWindowAndCache(t *testing.T) {
	runStaleCacheTest(t, 0, func(n *network, idle *flow, replacements []*relayNode) {
		for _, r := range replacements[:churnRelayCount/2] {
			r.isHostile = true
		}
		replica := n.deployment.Directories[0]
		replica.LookupCount = 0
		idle.user.killWindowRelays()
		n.waitUntil(maxStall, "a lookup", func() bool { return replica.LookupCount > 0 })
		idle.user.waitUntilWindowHasAny(500*time.Millisecond, replacements)
		idle.origin.expectDelivery(3000, maxStall)
	})
}

// Blackholes answer and do not deliver, as all relays do when the gateway has failed.
func TestBlackholesInAStaleCacheDoNotSuspendLookups(t *testing.T) {
	runStaleCacheTest(t, churnRelayCount/2, func(_ *network, idle *flow, _ []*relayNode) {
		idle.user.killWindowRelays()
		idle.origin.expectDelivery(3000, maxStall)
	})
}

// The timeouts of all cached candidates alone take longer than the limit.
func TestWindowWithOneRelayDoesNotWaitForStaleCandidates(t *testing.T) {
	runStaleCacheTest(t, 0, func(_ *network, idle *flow, replacements []*relayNode) {
		for _, r := range idle.user.listWindowRelays()[1:] {
			r.process.Kill()
		}
		idle.user.waitUntilWindowHasAny(20*time.Second, replacements)
	})
}

func TestFlowSurvivesAddressChangeOfEveryRelay(t *testing.T) {
	cluster{relayCount: 9}.runTest(t, func(n *network, user *userNode) {
		idle := user.openIdleFlow()
		n.world.RunFor(time.Second)
		for _, r := range n.relays {
			r.link.Address = n.allocateAddress(roleRelay)
			r.host.ChangeAddress(r.process.Now(), r.link.Address, 0)
		}
		idle.client.expectDelivery(3000, maxStall)
		idle.origin.expectDelivery(3000, maxStall)
	})
}

// Behind a symmetric NAT or on TCP, the batch of this small cell has the size of a sample.
func TestQuarantinedRelaysReturnWhenABatchHasNoOthers(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		// A busy sender learns of later relays from offers, so its first batch must already count as a sample.
		n.addPublicRelays(13)
		n.world.RunFor(3 * time.Second)
		user := n.addUser(link.Config{NAT: link.NATConfig{Kind: wire.ReachabilitySymmetric, Filtering: true, IdleTimeout: 20 * time.Second}})
		user.openFlow(planDownload(1 << 30))
		idle := user.openIdleFlow()
		n.addPublicRelays(13)
		n.world.RunFor(45 * time.Second)
		paused := user.listWindowRelays()[:16]
		for _, r := range paused {
			r.process.Pause(12 * time.Second)
		}
		n.world.RunFor(18 * time.Second)
		for _, r := range n.relays {
			if !slices.Contains(paused, r) {
				r.process.Kill()
			}
		}
		idle.client.expectDelivery(3000, maxStall)
	})
}
