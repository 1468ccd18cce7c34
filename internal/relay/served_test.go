package relay_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func TestReturningSenderIsServedOnce(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	senders := []*testSender{f.attachSender(), f.attachSender()}
	for range 3 {
		for _, isPaused := range []bool{true, false} {
			f.relay.SetPaused(f.Now(), isPaused)
			f.RunFor(3 * time.Second)
		}
		for _, s := range senders {
			s.token++
			if f.expectSignal(s.attach(), wire.TypeAttached, 0); !s.isForwarding() {
				t.Fatal("the relay does not forward")
			}
		}
	}
	if count := f.getStatus().Counters.ServedSenderCount; count != 2 {
		t.Errorf("ServedSenderCount = %d, expected 2", count)
	}
}
