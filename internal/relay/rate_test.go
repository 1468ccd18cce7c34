package relay_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func TestTraversalsKeepTheRate(t *testing.T) {
	for _, rate := range []wire.Rate{32 * wire.Kbit, 64 * wire.Kbit, 300 * wire.Kbit} {
		f := newFixture(t, relay.Config{Rate: rate}, link.Config{})
		for range 4 {
			introduction := f.newSender(f.AllocateIP()).attest(f.getStatus().ID)
			sealed := identitytest.RequireValue(identity.NewIntroductionKey([32]byte{1}).Seal(f.relay.Key.Public, introduction, f.Entropy))
			f.getGateway().Introduce(f.Now(), discovery.Introduction{Relay: f.getStatus().ID, Sealed: sealed})
		}
		for second := range 20 {
			previousBytes := f.getStatus().Counters.SentBytes
			if f.RunFor(time.Second); f.getStatus().Counters.SentBytes-previousBytes > uint64(rate) {
				t.Fatalf("the relay sent %d bytes in second %d at a rate of %v", f.getStatus().Counters.SentBytes-previousBytes, second, rate)
			}
		}
		if count := f.getStatus().Counters.TraversalProbeCount; count < 512 {
			t.Errorf("the relay sent only %d probes at a rate of %v", count, rate)
		}
	}
}

func TestOverheadDelaysForwardedDatagrams(t *testing.T) {
	f := newFixture(t, relay.Config{Rate: wire.Mbit}, link.Config{})
	s := f.attachSender()
	f.relay.AddOverhead(f.Now(), machine.TrafficCounts{SentBytes: uint64(wire.Mbit)})
	if s.isForwarding() {
		t.Error("the relay forwards although the overhead has used a second of its rate")
	}
	if f.RunFor(1100 * time.Millisecond); !s.isForwarding() {
		t.Error("the relay does not forward after that second")
	}
}
