package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func TestBusyUserLearnsOnlyItsViewOfTheCell(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n, config := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 10 * time.Millisecond} // Even seeds make offers.
		n.addHonestRelays(250, config, 200*wire.Kbit)
		contacted := map[netip.Addr]bool{}
		n.addFilter(func(source, destination netip.AddrPort, _ []byte) bool {
			if getRole(source) == roleUser && getRole(destination) == roleRelay {
				contacted[destination.Addr()] = true
			}
			return true
		})
		user := n.addUser(config)
		for range 4 {
			user.restartSender()
			user.openFlow(planDownload(5_000_000)).expectSuccess(time.Minute)
			n.require(user.getStatus().Counters.Window.Offers > 0, "the user has got no offer")
		}
		n.require(len(contacted) >= discovery.SampleSize/2 && len(contacted) <= discovery.SampleSize*5/4, "the user has contacted %d relays", len(contacted))
	})
}
