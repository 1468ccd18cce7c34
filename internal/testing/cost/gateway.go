//go:build linux

package cost

import (
	"context"
	"errors"
	"fmt"

	"lirra.example/lirra/internal/app/localnet"
)

const (
	// With these counts, 5,000 users fit a limit of 20,000 descriptors per process.
	flowsPerActiveUser = 2
	flowsPerIdleUser   = 4
	maxIdleUserCount   = 3500
	// requestsPerLoop is the concurrency that saturates one gateway loop.
	requestsPerLoop = 256
)

var gatewayPacketMetrics = []string{"lirra_gateway_sent_packets_total", "lirra_gateway_received_packets_total"}

// runCell calls measure with a meter on a gateway that has loopCount cores to
// itself, and a cell of relays that run in this process.
func runCell(ctx context.Context, config Config, loopCount int, measure func(gateway meter) error) error {
	return runNetwork(ctx, config, loopCount, 0, func(network *network) error {
		// The restart gives the runtime the processor count that it selects on a machine with loopCount cores.
		node := network.ListNodes(localnet.RoleGateway)[0]
		node.Kill()
		node.Environment = []string{fmt.Sprint("GOMAXPROCS=", loopCount+1)}
		if err := node.Start(ctx); err != nil {
			return err
		}
		load, err := startIsolatedLoad(network, network.findProcess(localnet.RoleGateway), loopCount)
		if err != nil {
			return err
		}
		defer load.close()
		load.addRelays(config.RelayCount)
		if err := network.waitForRelays(config.RelayCount); err != nil {
			return err
		}
		return measure(meter{config, load, network.findProcess(localnet.RoleGateway), gatewayPacketMetrics})
	})
}

// measureGatewayCost offers a fixed rate of responses on open flows.
func measureGatewayCost(ctx context.Context, config Config) ([]Result, error) {
	var used usage
	err := runCell(ctx, config, config.LoopCount, func(gateway meter) (err error) {
		if err = gateway.load.addUsers(config.UserCount, flowsPerActiveUser); err == nil {
			gateway.load.offerRate(config.OfferedRate)
			used, err = gateway.measureInterval("gateway")
		}
		return err
	})
	responseCount := used.gigabits / convertToGigabits(responseSize)
	return []Result{
		{"goodput", used.getGoodput(), "Gbit/s", ""},
		{"goodput per core", used.getGoodputPerCore(), "Gbit/s", "at least 3 times that of quic-go"},
		{"packets per response", used.packetCount / responseCount, "", ""},
		{"allocations per packet", used.allocationCount / used.packetCount, "", "0"},
	}, err
}

// measureGatewayScaling saturates a gateway on each core count that leaves cores for the load.
func measureGatewayScaling(ctx context.Context, config Config) (results []Result, err error) {
	for loopCount := 1; loopCount <= 8; loopCount *= 2 {
		var used usage
		err := runCell(ctx, config, loopCount, func(gateway meter) (err error) {
			if err = gateway.load.addUsers(config.UserCount, 1); err == nil {
				gateway.load.keepOutstanding(requestsPerLoop * loopCount)
				used, err = gateway.measureInterval(fmt.Sprint("scaling-", loopCount))
			}
			return err
		})
		if errors.Is(err, errTooFewCores) && loopCount > 1 {
			return results, nil
		} else if err != nil {
			return nil, err
		}
		results = append(results,
			Result{fmt.Sprintf("goodput, --loops %d", loopCount), used.getGoodput(), "Gbit/s", ""},
			Result{fmt.Sprintf("CPU, --loops %d", loopCount), used.getCoreCount(), "cores", ""})
	}
	return append(results, Result{"speedup on 8 cores", results[len(results)-2].Value / results[0].Value, "", "at least 6"}), nil
}

// measureIdleUsers measures the growth of a gateway's RSS, without forcing a garbage collection.
func measureIdleUsers(ctx context.Context, config Config) (results []Result, err error) {
	userCount := min(config.UserCount, maxIdleUserCount)
	err = runCell(ctx, config, config.LoopCount, func(gateway meter) error {
		emptyRSS, err := gateway.process.readRSSBytes()
		if err := errors.Join(err, gateway.load.addUsers(userCount, flowsPerIdleUser)); err != nil {
			return err
		}
		used, err := gateway.measureInterval("idle")
		loadedRSS, rssError := gateway.process.readRSSBytes()
		results = []Result{
			{"RSS per user with 4 flows", (loadedRSS - emptyRSS) / kibibyte / float64(userCount), "KiB", "at most 16"},
			{"relays per window", float64(gateway.load.countPaths()) / float64(userCount), "", ""},
			{fmt.Sprintf("CPU for %d users", userCount), used.getCoreCount(), "cores", ""},
		}
		return errors.Join(err, rssError)
	})
	return results, err
}
