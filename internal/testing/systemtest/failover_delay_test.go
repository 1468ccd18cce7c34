package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
)

// Packets to the dead gateway can leave a session without credit. The sender must still test its link at once:
// a silence in which it has sent nothing would count as its own outage, for which the failover waits.
func TestFailoverOfABusySenderDoesNotWaitForItsOwnLink(t *testing.T) {
	runStandbyTest(t, 0, func(n *network) {
		const rtt, userCount = 60 * time.Millisecond, 40
		killed := n.deployment.Gateways[0]
		for range userCount {
			n.addUser(link.Config{Delay: rtt/2 - 2*controlLink.Delay}).allowFailures(time.Hour)
		}
		n.world.RunFor(5 * time.Second)
		users := slices.DeleteFunc(slices.Clone(n.users), func(user *userNode) bool { return user.listHomeGateways(1)[0] != killed })
		for index, user := range users {
			for range 1 + index%5 {
				user.openFlow(planDownload(3_000_000))
			}
		}
		n.world.RunFor(time.Second)
		killed.Process.Kill()
		firstIndex := len(n.flows)
		n.waitUntil(4*time.Second, "the connects of the standbys", func() bool {
			users = slices.DeleteFunc(users, func(user *userNode) bool {
				return len(user.getStatus().Destinations) > 1 && user.openFlow(planDownload(100)) != nil
			})
			return len(users) == 0
		})
		for _, moved := range n.flows[firstIndex:] {
			delay := moved.expectSuccess(3 * time.Second).acceptTime.Sub(moved.startTime)
			n.require(delay <= 6*rtt, "the open was accepted after %v", delay)
		}
	})
}
