//go:build linux

package bench

import (
	"context"
	"errors"

	"lirra.example/lirra/internal/app/localnet"
)

const (
	relaySenderCount = 100
	// relayRequestCount is the number of responses in transit through the relay.
	relayRequestCount = 32
)

// measureRelayCost measures the only relay of a cell, idle and then with 100 senders.
func measureRelayCost(ctx context.Context, t *trial) error {
	return t.runCluster(ctx, clusterSize{relayCount: 1}, func(ctx context.Context, c *cluster) error {
		node := c.getNode(localnet.RoleRelay)
		load, err := c.startIsolatedLoad(node, 1)
		if err != nil {
			return err
		}
		defer load.close()
		relay := meter{load, node, []string{"lirra_relay_forwarded_packets_total"}}
		idle, err := relay.measureInterval(ctx, "relay-idle")
		if err := errors.Join(err, load.addUsers(ctx, relaySenderCount, 1)); err != nil {
			return err
		}
		load.keepOutstanding(relayRequestCount)
		busy, err := relay.measureInterval(ctx, "relay")
		rssBytes, rssError := readRSSBytes(node)
		if err = errors.Join(err, rssError); err == nil {
			t.recordValue("goodput", busy.getGoodput(), "Gbit/s", Target{})
			t.recordValue("goodput per core", busy.getGoodputPerCore(), "Gbit/s", requireAtLeast(1.5))
			t.recordValue("allocations per packet", busy.allocationCount/busy.packetCount, "", noAllocationTarget)
			t.recordValue("RSS with 100 busy senders", rssBytes/mebibyte, "MiB", requireAtMost(20))
			t.recordValue("CPU without senders", 100*idle.getCoreCount(), "% of a core", requireAtMost(0.2))
		}
		return err
	})
}
