//go:build linux

package bench

import (
	"context"
	"math"
	"syscall"
	"time"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

const (
	localCaseTimeout = 4 * time.Minute
	// The overload case takes 2 minutes at the relays' full rate. A relay does not make up for time without a CPU, and ioTimeout detects a hang.
	overloadTimeout = 15 * time.Minute
	allRelays       = math.MaxInt
)

var standardSize = clusterSize{relayCount: 32, relayRate: 2000 * wire.Kbit}

// largeSize leaves relays outside the largest window, which would hold a whole cell of standardSize.
var largeSize = clusterSize{relayCount: transport.MaxPathCount + 16, relayRate: standardSize.relayRate}

// experiment is the part of a case that runs on a ready cluster.
type experiment func(ctx context.Context, c *cluster) error

func newLocalCase(name, description string, size clusterSize, run experiment) Case {
	return Case{Name: name, Description: description, timeout: localCaseTimeout, run: func(ctx context.Context, trial *trial) error {
		return trial.runCluster(ctx, size, run)
	}}
}

// ListLocalCases returns the cases that run on loopback.
func ListLocalCases() []Case {
	var cases []Case
	addCase := func(name, description string, run experiment) {
		cases = append(cases, newLocalCase(name, description, standardSize, run))
	}
	addBothDirections := func(name, description string, size clusterSize, build func(direction) experiment) {
		for _, d := range []direction{download, upload} {
			cases = append(cases, newLocalCase(name+"-"+string(d), description, size, build(d)))
		}
	}
	addBothDirections("bulk", "one 16 MB flow", standardSize, measureGoodput)
	addBothDirections("stop-busiest", "SIGSTOP of the busiest relay", standardSize, relayFault{syscall.SIGSTOP, 1, requireAtMost(0.3)}.measureGap)
	addBothDirections("stop-all", "SIGSTOP of every relay in use", largeSize, relayFault{syscall.SIGSTOP, allRelays, requireAtMost(2)}.measureGap)
	addBothDirections("kill-all", "SIGKILL of every relay in use", largeSize, relayFault{syscall.SIGKILL, allRelays, requireAtMost(2)}.measureGap)
	addCase("idle-push", "the origin sends first on an idle flow whose relays have all just died", measureIdlePush)
	addBothDirections("blackhole", "a relay sends receipts and drops data",
		clusterSize{relayCount: standardSize.relayCount - wrappedRelayCount, relayRate: standardSize.relayRate}, measureBlackhole)
	addCase("kill-gateway", "SIGKILL of the gateway resets both ends", measureKillReset(localnet.RoleGateway))
	addCase("kill-sender", "SIGKILL of the sender resets both ends", measureKillReset(localnet.RoleSender))
	addBothDirections("reset", "a reset from the writer reaches the reader", standardSize, measurePeerReset)
	addBothDirections("half-close", "a transfer toward an end that has half-closed", standardSize, measureHalfClose)
	addBothDirections("blocked-reader", "a reader blocks for 20 s beside other flows", standardSize, measureBlockedReader)
	addBothDirections("tcp-fallback", "one 16 MB flow of a sender without UDP", standardSize, measureTCPFallback)
	addCase("idle-bursts", "bursts between idle periods of 2 to 35 s cause no lookup", measureIdleBursts)
	addCase("kill-directory", "SIGKILL of the directory and of the 4 busiest relays", measureDirectoryLoss)
	overload := newLocalCase("overload", "600 flows of 200 KB in 12 s over 8 relays of 1 Mbit/s",
		clusterSize{relayCount: 8, relayRate: 1000 * wire.Kbit}, measureOverload)
	overload.timeout = overloadTimeout
	return append(append(cases, overload), listCostCases()...)
}
