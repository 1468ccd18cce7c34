package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

func TestOnlyPersistentInputLagIsOverload(t *testing.T) {
	var lag inputLag
	start := machine.Time(time.Hour)
	for _, pauseEnd := range []machine.Time{start, start.Add(time.Minute)} {
		for elapsed := time.Duration(0); elapsed < 2*overloadOnset; elapsed += lagInterval {
			for range minLagSampleCount {
				lag.add(pauseEnd.Add(elapsed), 5*time.Second)
			}
			if actual := lag.isOverloaded(pauseEnd.Add(elapsed)); actual != (elapsed >= overloadOnset) {
				t.Fatalf("isOverloaded = %v after %v of lag", actual, elapsed)
			}
		}
	}
}
