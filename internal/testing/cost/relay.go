//go:build linux

package cost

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
func measureRelayCost(ctx context.Context, config Config) (results []Result, err error) {
	err = runNetwork(ctx, config, config.LoopCount, 1, func(network *network) error {
		process := network.findProcess(localnet.RoleRelay)
		load, err := startIsolatedLoad(network, process, 1)
		if err != nil {
			return err
		}
		defer load.close()
		relay := meter{config, load, process, []string{"lirra_relay_forwarded_packets_total"}}
		idle, err := relay.measureInterval("relay-idle")
		if err := errors.Join(err, load.addUsers(relaySenderCount, 1)); err != nil {
			return err
		}
		load.keepOutstanding(relayRequestCount)
		busy, err := relay.measureInterval("relay")
		rssBytes, rssError := relay.process.readRSSBytes()
		results = []Result{
			{"goodput", busy.getGoodput(), "Gbit/s", ""},
			{"goodput per core", busy.getGoodputPerCore(), "Gbit/s", "at least 1.5"},
			{"allocations per packet", busy.allocationCount / busy.packetCount, "", "0"},
			{"RSS with 100 busy senders", rssBytes / mebibyte, "MiB", "at most 20"},
			{"CPU without senders", 100 * idle.getCoreCount(), "% of a core", "under 0.2"},
		}
		return errors.Join(err, rssError)
	})
	return results, err
}
