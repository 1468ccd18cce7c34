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
