package relaystate_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// testCell holds 12 live relays. Its users are attached to relays[0].
type testCell struct {
	*relaystate.Cell
	now         machine.Time
	relays      []*relaystate.Relay
	users       []*relaystate.User
	attachments []*relaystate.Attachment
}

func newTestCell(configuredRate wire.Rate, userCount int) *testCell {
	c := &testCell{Cell: relaystate.NewCell(), now: startTime}
	for range 12 {
		c.relays = append(c.relays, c.AddRelay(c.now, configuredRate))
	}
	for index := range userCount {
		c.users = append(c.users, &relaystate.User{ID: wire.UserID(index + 1)})
		c.attachments = append(c.attachments, c.relays[0].Attach(c.users[index]))
	}
	return c
}

// runFor calls step after each round of heartbeats.
func (c *testCell) runFor(duration time.Duration, step func()) {
	for range duration / heartbeatInterval {
		c.now = c.now.Add(heartbeatInterval)
		for _, relay := range c.relays {
			relay.HandleHeartbeat(c.now, relaystate.Heartbeat{SendTime: c.now})
		}
		if c.now.Sub(startTime)%relaystate.UpdateInterval < heartbeatInterval {
			c.Update(c.now)
		}
		step()
	}
}

func (c *testCell) reportOutcomes(index int, outcomes relaystate.Outcomes) {
	c.attachments[index].Outcomes = outcomes
	c.attachments[index].ReportOutcomes(c.now)
}

var badOutcomes = map[string]relaystate.Outcomes{
	"loss":     {LostCount: 100},
	"overflow": {ConfirmedCount: 50, LostCount: 50, LostBacklog: time.Second},
	"delay":    {ConfirmedCount: 100, Excess: time.Second},
}

func TestTwoHostileUsersNeitherExcludeNorSlowARelay(t *testing.T) {
	for name, outcomes := range badOutcomes {
		for _, honestCount := range []int{0, 1, 5, 30} {
			// In the control run the same two users report no failure.
			runCell := func(isHostile bool) (history [][3]float64) {
				c := newTestCell(4*wire.Mbit, honestCount+2)
				relay := c.relays[0]
				for session := range 10 {
					c.attachments = append(c.attachments, relay.Attach(c.users[honestCount+session%2]))
				}
				c.runFor(5*time.Minute, func() {
					for index := range c.attachments {
						if isHostile && index >= honestCount {
							c.reportOutcomes(index, outcomes)
							relay.ReportFailure(c.now, c.users[honestCount+index%2])
						} else {
							c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: 100})
						}
					}
					history = append(history, [3]float64{float64(relay.GetSnapshot(c.now).Weight), float64(relay.Pacer.GetRate()), relay.GetQueueLimit().Seconds()})
				})
				return history
			}
			if !slices.Equal(runCell(true), runCell(false)) {
				t.Errorf("false %s reports beside %d honest users changed the weight, rate or queue limit", name, honestCount)
			}
		}
	}
}

func TestReportsOfManyUsersSlowARelay(t *testing.T) {
	for name, outcomes := range badOutcomes {
		c := newTestCell(4*wire.Mbit, 20)
		c.runFor(30*time.Second, func() {
			for index := range c.attachments {
				c.reportOutcomes(index, outcomes)
			}
		})
		if rate := c.relays[0].Pacer.GetRate(); rate > 2*wire.Mbit {
			t.Errorf("%s: rate is still %d bytes/s", name, rate)
		}
	}
}

func TestManyReportersExcludeAMinorityOfRelaysTemporarily(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 0)
	c.runFor(10*time.Second, func() {})
	for index, relay := range c.relays {
		for reporter := range 50 {
			relay.ReportFailure(c.now, &relaystate.User{ID: wire.UserID(50*index + reporter)})
		}
	}
	if snapshot := c.relays[0].GetSnapshot(c.now); !snapshot.Excluded || snapshot.Weight != 0 || c.Update(c.now).RelayCount < len(c.relays)/2 {
		t.Errorf("the first relay is %+v, and %d relays remain", snapshot, c.Update(c.now).RelayCount)
	}
	if c.runFor(10*time.Minute, func() {}); c.Update(c.now).RelayCount != len(c.relays) {
		t.Error("a first exclusion lasted 10 minutes")
	}
}

func TestTimeoutsOfSeveralUsersStopDataUntilLaterDataIsConfirmed(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 4)
	expectAdmission := func(expected bool, timeoutUserIndexes ...int) {
		t.Helper()
		for _, index := range timeoutUserIndexes {
			c.attachments[index].ReportTimeout(c.now, c.now)
		}
		if isAdmitted := c.attachments[3].IsAdmitted(c.now); isAdmitted != expected || c.relays[0].GetCloseReason(c.now) != wire.PathOpen {
			t.Errorf("IsAdmitted = %t after timeouts of users %v, expected %t and no verdict", isAdmitted, timeoutUserIndexes, expected)
		}
	}
	expectAdmission(true, 0, 1, 0, 1)
	expectAdmission(false, 2)
	c.relays[0].ReportConfirmation(c.now - 1)
	expectAdmission(false)
	c.relays[0].ReportConfirmation(c.now)
	expectAdmission(true, 0, 1)
	expectAdmission(false, 2)
	c.runFor(3*time.Second, func() {})
	expectAdmission(true)
}

func TestSilenceDoesNotExcuseARelayAfterItsExclusion(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 3)
	relay := c.relays[0]
	expectExclusion := func() {
		t.Helper()
		for _, user := range c.users {
			relay.ReportFailure(c.now, user)
		}
		if verdict := relay.GetCloseReason(c.now); verdict != wire.PathExcluded {
			t.Fatalf("verdict = %v, expected an exclusion", verdict)
		}
	}
	c.runFor(10*time.Second, func() {})
	expectExclusion()
	c.runFor(time.Minute, func() {})
	for range 4 {
		c.now = c.now.Add(relaystate.UpdateInterval)
		for _, other := range c.relays[1:] {
			other.HandleHeartbeat(c.now, relaystate.Heartbeat{SendTime: c.now})
		}
		c.Update(c.now)
	}
	expectExclusion()
}

func TestSilentRelayLosesWeightButIsNotExcluded(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 20)
	c.runFor(10*time.Second, func() {})
	c.now = c.now.Add(10 * time.Second)
	relay := c.relays[0]
	for _, user := range c.users {
		relay.ReportFailure(c.now, user)
	}
	if snapshot := relay.GetSnapshot(c.now); !snapshot.Silent || snapshot.Excluded || snapshot.Weight != 0 {
		t.Errorf("the silent relay is %+v", snapshot)
	}
	if c.runFor(time.Second, func() {}); relay.GetSnapshot(c.now).Weight <= 0 {
		t.Error("the resumed relay has no weight")
	}
	if c.RemoveRelay(relay); relay.GetCloseReason(c.now) != wire.PathDetached || c.Update(c.now).RelayCount != len(c.relays)-1 {
		t.Error("the removed relay is still usable")
	}
}

func TestRelayClaimsCannotRaiseWeightBeyondTheStart(t *testing.T) {
	for _, isCharged := range []bool{false, true} {
		cell := relaystate.NewCell()
		honest, hostile := cell.AddRelay(startTime, 100*wire.Mbit), cell.AddRelay(startTime, math.MaxInt64)
		initial := honest.GetSnapshot(startTime)
		for count := range uint64(1000) {
			now := startTime.Add(time.Duration(count) * heartbeatInterval)
			if isCharged {
				hostile.Charge(now, hostile.Pacer.GetRate().GetByteCount(heartbeatInterval))
			}
			// A fast clock hides every queue. No user confirms any data.
			hostile.HandleHeartbeat(now, relaystate.Heartbeat{SendTime: now.Add(now.Sub(startTime)), SentBytes: count << 32, QueuedBytes: -1})
			cell.Update(now)
			if snapshot := hostile.GetSnapshot(now); snapshot.Weight > initial.Weight || snapshot.Capacity > initial.Capacity || snapshot.Proven {
				t.Fatalf("after %d heartbeats the relay is %+v; an honest one starts at %+v", count, snapshot, initial)
			}
		}
	}
}

func TestCrowdedRelayKeepsActiveUsersAndAdmitsOthersLater(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 1000)
	c.runFor(time.Second, func() {
		for index := range c.attachments {
			if c.attachments[index].IsAdmitted(c.now) {
				c.attachments[index].MarkActive(c.now)
			}
		}
	})
	if !c.attachments[0].IsAdmitted(c.now) || c.attachments[999].IsAdmitted(c.now) {
		t.Error("expected the first user to be admitted and the last one not")
	}
	if c.runFor(10*time.Second, func() {}); !c.attachments[999].IsAdmitted(c.now) {
		t.Error("the idle relay does not admit the last user")
	}
}
