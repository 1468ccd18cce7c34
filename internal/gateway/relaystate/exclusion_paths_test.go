package relaystate_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

// The delayed relays may be the only ones that a user reaches.
func TestLongQueueInFrontOfAFewRelaysClosesNoPath(t *testing.T) {
	const delayedCount = 3
	c := newTestCell(4*wire.Mbit, 1)
	for len(c.relays) < 40 {
		c.relays = append(c.relays, c.AddRelay(c.now, 4*wire.Mbit))
	}
	c.runFor(10*time.Second, func() {})
	// The delay grows, because a constant one is a longer route.
	for delay := 2200 * time.Millisecond; delay < 3*time.Second; delay += delay / 50 {
		c.now = c.now.Add(relaystate.UpdateInterval)
		for index, relay := range c.relays {
			heartbeat := relaystate.Heartbeat{SendTime: c.now}
			if index < delayedCount {
				heartbeat.SendTime = c.now.Add(-delay)
			}
			relay.HandleHeartbeat(c.now, heartbeat)
		}
		c.Update(c.now)
		if reason := c.attachments[0].GetCloseReason(c.now); reason != wire.PathOpen {
			t.Fatalf("the close reason is %v at a delay of %v, expected PathOpen", reason, delay)
		}
	}
}

func TestRestoredExclusionClosesNewPaths(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 4)
	c.runFor(10*time.Second, func() {})
	for _, user := range c.users {
		c.relays[0].ReportFailure(c.now, user)
	}
	restarted, reader := newTestCell(4*wire.Mbit, 1), wire.NewReader(c.relays[0].AppendCheckpoint(c.now, nil))
	restarted.relays[0].RestoreCheckpoint(restarted.now, &reader)
	if reason := restarted.attachments[0].GetCloseReason(restarted.now); !restarted.isFirstRelayExcluded() || reason != wire.PathExcluded {
		t.Errorf("excluded = %t and the path's close reason is %v, expected true and PathExcluded", restarted.isFirstRelayExcluded(), reason)
	}
}
