package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// Each restart interrupts datagrams in both directions. The ends fail the test for a duplicate or corrupt one.
func TestDatagramFlowContinuesAfterRestarts(t *testing.T) {
	runDatagramTest(t, link.Config{Delay: 20 * time.Millisecond}, func(f *datagramFlow) {
		n := f.client.network
		g := n.deployment.Gateways[0]
		for _, restart := range []func(time.Duration){g.Crash, g.Upgrade, g.Crash} {
			n.world.Schedule(drawBetween(n, 0, time.Second), func(machine.Time) { restart(deployment.RestartDelay) })
			f.expectDelays(f.sendFor(4*time.Second, 500*wire.Kbit)*7/8, 100, time.Second)
		}
	})
}
