package systemtest

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/wire"
)

func TestUserRateDoesNotDelaySmallPushes(t *testing.T) {
	cluster{limits: gateway.Limits{UserRate: 100 * wire.Mbit}}.runTest(t, func(n *network, user *userNode) {
		for range 600 {
			user.openIdleFlow()
		}
		for _, f := range n.flows {
			f.origin.appendBytes(100)
		}
		n.waitUntil(300*time.Millisecond, "all pushes", func() bool {
			return !slices.ContainsFunc(n.flows, func(f *flow) bool { return f.client.readBytes < 100 })
		})
	})
}

// The periodic check requires progress of every flow in both directions.
func TestUserRateIsSharedByAllFlows(t *testing.T) {
	t.Parallel()
	for rate, flowCount := range map[wire.Rate]int{128 * wire.Kbit: 200, 8 * wire.Mbit: 3} {
		t.Run(strconv.Itoa(flowCount), func(t *testing.T) {
			cluster{limits: gateway.Limits{UserRate: rate}}.runTest(t, func(n *network, user *userNode) {
				const duration = 20 * time.Second
				transfer := script{writeBytes: rate.GetByteCount(duration) / flowCount}
				for range flowCount {
					user.openFlow(flowPlan{client: transfer, origin: transfer})
				}
				n.world.RunFor(duration)
				actual := wire.ComputeRate(n.countReadBytes(), duration)
				n.require(actual >= rate*90/100 && actual <= rate*102/100, "rate = %d, expected about %d", actual, rate)
				n.waitUntil(2*duration, "the end of all flows", n.areFlowsEnded)
			})
		})
	}
}
