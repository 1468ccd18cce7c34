package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/wire"
)

// findEvictionReason returns the reason of the user's last eviction of r, or "".
func (u *userNode) findEvictionReason(r *relayNode) (reason string) {
	for _, eviction := range u.getStatus().Destinations[0].Evictions {
		if eviction.Relay == r.String() {
			reason = eviction.Verdict
		}
	}
	return reason
}

func (u *userNode) expectNoEviction() {
	u.network.t.Helper()
	counters := u.getStatus().Counters.Window
	u.network.require(counters.BlackholeEvictions+counters.DeadEvictions == 0, "honest relays were evicted: %+v", counters)
}

func (u *userNode) killWindowRelays() {
	for _, r := range u.listWindowRelays() {
		r.process.Kill()
	}
}

func TestOneFlowAggregatesRelays(t *testing.T) {
	cluster{}.runTransferTest(t, 16_000_000, func(n *network, f *flow) {
		goodput := f.expectSuccess(time.Minute).getGoodput()
		n.require(goodput >= 12*wire.Mbit, "goodput = %d kbit/s, expected at least 12,000", goodput/wire.Kbit)
		f.user.expectNoEviction()
	})
}

func TestPauseOfBusiestRelay(t *testing.T) {
	cluster{}.runTransferTest(t, 5_000_000, func(n *network, f *flow) {
		n.world.RunFor(time.Second)
		busiest := n.findBusiestRelay()
		busiest.process.Pause(time.Hour)
		f.expectSuccess(time.Minute).expectGapAtMost(300 * time.Millisecond)
		n.waitUntil(5*time.Second, "the eviction as dead", func() bool { return f.user.findEvictionReason(busiest) == "dead" })
	})
}

func TestDeathOfEveryRelayInUse(t *testing.T) {
	cluster{}.runTransferTest(t, 5_000_000, func(n *network, f *flow) {
		n.world.RunFor(time.Second)
		f.user.killWindowRelays()
		f.expectSuccess(time.Minute).expectGapAtMost(2 * time.Second)
	})
}

func TestPushOnIdleFlowWhoseRelaysDied(t *testing.T) {
	t.Parallel()
	for _, nat := range []wire.Reachability{wire.ReachabilityPublic, wire.ReachabilityCone} {
		t.Run(nat.String(), func(t *testing.T) {
			cluster{nat: nat}.runTest(t, func(n *network, user *userNode) {
				f := user.openIdleFlow()
				n.world.RunFor(time.Minute)
				user.killWindowRelays()
				f.origin.expectDelivery(3000, maxStall)
			})
		})
	}
}

func TestBlackholeIsFlaggedWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	for name, behavior := range map[string]hostile.Config{
		"both": {}, "to_user": {SkipToGateway: true}, "to_gateway": {SkipToUser: true}, "large": {MinAffectedSize: 700},
	} {
		behavior.Behavior, behavior.AffectedFraction = dropEverything.Behavior, 1
		t.Run(name, func(t *testing.T) {
			cluster{behavior: behavior, relayRate: 500 * wire.Kbit}.runTest(t, func(n *network, user *userNode) {
				f := user.openFlow(flowPlan{client: script{writeBytes: 2_000_000}, origin: script{writeBytes: 2_000_000}})
				n.world.RunFor(time.Second)
				liar := n.findBusiestRelay()
				liar.isHostile = true
				n.waitUntil(6*time.Second, "the eviction as blackhole", func() bool { return user.findEvictionReason(liar) == "blackhole" })
				f.expectSuccess(time.Minute)
				duration := liar.drops[user.label].evictionDuration
				n.require(duration <= 3*time.Second, "the blackhole got new data for %v", duration)
			})
		})
	}
}

func TestDownloaderEvictsRelayThatDropsOnlyUpstream(t *testing.T) {
	behavior := dropEverything
	behavior.SkipToUser = true
	cluster{behavior: behavior, relayRate: 500 * wire.Kbit, relayCount: 6}.runTest(t, func(n *network, user *userNode) {
		user.openFlow(planDownload(100_000_000))
		n.world.RunFor(time.Second)
		liar := n.findBusiestRelay()
		liar.isHostile = true
		n.waitUntil(maxEviction, "the eviction", func() bool { return user.findEvictionReason(liar) != "" })
	})
}

// The eviction check of every network fails if a blackhole gets data when its quarantine ends.
func TestBlackholeGetsNoDataAfterQuarantine(t *testing.T) {
	behavior := dropEverything
	behavior.MinAffectedSize = 700
	cluster{behavior: behavior, relayRate: 128 * wire.Kbit, relayCount: 3}.runTransferTest(t, 100_000_000, func(n *network, f *flow) {
		n.relays[0].isHostile = true
		n.world.RunFor(3 * time.Minute)
		n.require(f.user.findEvictionReason(n.relays[0]) != "", "the blackhole was not evicted")
	})
}

func TestOnlyHonestRelayIsFoundAmongBlackholes(t *testing.T) {
	cluster{behavior: dropEverything, relayCount: 20}.runTransferTest(t, 2_000_000, func(n *network, f *flow) {
		n.world.RunFor(200 * time.Millisecond)
		members := f.user.listWindowRelays()
		honestIndex := slices.IndexFunc(n.relays, func(r *relayNode) bool { return !slices.Contains(members, r) })
		for index, r := range n.relays {
			r.isHostile = index != honestIndex
		}
		f.expectSuccess(time.Minute)
	})
}

func TestReceiptsDoNotCountAsDelivery(t *testing.T) {
	cluster{behavior: dropEverything}.runTest(t, func(n *network, user *userNode) {
		f := user.openIdleFlow()
		f.client.expectDelivery(5000, time.Second)
		n.world.RunFor(2 * time.Second)
		for _, r := range n.relays {
			r.isHostile = true
		}
		user.allowFailures(0)
		f.client.appendBytes(50_000)
		f.client.expectReset(maxStall)
		n.require(f.result.DeliveredOffset == 5000 && !user.isConnected(), "expected 5000 delivered bytes and no connection: %v", f)
	})
}

func TestRandomLossEvictsNoRelay(t *testing.T) {
	cluster{relayCount: 8}.runTest(t, func(n *network, user *userNode) {
		config := user.link
		config.LossFraction = 0.03
		lossyUser := n.addUser(config)
		for _, plan := range []flowPlan{planDownload(4_000_000), planUpload(4_000_000)} {
			goodput := lossyUser.openFlow(plan).expectSuccess(time.Minute).getGoodput()
			n.require(goodput >= 8*wire.Mbit, "goodput = %d kbit/s, expected half of the relays' capacity", goodput/wire.Kbit)
		}
		lossyUser.expectNoEviction()
	})
}

func TestIdlenessCausesNoLookupOrEviction(t *testing.T) {
	cluster{nat: wire.ReachabilityCone}.runTest(t, func(n *network, user *userNode) {
		user.openIdleFlow()
		directory := n.deployment.Directories[0]
		directory.LookupCount = 0
		for range 8 {
			n.world.RunFor(drawBetween(n, 5*time.Second, 90*time.Second))
			user.openFlow(planDownload(500_000)).expectSuccess(2 * time.Second)
		}
		n.require(directory.LookupCount == 0, "lookup count = %d, expected 0", directory.LookupCount)
		user.expectNoEviction()
	})
}

func TestIdleWindowShrinksAndRefillsAtTheNextOpen(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.openIdleFlow()
		n.world.RunFor(40 * time.Second)
		for _, r := range user.listWindowRelays()[:4] {
			r.process.Kill()
		}
		n.world.RunFor(40 * time.Second)
		n.require(len(user.listWindowRelays()) == 8, "the idle window has %d relays, expected 8", len(user.listWindowRelays()))
		user.openFlow(planDownload(1000)).expectSuccess(time.Second)
		n.world.RunFor(100 * time.Millisecond)
		n.require(len(user.listWindowRelays()) == 10, "the window has %d relays after an open, expected 10", len(user.listWindowRelays()))
	})
}

func (u *userNode) measureLinkRate(duration time.Duration) wire.Rate {
	countBytes := func() int64 {
		counters := u.host.GetCounters(u.process.Now())
		return int64(counters.Uplink.OfferedBytes + counters.Downlink.OfferedBytes)
	}
	initialBytes := countBytes()
	u.network.world.RunFor(duration)
	return wire.ComputeRate(countBytes()-initialBytes, duration)
}

func TestIdleFlowCostsLittle(t *testing.T) {
	cluster{nat: wire.ReachabilityCone}.runTest(t, func(n *network, user *userNode) {
		f := user.openIdleFlow()
		f.origin.expectDelivery(50_000, time.Second)
		f.client.expectDelivery(50_000, time.Second)
		n.world.RunFor(time.Second)
		rate, bufferedBytes := user.measureLinkRate(2*time.Minute), f.gateway.Machine.GetStatus().BufferedBytes
		n.require(rate <= 150 && bufferedBytes == 0, "%d bytes/s and %d buffered bytes, expected at most 150 and 0", rate, bufferedBytes)
	})
}

func TestSenderWithoutFlowsFallsSilentAndKeepsItsSession(t *testing.T) {
	cluster{nat: wire.ReachabilityCone, relayCount: 12}.runTest(t, func(n *network, user *userNode) {
		n.world.RunFor(6 * time.Minute)
		n.require(user.measureLinkRate(30*time.Second) == 0, "the sender is not silent")
		f := user.openFlow(planDownload(50_000)).expectSuccess(3 * time.Second)
		n.world.RunFor(time.Second)
		n.require(f.gateway.Machine.GetStatus().HandshakeCount == 1, "the sender started a new session")
	})
}

func TestDirectoryAndSeveralRelaysKilled(t *testing.T) {
	cluster{nat: wire.ReachabilityCone}.runTransferTest(t, 3_000_000, func(n *network, f *flow) {
		n.world.RunFor(500 * time.Millisecond)
		n.deployment.Directories[0].Process.Kill()
		for _, r := range f.user.listWindowRelays()[2:] {
			r.process.Kill()
		}
		f.expectSuccess(time.Minute)
		n.world.RunFor(2 * time.Minute)
		f.user.openFlow(planDownload(1_000_000)).expectSuccess(2 * time.Second)
	})
}

func TestRecoveredRelaysReplaceTheLastOnes(t *testing.T) {
	cluster{relayCount: 8, relayRate: wire.Mbit}.runTransferTest(t, 12_000_000, func(n *network, f *flow) {
		for _, paused := range n.relays[:4] {
			paused.process.Pause(4 * time.Second)
		}
		n.world.RunFor(6 * time.Second)
		for _, killed := range n.relays[4:] {
			killed.process.Kill()
		}
		f.expectSuccess(time.Minute).expectGapAtMost(4 * time.Second)
	})
}
