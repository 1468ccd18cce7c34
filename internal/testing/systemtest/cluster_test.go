package systemtest

import (
	"cmp"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// cluster describes the network of a directed test. The zero value resembles
// `lirra up --relays 32 --relay-rate 2Mbit`, with a round trip of 12 ms.
type cluster struct {
	gatewayCount, relayCount int
	relayRate                wire.Rate
	// nat is in front of every relay and user.
	nat      wire.Reachability
	behavior hostile.Config
	limits   gateway.Limits
}

// runTest calls test for four seeds, each time with a new network and a connected user.
func (c cluster) runTest(t *testing.T, test func(n *network, user *userNode)) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed, gatewayCount: c.gatewayCount, shardCount: 1 + int(seed%3), limits: c.limits})
		config := link.Config{Delay: 2 * time.Millisecond, NAT: link.NATConfig{Kind: c.nat, Filtering: true, IdleTimeout: 20 * time.Second}}
		for range cmp.Or(c.relayCount, 32) {
			n.addRelay(config, cmp.Or(c.relayRate, 2*wire.Mbit), c.behavior)
		}
		n.world.RunFor(3 * time.Second)
		user := n.addUser(config)
		n.waitUntil(2*time.Second, "the first session", user.isConnected)
		n.world.RunFor(drawBetween(n, time.Second, 3*time.Second))
		test(n, user)
	})
}

var transferPlans = map[string]func(byteCount int) flowPlan{"download": planDownload, "upload": planUpload}

// runTransferTest is runTest for a download and for an upload.
func (c cluster) runTransferTest(t *testing.T, byteCount int, test func(n *network, f *flow)) {
	t.Parallel()
	for name, planTransfer := range transferPlans {
		t.Run(name, func(t *testing.T) {
			c.runTest(t, func(n *network, user *userNode) { test(n, user.openFlow(planTransfer(byteCount))) })
		})
	}
}

func (f *flow) getGoodput() wire.Rate {
	return wire.ComputeRate(int64(f.client.readBytes+f.origin.readBytes), f.endTime.Sub(f.startTime))
}

func (f *flow) expectGapAtMost(limit time.Duration) {
	f.network.t.Helper()
	gap := max(f.client.longestGap, f.origin.longestGap)
	f.network.require(gap <= limit, "longest gap = %v, expected at most %v: %v", gap, limit, f)
}

// expectReset waits until the application has seen an error and no EOF.
func (a *application) expectReset(timeout time.Duration) {
	a.flow.network.t.Helper()
	a.flow.waitUntil(timeout, "a reset", func() bool { return a.err != nil && !a.hasEOF })
}
