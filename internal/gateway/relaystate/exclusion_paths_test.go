package relaystate_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

// Sessions read the close reason of their Attachment, which differs from the relay's for a witness.
func TestLongQueueClosesThePathOfEveryUser(t *testing.T) {
	for _, hasWitnesses := range []bool{false, true} {
		c := newTestCell(4*wire.Mbit, 100)
		for len(c.relays) < 40 {
			c.relays = append(c.relays, c.AddRelay(c.now, 4*wire.Mbit))
		}
		c.runFor(10*time.Second, func() {})
		c.reportOutcomes(0, relaystate.Outcomes{ConfirmedCount: 200})
		if hasWitnesses {
			for _, user := range c.users[1:13] {
				c.relays[0].ReportFailure(c.now, user)
			}
			if !c.isFirstRelayExcluded() || c.attachments[0].GetCloseReason(c.now) != wire.PathOpen {
				t.Fatal("expected an exclusion that keeps the witness's path open")
			}
		}
		c.runWithDelay(2*time.Second, 3*time.Second, 10)
		for _, index := range []int{0, 99} {
			if reason := c.attachments[index].GetCloseReason(c.now); reason != wire.PathExcluded {
				t.Errorf("hasWitnesses = %t: the close reason of user %d is %v, expected PathExcluded", hasWitnesses, index, reason)
			}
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
