package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// startDownloadInIdleCell returns the download of the only user of 64 relays of 1 Mbit/s, 10 s after its start.
func startDownloadInIdleCell(t *testing.T, seed uint64, downlinkRate wire.Rate) (*network, *flow) {
	// Only even network seeds have pooled relay state.
	n := newNetwork(t, networkConfig{seed: 2 * seed})
	n.addHonestRelays(64, link.Config{Delay: 12 * time.Millisecond}, wire.Mbit)
	n.world.RunFor(3 * time.Second)
	user := n.addUser(link.Config{Delay: 10 * time.Millisecond, DownlinkRate: downlinkRate, UplinkRate: 20 * wire.Mbit, QueueDuration: 100 * time.Millisecond})
	f := user.openFlow(planDownload(1 << 30))
	n.world.RunFor(10 * time.Second)
	return n, f
}

func (n *network) measureGoodput(duration time.Duration) wire.Rate {
	initialBytes := n.countReadBytes()
	n.world.RunFor(duration)
	return wire.ComputeRate(n.countReadBytes()-initialBytes, duration)
}

func TestWindowGrowsWhileRelaysLimitADownload(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n, f := startDownloadInIdleCell(t, seed, 100*wire.Mbit)
		goodput := n.measureGoodput(3 * time.Second)
		n.require(goodput >= 45*wire.Mbit, "goodput = %d kbit/s through %d relays, expected at least 45,000", goodput/wire.Kbit, len(f.user.listWindowRelays()))
		f.user.expectNoEviction()
	})
}

func TestOffersStopWhileTheUsersLinkLimitsADownload(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n, f := startDownloadInIdleCell(t, seed, 4*wire.Mbit)
		initialCount := f.user.getStatus().Counters.Window.Offers
		goodput := n.measureGoodput(10 * time.Second)
		offerCount := f.user.getStatus().Counters.Window.Offers - initialCount
		n.require(goodput >= 3*wire.Mbit && offerCount == 0, "goodput = %d kbit/s with %d further offers, expected at least 3,000 and none", goodput/wire.Kbit, offerCount)
	})
}

func TestIdleWindowsShrinkOnlyWhileTheCellIsCrowded(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n, config := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 10 * time.Millisecond}
		n.addHonestRelays(16, config, 128*wire.Kbit)
		n.world.RunFor(3 * time.Second)
		for range 30 {
			n.addUser(config)
		}
		n.world.RunFor(20 * time.Second)
		for _, user := range n.users {
			n.require(user.isConnected() && len(user.listWindowRelays()) == 3, "%v has %d relays, expected 3", user, len(user.listWindowRelays()))
		}
		// The new session gets no idle budget, because its cell is not crowded.
		for _, user := range n.users[1:] {
			user.pauseSender(time.Hour)
		}
		user := n.users[0]
		user.allowFailures(0)
		n.deployment.Gateways[0].Process.Kill()
		n.deployment.Gateways[0].Start()
		user.waitForService(time.Minute)
		n.world.RunFor(15 * time.Second)
		n.require(len(user.listWindowRelays()) >= 8, "the remaining user has %d relays, expected at least 8", len(user.listWindowRelays()))
	})
}

// Each response alone would fit on the near relays before a distant one could deliver its first packet.
func TestParallelResponsesUseDistantRelaysToo(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		n.addHonestRelays(4, link.Config{Delay: time.Millisecond}, 3*wire.Mbit)
		n.addHonestRelays(6, link.Config{Delay: 60 * time.Millisecond}, 3*wire.Mbit)
		n.world.RunFor(3 * time.Second)
		user := n.addUser(link.Config{Delay: 5 * time.Millisecond})
		user.openFlow(planDownload(5_000_000)).expectSuccess(time.Minute)
		var started []*flow
		for range 100 {
			f := user.openIdleFlow()
			f.origin.expectDelivery(10_000, time.Second) // An initial response could queue for longer.
			f.client.expectDelivery(100, time.Second)
			started = append(started, f)
		}
		start := n.world.Now()
		for _, f := range started {
			f.origin.appendBytes(20_000)
		}
		for _, f := range started {
			f.origin.expectDelivery(0, 10*time.Second)
		}
		goodput := wire.ComputeRate(100*20_000, n.world.Now().Sub(start))
		n.require(goodput >= 18*wire.Mbit, "goodput = %d kbit/s, expected at least 18,000", goodput/wire.Kbit)
	})
}
