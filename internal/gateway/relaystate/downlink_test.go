package relaystate

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestOnlyAQueueInTheDownlinkLowersTheRate(t *testing.T) {
	const interval, oneWayDelay = 100 * time.Millisecond, 10 * time.Millisecond
	for _, test := range []struct {
		name             string
		rate             wire.Rate
		queue, clockStep time.Duration
		isLowered        bool
	}{
		{"owner's download", 2 * wire.Mbit, 40 * time.Millisecond, 0, true},
		{"short queue at a slow relay", 2 * wire.Mbit, 10 * time.Millisecond, 0, false},
		{"short queue at a fast relay", 8 * wire.Mbit, 10 * time.Millisecond, 0, true},
		{"clock jumps forward", 8 * wire.Mbit, 0, 2 * time.Second, false},
		{"clock jumps back", 8 * wire.Mbit, 0, -2 * time.Second, false},
	} {
		now := machine.Time(time.Hour)
		relay := NewCell().AddRelay(now, test.rate)
		initialRate, byteCount := relay.Pacer.GetRate(), test.rate.GetByteCount(interval/2)
		var queue, clockOffset time.Duration
		for step := range 40 {
			if step == 20 {
				queue, clockOffset = test.queue, test.clockStep
			}
			serial := relay.RecordReply(now)
			relay.Charge(now, byteCount)
			now = now.Add(interval)
			relay.cell.Update(now)
			relay.HandleHeartbeat(now, Heartbeat{
				SendTime: now.Add(clockOffset - oneWayDelay), SentBytes: uint64(step * byteCount), EchoedSerial: serial, EchoAge: interval - 2*oneWayDelay - queue,
			})
		}
		if rate := relay.Pacer.GetRate(); rate < initialRate != test.isLowered {
			t.Errorf("%s: the rate went from %d to %d bytes/s", test.name, initialRate, rate)
		}
	}
}
