package relaystate

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestOnlyARelaysOwnDelayLowersItsRate(t *testing.T) {
	const relayCount, interval, rate = 300, 100 * time.Millisecond, 2 * wire.Mbit
	for _, delayedCount := range []int{1, relayCount} {
		now, cell := machine.Time(time.Hour), NewCell()
		relays := make([]*Relay, relayCount)
		for index := range relays {
			relays[index] = cell.AddRelay(now, rate)
		}
		cell.Update(now)
		initialRate, byteCount := relays[0].Pacer.GetRate(), rate.GetByteCount(interval/2)
		for step := range 30 {
			now = now.Add(interval)
			for index, relay := range relays {
				heartbeat := Heartbeat{SendTime: now, SentBytes: uint64(step * byteCount)}
				if step >= 10 && index < delayedCount {
					heartbeat.SendTime = now.Add(-200 * time.Millisecond)
				}
				relay.Charge(now, byteCount)
				relay.HandleHeartbeat(now, heartbeat)
			}
		}
		if isLowered := relays[0].Pacer.GetRate() < initialRate; isLowered != (delayedCount == 1) {
			t.Errorf("with %d delayed relays the rate went from %d to %d", delayedCount, initialRate, relays[0].Pacer.GetRate())
		}
	}
}
