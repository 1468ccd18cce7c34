package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/wire"
)

func (n *network) countReadBytes() (total int64) {
	for _, f := range n.flows {
		total += int64(f.client.readBytes + f.origin.readBytes)
	}
	return total
}

func TestOverloadRefusesFlowsAndBreaksNone(t *testing.T) {
	cluster{relayCount: 8, relayRate: wire.Mbit}.runTransferTest(t, 200_000, func(n *network, first *flow) {
		const flowCount, interval = 600, 20 * time.Millisecond
		for range flowCount {
			first.user.openFlow(first.plan)
			n.world.RunFor(interval)
		}
		goodput := wire.ComputeRate(n.countReadBytes(), flowCount*interval)
		n.require(goodput >= 6*wire.Mbit, "goodput = %d kbit/s, expected at least 6,000", goodput/wire.Kbit)
		n.waitUntil(3*time.Minute, "the end of all flows", n.areFlowsEnded)
		for _, f := range n.flows {
			n.require(f.result.Opened || f.endTime.Sub(f.startTime) <= time.Second, "refusal after %v: %v", f.endTime.Sub(f.startTime), f)
		}
		first.user.openFlow(first.plan).expectSuccess(time.Second)
	})
}

func TestShortFlowsDoNotStarveBulkFlow(t *testing.T) {
	cluster{relayCount: 4, relayRate: wire.Mbit}.runTest(t, func(n *network, user *userNode) {
		bulk := user.openFlow(planDownload(2_000_000))
		for range 200 {
			user.openFlow(planDownload(30_000))
			n.world.RunFor(50 * time.Millisecond)
		}
		bulk.expectSuccess(time.Minute).expectGapAtMost(2 * time.Second)
	})
}

func TestMemoryLimitRefusesFlowsAndBreaksNone(t *testing.T) {
	const memoryBytes = 12 << 20
	cluster{limits: gateway.Limits{MemoryBytes: memoryBytes}}.runTransferTest(t, 1_000_000, func(n *network, first *flow) {
		plan := first.plan
		plan.origin.waitBytes, plan.client.readDelay, plan.origin.readDelay = 0, 40*time.Second, 40*time.Second
		for range 40 {
			first.user.openFlow(plan)
			n.world.RunFor(500 * time.Millisecond)
			bufferedBytes := first.gateway.Machine.GetStatus().BufferedBytes
			n.require(bufferedBytes <= memoryBytes, "buffered bytes = %d, expected at most %d", bufferedBytes, memoryBytes)
		}
		n.waitUntil(2*time.Minute, "the end of all flows", n.areFlowsEnded)
		n.expectNoLeak()
	})
}

// All flows are admitted before any of them has used its credit.
func TestBlockedReadersBeyondMemoryLimitBreakNoFlow(t *testing.T) {
	cluster{limits: gateway.Limits{MemoryBytes: 12 << 20}}.runTest(t, func(n *network, user *userNode) {
		plan := planUpload(800_000)
		plan.origin.readDelay = 20 * time.Second
		for range 10 {
			user.openFlow(plan)
		}
		n.waitUntil(time.Minute, "the end of all flows", n.areFlowsEnded)
		user.expectNoEviction()
	})
}

func TestPageLoadsBesideManyParallelDownloads(t *testing.T) {
	cluster{relayCount: 4, relayRate: wire.Mbit}.runTest(t, func(n *network, user *userNode) {
		for range 100 {
			user.openFlow(planDownload(300_000))
		}
		n.world.RunFor(8 * time.Second)
		for range 6 {
			user.openFlow(planDownload(10_000)).expectSuccess(time.Second)
		}
		n.waitUntil(2*time.Minute, "the end of all flows", n.areFlowsEnded)
	})
}
