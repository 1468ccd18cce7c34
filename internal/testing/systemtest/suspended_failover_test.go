package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
)

func TestFirstFlowAfterASuspensionOnSlowLinkLeavesADeadGateway(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed, gatewayCount: 2, regionCount: 1})
		n.addMixedRelays(32)
		user := n.addUser(link.Config{Delay: 500 * time.Millisecond})
		n.waitUntil(2*maxStall, "the first session", user.isConnected)
		first := user.openFlow(planDownload(100))
		first.expectSuccess(maxStall)
		n.world.RunFor(310 * time.Second)
		first.gateway.Process.Kill()
		n.world.RunFor(30 * time.Second)
		user.openFlow(planDownload(100)).expectSuccess(maxOpenDuration)
	})
}
