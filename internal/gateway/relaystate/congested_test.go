package relaystate

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const testHeartbeatInterval = UpdateInterval / 2

// delayedCell has 100 idle relays, of which the first has an attachment.
type delayedCell struct {
	*Cell
	now machine.Time
}

func newDelayedCell() *delayedCell {
	c := &delayedCell{NewCell(), machine.Time(time.Hour)}
	for range 100 {
		c.AddRelay(c.now, 4*wire.Mbit)
	}
	c.relays[0].Attach(&User{})
	c.runFor(5*time.Second, 0)
	return c
}

// runFor delays the heartbeats of the first delayedCount relays by 300 ms.
func (c *delayedCell) runFor(duration time.Duration, delayedCount int) {
	for range duration / UpdateInterval {
		c.now = c.now.Add(UpdateInterval)
		for index, relay := range c.relays {
			heartbeat := Heartbeat{SendTime: c.now}
			if index < delayedCount {
				heartbeat.SendTime = c.now.Add(-300 * time.Millisecond)
			}
			relay.HandleHeartbeat(c.now, heartbeat)
		}
		c.Update(c.now)
	}
}

// reportRelay reports whether minReporterCount reports exclude the relay at index.
func (c *delayedCell) reportRelay(index int) bool {
	for user := range wire.UserID(minReporterCount) {
		c.relays[index].ReportFailure(c.now, &User{ID: user})
	}
	return c.relays[index].GetCloseReason(c.now) == wire.PathExcluded
}

func TestCellCongestionExcusesOnlyForwardingRelays(t *testing.T) {
	for delayedCount, isCongested := range map[int]bool{25: false, 100: true} {
		c := newDelayedCell()
		c.runFor(time.Minute, delayedCount)
		if isExcluded := c.reportRelay(0); isExcluded == isCongested || !c.reportRelay(1) {
			t.Errorf("delayedCount %d: forwarding relay excluded = %t, or the relay without attachments was not excluded", delayedCount, isExcluded)
		}
		if c.runFor(reconnectDuration+time.Second, 0); !c.reportRelay(0) {
			t.Errorf("delayedCount %d: reports are ignored after reconnectDuration", delayedCount)
		}
	}
}

func TestLimitsLearnedInCellCongestionEndWithIt(t *testing.T) {
	for delayedCount, isCongested := range map[int]bool{1: false, 100: true} {
		c := newDelayedCell()
		relay := c.relays[0]
		for range initialUserLimit {
			relay.moveActiveUser(c.now, &attachedUser{})
		}
		relay.Pacer.SetRate(relay.ceiling / 4)
		relay.queueLimit.Store(int32(minQueueLimit))
		c.runFor(3*time.Second, delayedCount)
		relay.Pacer.SetRate(relay.ceiling)
		c.runFor(reconnectDuration, 0)
		if (relay.users.limit >= initialUserLimit) != isCongested || (relay.GetQueueLimit() > MaxQueueLimit/2) != isCongested {
			t.Errorf("delayedCount %d: user limit %v, queue limit %v, expected restored = %t", delayedCount, relay.users.limit, relay.GetQueueLimit(), isCongested)
		}
	}
}

func TestIdleJitterIsNotQueueingDelay(t *testing.T) {
	now, random := machine.Time(time.Hour), rand.New(rand.NewPCG(1, 2))
	relay := NewCell().AddRelay(now, wire.Mbit)
	var sentBytes uint64
	var rateSum wire.Rate
	const idleStepCount, busyStepCount = 40, 800
	for step := range idleStepCount + busyStepCount {
		now = now.Add(testHeartbeatInterval)
		if step >= idleStepCount {
			// Evenly paced packets at 90% of the estimate leave no backlog.
			byteCount := relay.Pacer.GetRate().Scale(0.9).GetByteCount(testHeartbeatInterval)
			relay.chargedBytes.Add(int64(byteCount))
			sentBytes, rateSum = sentBytes+uint64(byteCount), rateSum+relay.Pacer.GetRate()
		}
		jitter := time.Duration(random.Int64N(int64(30 * time.Millisecond)))
		relay.HandleHeartbeat(now, Heartbeat{SendTime: now.Add(-jitter), SentBytes: sentBytes})
	}
	if meanRate := rateSum / busyStepCount; meanRate < relay.ceiling.Scale(0.9) {
		t.Errorf("mean rate = %d bytes/s with 30 ms of jitter, expected at least 90%% of %d", meanRate, relay.ceiling)
	}
}
