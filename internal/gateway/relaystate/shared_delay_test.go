package relaystate

import (
	"testing"
	"time"
)

func TestSharedDelayNeedsALongQueueInFrontOfMostRelays(t *testing.T) {
	for name, c := range map[string]struct {
		relayCount, delayedCount         int
		queueDelay, routeDelay, expected time.Duration
	}{
		"most relays":  {100, 51, 2 * time.Second, 0, 2 * time.Second},
		"half of them": {100, 50, 2 * time.Second, 0, 0},
		"small cell":   {20, 20, 2 * time.Second, 0, 0},
		"short queue":  {100, 100, 300 * time.Millisecond, 0, 0},
		"longer route": {100, 100, 0, 2 * time.Second, 0},
	} {
		const now = 1 << 40
		cell := NewCell()
		for index := range c.relayCount {
			if relay := cell.AddRelay(now, 0); index < c.delayedCount {
				relay.recordDelay(now, c.queueDelay, c.routeDelay)
			}
		}
		if cell.Update(now); cell.GetSharedDelay() != c.expected {
			t.Errorf("%s: shared delay = %v, expected %v", name, cell.GetSharedDelay(), c.expected)
		}
	}
}
