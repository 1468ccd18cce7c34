package virtual

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/seeded"
)

func TestQueueOfAMinuteDrainsAndResetsFewFlows(t *testing.T) {
	if testing.Short() {
		t.Skip("each case simulates 330 hosts for 40 s")
	}
	t.Parallel()
	const endS, maxResetShare, maxDelay = 40, 0.05, 1500 * time.Millisecond
	for location, stride := range map[string]int{"users": 1, "relays": 8} {
		t.Run(location, func(t *testing.T) {
			seeded.Run(t, 1, func(t *testing.T, seed uint64) {
				c := gridCase{location: location, stride: stride, unit: "packets", percent: 25, queueLimit: time.Minute, seed: int(seed)}
				_, _, samples, output := c.runFleet(t, endS)
				flowCount, delay := float64(samples[gridStartS].progress.OpenFlowCount), samples[len(samples)-1].delay
				if count, found := output.Diagnostics["sender.transport.broken_flows"]; !found || count > maxResetShare*flowCount || delay > maxDelay {
					t.Errorf("%v of %v flows were reset and the queue holds %v, expected at most %v of them and %v", count, flowCount, delay, maxResetShare, maxDelay)
				}
			})
		})
	}
}
