package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

// The relays behind NATs keep sending to the previous address, and drop the datagrams from the new one.
func TestGoodputReturnsAfterAMoveToAnotherLink(t *testing.T) {
	const recoveryDuration, sampleDuration = 5 * time.Second, 2 * time.Second
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		n, cone := newNetwork(t, networkConfig{seed: 2 * seed}), buildNATLink(wire.ReachabilityCone, time.Minute)
		public, publicCount := buildNATLink(wire.ReachabilityPublic, 0), drawOne(n, 1, 2, 3, 6)
		cone.Delay = drawOne(n, time.Millisecond, 5*time.Millisecond, 20*time.Millisecond)
		public.Delay = cone.Delay
		n.addHonestRelays(publicCount, public, 500*wire.Kbit)
		n.addHonestRelays(12-publicCount, cone, 500*wire.Kbit)
		user := n.addUser(cone)
		download := user.openFlow(planDownload(1 << 30))
		measureRate := func() wire.Rate {
			startBytes := download.client.readBytes
			n.world.RunFor(sampleDuration)
			return wire.ComputeRate(int64(download.client.readBytes-startBytes), sampleDuration)
		}
		n.world.RunFor(drawBetween(n, 8*time.Second, 12*time.Second))
		initialRate := measureRate()
		user.link.Address = n.allocateAddress(roleUser)
		user.host.MoveDefaultRoute(user.link.Address)
		n.world.RunFor(recoveryDuration)
		rate := measureRate()
		n.require(rate >= initialRate.Scale(0.8), "%d kbit/s with %d public relays, expected 80%% of %d", rate/wire.Kbit, publicCount, initialRate/wire.Kbit)
	})
}
