package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

func TestDelayJumpsStayWithinTheEvictionBound(t *testing.T) {
	seeded.MarkKnownBug(t, "known-23", "violation: late eviction")
	runSeeds(t, 5, checkBlackholesWithDelayJumps)
}

// The gateway's outbound delay alternates between under 0.5 s and 3.5 to 6 s.
func checkBlackholesWithDelayJumps(t *testing.T, seed uint64) {
	const blackholeCount = 14
	n := newNetwork(t, networkConfig{seed: seed})
	for range blackholeCount {
		behavior := n.drawBehavior()
		behavior.Behavior, behavior.AffectedFraction, behavior.MinAffectedSize = dropEverything.Behavior, 1, drawOne(n, 0, 70, 70, 300)
		behavior.StartAfterPairBytes = drawOne[int64](n, 5000, 5000, 20_000)
		behavior.SkipToUser, behavior.SkipToGateway = false, n.drawChance(0.6)
		n.addRelay(n.drawLink(wire.Mbit, 8*wire.Mbit), 0, behavior).isHostile = true
	}
	var drawCount uint64
	drawDegradation := func() degradation {
		drawCount++
		drawn := degradation{lossFraction: drawOne(n, 0, 0.1, 0.3), largeLossFraction: drawOne(n, 0, 0, 0.5), delay: drawBetween(n, 0, time.Second/2)}
		if isOutbound := drawCount%2 == 0; isOutbound && (drawCount/2+seed)%2 == 0 {
			drawn.delay, drawn.jitter = drawBetween(n, 3500*time.Millisecond, 5*time.Second), drawOne(n, 0, time.Second)
		}
		return drawn
	}
	n.runGatewayFaults(gatewayFaults{drawDegradation: drawDegradation, pauseChances: []float64{0}, mayBreakFlows: true})
}
