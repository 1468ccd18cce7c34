package congestion

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

func TestRouteDelaySeparatesLongerRoutesFromQueues(t *testing.T) {
	const clockOffset, step, sampleInterval = time.Hour, 150 * time.Millisecond, 100 * time.Millisecond
	for _, test := range []struct {
		name               string
		getExtraDelay      func(elapsed time.Duration) time.Duration
		expectedRouteCount int
		expectedFloor      time.Duration
		expectedQueueDelay time.Duration
	}{
		{"longer route", func(time.Duration) time.Duration { return step }, 1, step, 0},
		{"queue behind a longer route", func(elapsed time.Duration) time.Duration { return step + max(elapsed-5*time.Second, 0)/50 }, 1, step, 100 * time.Millisecond},
		{"the old route returns", func(elapsed time.Duration) time.Duration { return step * (1 - min(elapsed/(5*time.Second), 1)) }, 1, 0, 0},
		{"growing queue", func(elapsed time.Duration) time.Duration { return elapsed / 20 }, 0, 0, 500 * time.Millisecond},
		{"queue that grows to a constant length", func(elapsed time.Duration) time.Duration { return min(elapsed/20, step) }, 0, 0, step},
	} {
		var route RouteDelay
		var queueDelay time.Duration
		routeCount := 0
		for elapsed := -3 * time.Second; elapsed <= 10*time.Second; elapsed += sampleInterval {
			sample, isNewRoute := clockOffset, false
			if elapsed >= 0 {
				sample += test.getExtraDelay(elapsed)
			}
			if queueDelay, isNewRoute = route.Update(machine.Time(time.Minute+elapsed), sample, 2*clockOffset); isNewRoute {
				routeCount++
			}
		}
		if routeCount != test.expectedRouteCount || route.GetFloor() != test.expectedFloor || queueDelay != test.expectedQueueDelay {
			t.Errorf("%s: %d new routes, floor = %v, queueDelay = %v; expected %d, %v, %v",
				test.name, routeCount, route.GetFloor(), queueDelay, test.expectedRouteCount, test.expectedFloor, test.expectedQueueDelay)
		}
	}
}
