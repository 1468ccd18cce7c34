package relaystate

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestLossLowersRateUnlessMostRelaysShareIt(t *testing.T) {
	for lossyCount, isLowered := range map[int]bool{10: true, 90: false} {
		cell, now := NewCell(), machine.Time(time.Hour)
		for range 100 {
			cell.AddRelay(now, wire.Mbit)
		}
		initialRate := cell.relays[0].Pacer.GetRate()
		for step := range 200 {
			now = now.Add(UpdateInterval)
			for index, relay := range cell.relays {
				outcomes := Outcomes{ConfirmedCount: 90}
				if index < lossyCount {
					outcomes.LostCount = 10
				}
				relay.Charge(now, initialRate.GetByteCount(UpdateInterval))
				attachment := Attachment{Relay: relay, user: &attachedUser{User: &User{ID: wire.UserID(step % 8)}}, Outcomes: outcomes}
				attachment.reportLoss(now)
			}
			cell.Update(now)
		}
		if rate := cell.relays[0].Pacer.GetRate(); (rate < initialRate) != isLowered {
			t.Errorf("with %d lossy relays of 100, the rate of one went from %d to %d", lossyCount, initialRate, rate)
		}
	}
}
