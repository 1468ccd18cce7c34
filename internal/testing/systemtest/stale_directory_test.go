package systemtest

import (
	"fmt"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func TestFlowOutlastsAllRelaysWhileDirectoriesDoNotHelp(t *testing.T) {
	t.Parallel()
	for name, impair := range map[string]func(*network, *userNode){
		"silent": func(_ *network, user *userNode) { user.directory.Latency = time.Hour },
		"stale":  func(n *network, _ *userNode) { n.deployment.Gateways[0].IsPartitioned = true },
	} {
		for _, relayCount := range []int{12, 80} {
			t.Run(fmt.Sprint(name, "_", relayCount), func(t *testing.T) {
				cluster{relayCount: relayCount}.runTest(t, func(n *network, user *userNode) {
					idle := user.openIdleFlow()
					impair(n, user)
					for _, index := range n.random.Perm(relayCount) {
						n.addRelay(link.Config{Delay: 2 * time.Millisecond}, 2*wire.Mbit, hostile.Config{})
						n.relays[index].process.Kill()
						n.world.RunFor(2 * time.Minute / time.Duration(relayCount))
					}
					idle.expectEcho()
				})
			})
		}
	}
}

func TestFirstFlowAfterIdlenessFindsNewRelays(t *testing.T) {
	t.Parallel()
	for _, rtt := range []time.Duration{700 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		t.Run(rtt.String(), func(t *testing.T) {
			runSeeds(t, 6, func(t *testing.T, seed uint64) {
				n := newNetwork(t, networkConfig{seed: seed})
				n.addMixedRelays(12)
				user := n.addUser(link.Config{Delay: rtt / 2})
				n.world.RunFor(310 * time.Second)
				for _, r := range n.relays {
					r.process.Kill()
				}
				n.addMixedRelays(12)
				n.world.RunFor(30 * time.Second)
				user.openFlow(planDownload(500)).expectSuccess(time.Minute)
			})
		})
	}
}

func TestSenderFollowsRelaysBetweenCellsWithoutADirectory(t *testing.T) {
	cluster{gatewayCount: 2, relayCount: 20}.runTest(t, func(n *network, user *userNode) {
		n.deployment.Directories[0].Process.Kill()
		user.allowFailures(80 * time.Second)
		for _, paused := range n.deployment.Gateways {
			paused.Process.Pause(15 * time.Second)
			for range 20 {
				user.openFlow(planDownload(500))
				n.world.RunFor(2 * time.Second)
			}
		}
		n.world.RunFor(time.Second)
		user.openFlow(planDownload(500)).expectSuccess(maxStall)
	})
}
