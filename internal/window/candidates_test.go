package window

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

// A path on probation repeats a lost large probe only after 13.5 s, so a failover must not depend on the first relay to arrive.
func TestPollingContinuesUntilTheWindowHasEnoughRelays(t *testing.T) {
	now, minSize := machine.Time(time.Hour), Adaptive{}.GetSize().Min
	for memberCount := range minSize + 1 {
		for _, rescueSince := range []machine.Time{0, now.Add(-5 * time.Second)} {
			w := New(Config{Policy: Adaptive{}}, 1)
			w.members, w.rescueSince, w.cache.answeredAt = make([]*member, memberCount), rescueSince, now.Add(-pollInterval)
			w.PollForRelays(now)
			if isPolling := w.cache.lookupAt == now; isPolling != (memberCount < minSize && rescueSince != 0) {
				t.Errorf("polling = %t with %d members and rescueSince = %d", isPolling, memberCount, rescueSince)
			}
		}
	}
}

func TestPollDoesNotWaitForAnOverdueLookup(t *testing.T) {
	now := machine.Time(time.Hour)
	for rtt, expected := range map[time.Duration]bool{10 * time.Millisecond: true, time.Second: false} {
		w := New(Config{Policy: Adaptive{}, SignalRTT: &SignalRTT{now.Add(-rtt), now}}, 1)
		w.rescueSince, w.cache.answeredAt = now.Add(-5*time.Second), now.Add(-2*pollInterval)
		w.cache.isLookingUp, w.cache.requestedAt = true, now.Add(-pollInterval)
		w.PollForRelays(now)
		if isPolling := w.cache.lookupAt == now; isPolling != expected {
			t.Errorf("polling = %t at a round-trip time of %v, expected %t", isPolling, rtt, expected)
		}
	}
}
