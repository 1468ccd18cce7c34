package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// The outage ends late in the leases, when only small probes may leave. They cannot validate the large packets that it has lost.
func TestLocalOutageEvictsNoRelay(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		for range 36 {
			n.addRelay(link.Config{Delay: drawBetween(n, 5*time.Millisecond, 40*time.Millisecond)}, wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		delay := drawOne(n, 10*time.Millisecond, 100*time.Millisecond, 200*time.Millisecond)
		user := n.addUser(link.Config{Delay: delay, DownlinkRate: 4 * wire.Mbit, UplinkRate: wire.Mbit, QueueDuration: 200 * time.Millisecond})
		user.allowFailures(time.Hour)
		user.openFlow(planDownload(1 << 30))
		n.world.RunFor(4 * time.Second)
		outage := drawBetween(n, 7*time.Second, 11*time.Second)
		user.partitionLink(outage)
		n.world.RunFor(outage)
		for range 8 {
			user.openFlow(planDownload(500))
			n.world.RunFor(time.Second)
		}
		user.expectNoEviction()
	})
}
