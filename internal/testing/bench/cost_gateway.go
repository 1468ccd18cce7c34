//go:build linux

package bench

import (
	"cmp"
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
func (t *trial) runCell(ctx context.Context, loopCount int, measure func(ctx context.Context, gateway meter) error) error {
	return t.runCluster(ctx, clusterSize{loopCount: loopCount}, func(ctx context.Context, c *cluster) error {
		// The restart gives the runtime the processor count that it selects on a machine with loopCount cores.
		gateway := c.getNode(localnet.RoleGateway)
		gateway.Kill()
		gateway.Environment = []string{fmt.Sprint("GOMAXPROCS=", loopCount+1)}
		if err := gateway.Start(ctx); err != nil {
			return err
		}
		load, err := c.startIsolatedLoad(gateway, loopCount)
		if err != nil {
			return err
		}
		defer load.close()
		load.addRelays(t.RelayCount)
		if err := c.waitForRelays(ctx, t.RelayCount); err != nil {
			return err
		}
		return measure(ctx, meter{load, gateway, gatewayPacketMetrics})
	})
}

// measureGatewayCost offers a fixed rate of responses on open flows.
func measureGatewayCost(ctx context.Context, t *trial) error {
	return t.runCell(ctx, t.LoopCount, func(ctx context.Context, gateway meter) error {
		if err := gateway.load.addUsers(ctx, t.UserCount, flowsPerActiveUser); err != nil {
			return err
		}
		gateway.load.offerRate(t.OfferedRate)
		used, err := gateway.measureInterval(ctx, "gateway")
		if err == nil {
			t.recordValue("goodput", used.getGoodput(), "Gbit/s", Target{})
			t.recordValue("goodput per core", used.getGoodputPerCore(), "Gbit/s", Target{})
			t.recordValue("packets per response", used.packetCount/used.gigabits*convertToGigabits(responseSize), "", Target{})
			t.recordValue("allocations per packet", used.allocationCount/used.packetCount, "", noAllocationTarget)
		}
		return err
	})
}

// measureGatewayScaling saturates a gateway on each core count that leaves cores for the load.
func measureGatewayScaling(ctx context.Context, t *trial) error {
	var singleGoodput float64
	for _, loopCount := range []int{1, 4, 8, 16} {
		var used usage
		err := t.runCell(ctx, loopCount, func(ctx context.Context, gateway meter) (err error) {
			if err = gateway.load.addUsers(ctx, t.UserCount, 1); err == nil {
				gateway.load.keepOutstanding(requestsPerLoop * loopCount)
				used, err = gateway.measureInterval(ctx, fmt.Sprint("scaling-", loopCount))
			}
			return err
		})
		if errors.Is(err, errTooFewCores) && loopCount > 1 {
			return nil
		} else if err != nil {
			return err
		}
		singleGoodput = cmp.Or(singleGoodput, used.getGoodput())
		t.recordValue(fmt.Sprint("goodput, --loops ", loopCount), used.getGoodput(), "Gbit/s", Target{})
		t.recordValue(fmt.Sprint("CPU, --loops ", loopCount), used.getCoreCount(), "cores", Target{})
		if loopCount == 8 {
			t.recordValue("speedup on 8 cores", used.getGoodput()/singleGoodput, "", requireAtLeast(6))
		}
	}
	return nil
}

// measureIdleUsers measures the growth of a gateway's RSS, without forcing a garbage collection.
func measureIdleUsers(ctx context.Context, t *trial) error {
	userCount := min(t.UserCount, maxIdleUserCount)
	return t.runCell(ctx, t.LoopCount, func(ctx context.Context, gateway meter) error {
		emptyRSS, err := readRSSBytes(gateway.node)
		if err := errors.Join(err, gateway.load.addUsers(ctx, userCount, flowsPerIdleUser)); err != nil {
			return err
		}
		used, err := gateway.measureInterval(ctx, "idle")
		loadedRSS, rssError := readRSSBytes(gateway.node)
		if err = errors.Join(err, rssError); err == nil {
			t.recordValue("RSS per user with 4 flows", (loadedRSS-emptyRSS)/kibibyte/float64(userCount), "KiB", requireAtMost(16))
			t.recordValue("relays per window", float64(gateway.load.countPaths())/float64(userCount), "", Target{})
			t.recordValue(fmt.Sprintf("CPU for %d users", userCount), used.getCoreCount(), "cores", Target{})
		}
		return err
	})
}
