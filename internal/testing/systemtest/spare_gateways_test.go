package systemtest

import (
	"testing"
	"time"
)

// The spare gateways have no relays until those of the dead ones have registered again.
func TestSpareGatewaysServeAfterAllOthersFail(t *testing.T) {
	runFleetTest(t, networkConfig{gatewayCount: 8, regionCount: 1}, 12, 5, func(n *network) {
		n.world.RunFor(drawBetween(n, 0, 5*time.Second))
		killedCount := 0
		for _, g := range n.deployment.Gateways {
			if !getCellSummary(g).Spare {
				g.Process.Kill()
				killedCount++
			}
		}
		n.require(killedCount == 4, "%d gateways served, expected 4", killedCount)
		n.expectServiceWithin(n.users, maxStall)
	})
}
