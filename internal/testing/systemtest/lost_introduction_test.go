package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// The public relays follow the new address before an outage starts. The introductions may then
// leave on paths through cone relays, which still count as healthy and pass nothing.
func TestAddressChangeWithoutAnOutageEvictsNoConeRelay(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		for index := range 24 {
			config := buildNATLink([]wire.Reachability{wire.ReachabilityPublic, wire.ReachabilityCone}[index%2], 30*time.Second)
			config.Delay = drawBetween(n, 5*time.Millisecond, 40*time.Millisecond)
			n.addRelay(config, wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		user := n.addUser(link.Config{Delay: 10 * time.Millisecond})
		user.openFlow(planDownload(200_000)).expectSuccess(maxStall)
		for range 6 {
			n.world.RunFor(drawBetween(n, 3*time.Second, 5*time.Second))
			user.changeAddress(0)
			for range 10 {
				user.openFlow(planDownload(500))
				n.world.RunFor(time.Second)
			}
		}
		user.expectNoEviction()
	})
}
