package relaystate

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestOnlyARelaysOwnDelayLowersItsRate(t *testing.T) {
	const interval, rate = 100 * time.Millisecond, 2 * wire.Mbit
	for _, test := range []struct {
		relayCount, delayedCount int
		isLimited, isSevere      bool
		// otherDelay is that of the relays beyond delayedCount.
		otherDelay time.Duration
		isLowered  bool
	}{
		{relayCount: 300, delayedCount: 1, isLowered: true},
		{relayCount: 300, delayedCount: 300},
		{relayCount: 300, delayedCount: 20, otherDelay: 30 * time.Millisecond, isLowered: true},
		{relayCount: 300, delayedCount: 20, otherDelay: 150 * time.Millisecond},
		{relayCount: 40, delayedCount: 40, isLimited: true, isSevere: true},
		{relayCount: 40, delayedCount: 1, isLimited: true, isLowered: true},
		{relayCount: 8, delayedCount: 8, isLimited: true, isLowered: true},
		{relayCount: 300, delayedCount: 300, isLimited: true, isLowered: true},
	} {
		now, cell := machine.Time(time.Hour), NewCell()
		cell.isLimited.Store(test.isLimited)
		cell.isSevere.Store(test.isSevere)
		relays := make([]*Relay, test.relayCount)
		for index := range relays {
			relays[index] = cell.AddRelay(now, rate)
		}
		cell.Update(now)
		initialRate, byteCount := relays[0].Pacer.GetRate(), rate.GetByteCount(interval/2)
		for step := range 30 {
			now = now.Add(interval)
			for index, relay := range relays {
				heartbeat := Heartbeat{SendTime: now, SentBytes: uint64(step * byteCount)}
				if step >= 10 && index < test.delayedCount {
					heartbeat.SendTime = now.Add(-200 * time.Millisecond)
				} else if step >= 9 {
					heartbeat.SendTime = now.Add(-test.otherDelay)
				}
				relay.Charge(now, byteCount)
				relay.HandleHeartbeat(now, heartbeat)
			}
		}
		if isLowered := relays[0].Pacer.GetRate() < initialRate; isLowered != test.isLowered {
			t.Errorf("%+v: the rate went from %d to %d", test, initialRate, relays[0].Pacer.GetRate())
		}
	}
}
