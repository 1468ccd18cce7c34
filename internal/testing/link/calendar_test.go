package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

func TestCalendarExpiresEachDeadlineExactlyOnce(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 0)), machine.Time(time.Hour)
	// drawDuration spans a fraction of a bucket to several cycles of the calendar.
	drawDuration := func() time.Duration { return time.Duration(random.Int64N(1 << (10 + random.IntN(24)))) }
	timers, hosts, expected := &calendar{horizon: now &^ (bucketWidth - 1)}, make([]*Host, 20), map[*Host]machine.Time{}
	for index := range hosts {
		host := &Host{deadline: machine.Never}
		hosts[index], host.timer.Owner = host, host
	}
	for range 20_000 {
		host, deadline := hosts[random.IntN(len(hosts))], now.Add(drawDuration()-time.Microsecond)
		if random.IntN(8) == 0 {
			deadline = machine.Never
		}
		timers.setDeadline(host, deadline)
		if expected[host] = deadline; random.IntN(4) > 0 {
			continue
		}
		now = now.Add(drawDuration())
		var previousDeadline machine.Time
		for expired := timers.popExpired(now); expired != nil; expired = timers.popExpired(now) {
			if expected[expired] > now || expected[expired] < previousDeadline {
				t.Fatalf("deadline %v expired at %v, after deadline %v", expected[expired], now, previousDeadline)
			}
			previousDeadline, expected[expired] = expected[expired], machine.Never
		}
		for _, pending := range expected {
			if next := timers.getNextDeadline(); next <= now || next > pending {
				t.Fatalf("next deadline = %v at %v with deadline %v pending", next, now, pending)
			}
		}
	}
}
