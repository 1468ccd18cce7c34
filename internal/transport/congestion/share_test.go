package congestion

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

// A path that starts behind a longer route has a wrong base delay, so the samples around a pause differ without any queue.
func TestLongerRouteIsRecognizedDespiteErrorsOfTheBaseDelays(t *testing.T) {
	const pauseStart, routeDelay = machine.Time(time.Hour), 400 * time.Millisecond
	for _, test := range []struct {
		fall, rise time.Duration
		expected   bool
	}{
		{fall: 25 * time.Millisecond, expected: true},
		{rise: probeQueueDelay + 25*time.Millisecond, expected: true},
		{fall: maxPauseDuration / 4},
		{rise: probeQueueDelay + routeDelay/4},
	} {
		measurement := newShareMeasurement()
		measurement.startPause(pauseStart, AccessSample{Delay: routeDelay, MinDelay: routeDelay})
		measurement.addSample(AccessSample{SendTime: measurement.getPauseEnd(), MinDelay: routeDelay - test.fall})
		measurement.addSample(AccessSample{SendTime: measurement.getPauseEnd().Add(minAccessInterval), MinDelay: routeDelay + test.rise})
		if actual := measurement.isPropagationDelay(0); actual != test.expected {
			t.Errorf("%+v: isPropagationDelay = %t", test, actual)
		}
	}
}
