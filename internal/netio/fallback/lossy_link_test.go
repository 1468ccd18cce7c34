package fallback

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/wire"
)

// distantSender reports a round trip of rtt.
type distantSender struct {
	machine.Machine
	rtt time.Duration
}

func (s distantSender) GetBaseRTT() time.Duration { return s.rtt }

func countDialsAtALongRoundTrip(t *testing.T, oneWayDelay time.Duration, lossFraction float64, minLostSize int) int {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	for index, address := range relayAddresses {
		f.relayWrappers[address].SetMachine(&streamingRelay{host: f.relayWrappers[address]})
		f.sendAttaches(index, sendInterval)
	}
	f.senderWrapper.SetMachine(distantSender{f.sender, 2 * oneWayDelay})
	f.Latency, f.tcpLatency = oneWayDelay, oneWayDelay
	f.Filter = func(_, _ netip.AddrPort, datagram []byte) bool {
		return len(datagram) < minLostSize || random.Float64() >= lossFraction
	}
	for index := range 60 {
		f.senderWrapper.Post(func(machine.Time) { f.senderWrapper.Send(relayAddresses[index%2], []byte{byte(wire.TypeData)}) })
		f.RunFor(time.Second)
	}
	return f.dialCount
}

// A trial moves all attachments, which at this round trip takes longer than a flow may stall.
func TestLossAtALongRoundTripStartsNoTrial(t *testing.T) {
	if dialCount := countDialsAtALongRoundTrip(t, 1250*time.Millisecond, 0.15, 0); dialCount > 0 {
		t.Errorf("%d dials, expected none", dialCount)
	}
}

func TestPolicerAtALongRoundTripStartsATrial(t *testing.T) {
	knownbug.ExpectFailure(t, "known-40", "no dial", func(t *testing.T) {
		if countDialsAtALongRoundTrip(t, 1250*time.Millisecond, 0.85, wire.MaxDatagramSize) == 0 {
			t.Error("no dial, expected a trial")
		}
	})
}

func TestLossAtARoundTripAboveASecondStartsNoTrial(t *testing.T) {
	knownbug.ExpectFailure(t, "link-3", "dials, expected none", func(t *testing.T) {
		if dialCount := countDialsAtALongRoundTrip(t, 620*time.Millisecond, 0.15, 0); dialCount > 0 {
			t.Errorf("%d dials, expected none", dialCount)
		}
	})
}
