package origin

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/simulation"
)

func TestMinTimeIsALowerBoundUnderDrift(t *testing.T) {
	const offset, latency = 3 * time.Second, time.Millisecond
	var clock proxyClock
	clock.recordMessageToProxy(simulation.StartTime.Add(-latency), simulation.StartTime.Add(offset))
	for _, elapsed := range []time.Duration{0, time.Second, 10 * time.Minute} {
		localTime, drift := simulation.StartTime.Add(elapsed), elapsed/maxClockDriftDivisor
		if margin := localTime.Sub(clock.getMinTime(localTime.Add(offset + drift))); margin < 0 || margin > 2*latency {
			t.Errorf("after %v the bound precedes the local time by %v, expected 0 to %v", elapsed, margin, 2*latency)
		}
	}
}
