package systemtest

import (
	"fmt"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

func TestIdleFlowSurvivesSystemSuspend(t *testing.T) {
	cluster{nat: wire.ReachabilityCone}.runTest(t, func(n *network, user *userNode) {
		idle := user.openIdleFlow()
		for range 10 {
			duration := drawBetween(n, 0, drawOne(n, 15*time.Second, 50*time.Second))
			n.logEvent("suspend for %v", duration)
			user.markUnavailable(duration)
			user.process.Suspend(duration)
			n.world.RunFor(duration)
			idle.client.expectDelivery(1000, 4*time.Second)
			idle.origin.expectDelivery(1000, time.Second)
			n.world.RunFor(drawBetween(n, 20*time.Second, 30*time.Second))
		}
	})
}

func TestIdleFlowSurvivesLocalOutageThatBreaksTransfers(t *testing.T) {
	runOutageWithTransfers(t, 5*time.Second, 50*time.Second)
}

// After an outage of this length, the paths that carried data wait for seconds before their large probes.
func TestIdleFlowSurvivesWhileAllPathsAreRestricted(t *testing.T) {
	runOutageWithTransfers(t, 12*time.Second, 15*time.Second)
}

func runOutageWithTransfers(t *testing.T, minOutage, maxOutage time.Duration) {
	t.Parallel()
	for name, planTransfer := range transferPlans {
		for _, relayCount := range []int{10, 60} {
			t.Run(fmt.Sprint(name, "_", relayCount), func(t *testing.T) {
				cluster{relayCount: relayCount, relayRate: 500 * wire.Kbit}.runTest(t, func(n *network, user *userNode) {
					transferCount, outage := drawOne(n, 1, 20), drawBetween(n, minOutage, maxOutage)
					for range transferCount {
						user.openFlow(planTransfer(10_000_000))
					}
					user.allowFailures(0)
					n.world.RunFor(time.Millisecond)
					idle := user.openIdleFlow()
					n.world.RunFor(2 * time.Second)
					n.logEvent("outage of %v with %d transfers", outage, transferCount)
					drawOne(n, (*userNode).changeAddress, (*userNode).pauseSender)(user, outage)
					n.world.RunFor(outage + 2*maxStall)
					idle.origin.expectDelivery(1000, 2*time.Second)
				})
			})
		}
	}
}
