package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// After a fault of all paths, the path report of a wide window does not fit into a small probe.
func TestWideWindowRecoversFromFaults(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(n *network, f *flow){
		"network_outage": func(n *network, _ *flow) {
			endTime := n.world.Now().Add(drawBetween(n, time.Second, 5*time.Second))
			n.addFilter(func(_, _ netip.AddrPort, _ []byte) bool { return n.world.Now() >= endTime })
		},
		"address_change": func(n *network, f *flow) { f.user.changeAddress(drawBetween(n, 0, 3*time.Second)) },
		"gateway_pause":  func(n *network, f *flow) { f.gateway.Process.Pause(drawBetween(n, time.Second, 4*time.Second)) },
		"relay_deaths":   func(_ *network, f *flow) { f.user.killWindowRelays() },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 2, func(t *testing.T, seed uint64) {
				n := newNetwork(t, networkConfig{seed: 2 * seed})
				n.addHonestRelays(90, link.Config{Delay: 12 * time.Millisecond}, 200*wire.Kbit)
				n.world.RunFor(3 * time.Second)
				f := n.addUser(link.Config{Delay: drawBetween(n, 5*time.Millisecond, 100*time.Millisecond)}).openFlow(planDownload(20_000_000))
				n.waitUntil(15*time.Second, "a window of 56 relays", func() bool { return len(f.user.listWindowRelays()) >= 56 })
				injectFault(n, f)
				f.expectSuccess(2 * time.Minute)
			})
		})
	}
}
