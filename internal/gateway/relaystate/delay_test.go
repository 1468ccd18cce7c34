package relaystate_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

// runWithFailureReports delays the heartbeats of relays[0] by 1 s, while three users per heartbeat report that relay.
// It returns the time for which the relay was not excluded.
func (c *testCell) runWithFailureReports(duration time.Duration) (usableDuration time.Duration) {
	for range duration / relaystate.UpdateInterval {
		c.now = c.now.Add(relaystate.UpdateInterval)
		c.relays[0].HandleHeartbeat(c.now, relaystate.Heartbeat{SendTime: c.now.Add(-time.Second)})
		for _, relay := range c.relays[1:] {
			relay.HandleHeartbeat(c.now, relaystate.Heartbeat{SendTime: c.now})
		}
		c.Update(c.now)
		if c.reportFirstRelay(); !c.isFirstRelayExcluded() {
			usableDuration += relaystate.UpdateInterval
		}
	}
	return usableDuration
}

func (c *testCell) reportFirstRelay() {
	for id := range wire.UserID(3) {
		c.relays[0].ReportFailure(c.now, &relaystate.User{ID: id})
	}
}

func (c *testCell) isFirstRelayExcluded() bool {
	return c.relays[0].GetCloseReason(c.now) == wire.PathExcluded
}

func newSettledCell() *testCell {
	c := newTestCell(4*wire.Mbit, 3)
	c.runFor(10*time.Second, func() {})
	return c
}

func TestExclusionForALongDelayEndsWithTheDelay(t *testing.T) {
	c := newSettledCell()
	if usable := c.runWithFailureReports(45 * time.Second); usable != 30*time.Second {
		t.Errorf("the relay was usable for %v of its delay, expected 30s", usable)
	}
	if c.runFor(5*time.Second, func() {}); c.isFirstRelayExcluded() {
		t.Error("the relay is excluded 5 s after its delay")
	}
}

func TestRepeatedDelaysStopExcusingARelay(t *testing.T) {
	c := newSettledCell()
	for index := range 4 {
		c.runWithFailureReports(5 * time.Second)
		if c.runFor(10*time.Second, func() {}); c.isFirstRelayExcluded() != (index == 3) {
			t.Fatalf("excluded = %t after delay %d, expected an exclusion from delay 3 on", c.isFirstRelayExcluded(), index)
		}
	}
}

func TestOneDelayPerMinuteExcludesNoRelay(t *testing.T) {
	c := newSettledCell()
	for index := range 20 {
		if usable := c.runWithFailureReports(20 * time.Second); usable != 20*time.Second {
			t.Fatalf("the relay was usable for %v of delay %d, expected 20s", usable, index)
		}
		c.runFor(40*time.Second, func() {})
	}
}

func TestDelayDoesNotEndAnEarlierExclusion(t *testing.T) {
	c := newSettledCell()
	c.reportFirstRelay()
	c.runWithFailureReports(5 * time.Second)
	if c.runFor(10*time.Second, func() {}); !c.isFirstRelayExcluded() {
		t.Error("an exclusion of 60 s ended within 15 s")
	}
}
