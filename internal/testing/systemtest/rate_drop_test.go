package systemtest

import (
	"math"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func (n *network) addNearbyRelay() {
	n.addRelay(link.Config{Delay: 5 * time.Millisecond}, 5*wire.Mbit, hostile.Config{})
}

// startRateDrop returns a user with transfers in both directions, whose link has just slowed from 2 Mbit/s to 100 kbit/s.
func startRateDrop(t *testing.T, seed uint64) (*network, *userNode) {
	n := newNetwork(t, networkConfig{seed: 2 * seed})
	for range 12 {
		n.addNearbyRelay()
	}
	n.world.RunFor(3 * time.Second)
	user := n.addUser(link.Config{UplinkRate: 2 * wire.Mbit, DownlinkRate: 2 * wire.Mbit, Delay: 30 * time.Millisecond, QueueDuration: time.Second})
	n.world.RunFor(3 * time.Second)
	for range drawOne(n, 4, 16) {
		user.openFlow(planDownload(math.MaxInt32))
		user.openFlow(planUpload(math.MaxInt32))
	}
	n.world.RunFor(drawBetween(n, 4*time.Second, 10*time.Second))
	n.logEvent("the rate drops")
	user.host.SetRateFactor(user.process.Now(), 1.0/20)
	return n, user
}

// After the drop, one full-size packet on each path occupies the link for over a second.
func TestRateDropToASlowLinkBreaksNoFlow(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		n, _ := startRateDrop(t, seed)
		n.world.RunFor(4 * maxStall)
	})
}

// The base delay of a path that starts on the slow link includes a queue, so its packets appear to pass without delay.
func TestRateDropWithNewRelaysBreaksNoFlow(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		n, user := startRateDrop(t, seed)
		n.world.RunFor(maxStall * 3 / 4)
		for range 4 {
			n.addNearbyRelay()
			drawOne(n, user.listWindowRelays()...).process.Kill()
			n.world.RunFor(time.Second)
		}
		n.world.RunFor(3 * maxStall)
	})
}
