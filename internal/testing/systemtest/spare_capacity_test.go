package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/testing/deployment"
)

// This is TestRefusedUsersReachAGatewayWithFreeFlows with too few relays for all gateways.
func TestRefusedUsersReachAGatewayThatWasSpare(t *testing.T) {
	const maxFlowCount = 64
	config := networkConfig{gatewayCount: *fleetGatewayCount, regionCount: 1, limits: gateway.Limits{MaxFlowCount: maxFlowCount}}
	runFleetTest(t, config, 32, 10, func(n *network) {
		users := slices.Clone(n.users)
		full := slices.DeleteFunc(slices.Clone(n.deployment.Gateways), func(g *deployment.Gateway) bool { return getCellSummary(g).Spare })
		n.require(len(full) <= config.gatewayCount*3/4, "%d gateways serve", len(full))
		for _, g := range full {
			n.fillGateway(g, maxFlowCount)
		}
		n.world.RunFor(5 * time.Second)
		for _, g := range full {
			n.require(getCellSummary(g).FlowCount == maxFlowCount, "gateway %d is not full", g.ID)
		}
		n.expectServiceWithin(append(users, n.addControlUsers(5*config.gatewayCount)...), maxStall)
	})
}

// After a loss of relays, the last two gateways would be spare if they were unused.
func TestRestartMakesNoUsedGatewaySpare(t *testing.T) {
	t.Parallel()
	for _, hasFlows := range []bool{false, true} {
		t.Run(fmt.Sprint("flows=", hasFlows), func(t *testing.T) {
			runFleetTest(t, networkConfig{gatewayCount: 6, regionCount: 1}, 60, 2, func(n *network) {
				for _, relay := range n.relays[:len(n.relays)*2/3] {
					relay.process.Kill()
				}
				n.world.RunFor(30 * time.Second)
				var flows []*flow
				for _, user := range n.users {
					if hasFlows {
						flows = append(flows, user.openIdleFlow())
					}
				}
				for _, g := range n.deployment.Gateways {
					if getCellSummary(g).UserCount == 0 {
						continue
					}
					n.world.RunFor(drawBetween(n, 0, time.Second))
					drawOne(n, g.Crash, g.Upgrade)(deployment.RestartDelay)
					n.world.RunFor(deployment.RestartDelay + 100*time.Millisecond)
					for range 50 {
						n.world.RunFor(100 * time.Millisecond)
						n.require(!getCellSummary(g).Spare, "gateway %d is spare after its restart", g.ID)
					}
				}
				for _, f := range flows {
					f.client.expectDelivery(100, maxStall)
				}
				n.expectServiceWithin(n.users, 2*time.Second)
			})
		})
	}
}
