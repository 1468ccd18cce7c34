//go:build linux

package bench

import (
	"context"
	"fmt"
	"time"

	"lirra.example/lirra/internal/wire"
)

// LoadConfig holds the parameters of the cases that measure a node's CPU time and memory.
type LoadConfig struct {
	// UserCount, RelayCount and OfferedRate describe the load on a gateway.
	UserCount, RelayCount int
	OfferedRate           wire.Rate
	// LoopCount is the number of a gateway's loops and cores, except in cost-scaling.
	LoopCount int
	// DirectoryRelayCount relays are listed by a directory on DirectoryCoreCount cores.
	DirectoryRelayCount, DirectoryCoreCount int
	// DirectoryUserCount users have made a lookup before the measurement.
	DirectoryUserCount int
	// LookupScale multiplies the lookup rates and the number of connections.
	LookupScale      float64
	WarmUp, Duration time.Duration
	// ProfileDirectory, unless empty, receives a CPU profile of each measured process.
	// Profiling adds CPU time, memory and allocations to the results.
	ProfileDirectory string
}

// newExclusiveCase returns a case that sets this process's CPU affinity or needs idle cores.
func newExclusiveCase(name, description string, run func(ctx context.Context, trial *trial) error) Case {
	return Case{Name: name, Description: description, timeout: time.Hour, isExclusive: true, run: run}
}

func listCostCases() []Case {
	cases := []Case{
		newExclusiveCase("cost-gateway", "a gateway's CPU time at a fixed rate of responses", measureGatewayCost),
		newExclusiveCase("cost-scaling", "a saturated gateway on 1 to 8 cores", measureGatewayScaling),
		newExclusiveCase("cost-idle", "a gateway's memory per idle user", measureIdleUsers),
		newExclusiveCase("cost-relay", "a relay's CPU time and memory, idle and saturated", measureRelayCost),
		newExclusiveCase("cost-flow", "the rate of one flow through each front end", measureSingleFlows),
		newExclusiveCase("cost-sender", "a sender's memory with 1,000 open flows", measureSenderMemory),
	}
	for _, load := range lookupLoads {
		cases = append(cases, newExclusiveCase("directory-"+load.name, fmt.Sprintf("%.0f lookups per second", load.rate), load.measureDirectory))
	}
	return cases
}
