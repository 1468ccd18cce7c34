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
