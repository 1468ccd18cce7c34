package relaystate_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

// runWithDelay delays the heartbeats of the first delayedCount relays. The delay grows, because a constant one is a longer route.
func (c *testCell) runWithDelay(duration, delay time.Duration, delayedCount int) {
	for range duration / relaystate.UpdateInterval {
		delay += delay / 50
		c.now = c.now.Add(relaystate.UpdateInterval)
		for index, relay := range c.relays {
			heartbeat := relaystate.Heartbeat{SendTime: c.now}
			if index < delayedCount {
				heartbeat.SendTime = c.now.Add(-delay)
			}
			relay.HandleHeartbeat(c.now, heartbeat)
		}
		c.Update(c.now)
	}
}

func TestLongQueueInFrontOfAFewRelaysClosesTheirPathsWhileItLasts(t *testing.T) {
	for name, test := range map[string]struct {
		relayCount, delayedCount int
		duration, delay          time.Duration
		isExcluded               bool
	}{
		"a few relays": {40, 10, 2 * time.Second, 3 * time.Second, true},
		"most relays":  {40, 30, 2 * time.Second, 3 * time.Second, false},
		"small cell":   {12, 12, 2 * time.Second, 3 * time.Second, false},
		"short queue":  {40, 10, 2 * time.Second, 1500 * time.Millisecond, false},
		"pause":        {40, 10, relaystate.UpdateInterval, 3 * time.Second, false},
	} {
		c := newTestCell(4*wire.Mbit, 0)
		for len(c.relays) < test.relayCount {
			c.relays = append(c.relays, c.AddRelay(c.now, 4*wire.Mbit))
		}
		c.runWithDelay(10*time.Second, 0, 0)
		if c.runWithDelay(test.duration, test.delay, test.delayedCount); c.isFirstRelayExcluded() != test.isExcluded {
			t.Errorf("%s: excluded = %t", name, !test.isExcluded)
		}
		c.reportFirstRelay()
		if c.runWithDelay(relaystate.UpdateInterval, 0, 0); c.isFirstRelayExcluded() {
			t.Errorf("%s: the relay is excluded after its delay", name)
		}
	}
}
