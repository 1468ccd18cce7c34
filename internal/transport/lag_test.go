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
				lag.add(pauseEnd.Add(elapsed), 5*time.Second, new(machine.Time))
			}
			if actual := lag.isOverloaded(pauseEnd.Add(elapsed)); actual != (elapsed >= overloadOnset) {
				t.Fatalf("isOverloaded = %v after %v of lag", actual, elapsed)
			}
		}
	}
}

func TestOneSessionCannotRaiseTheInputLag(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	pair.now = pair.now.Add(lagInterval)
	var frames []byte
	for range 2 * minLagSampleCount {
		frames = appendAckHeader(pair.now.Add(-time.Minute), frames)
	}
	pair.injectFrames(frames)
	if lag := pair.gateway.session.Resources.inputLag.get(pair.now); lag != 0 {
		t.Errorf("input lag = %v, expected 0", lag)
	}
}
