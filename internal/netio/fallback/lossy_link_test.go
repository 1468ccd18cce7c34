package fallback

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// distantSender reports a round trip of rtt.
type distantSender struct {
	machine.Machine
	rtt time.Duration
}

func (s distantSender) GetBaseRTT() time.Duration { return s.rtt }

// A trial moves all attachments, which at this round trip takes longer than a flow may stall.
func TestLossAtALongRoundTripStartsNoTrial(t *testing.T) {
	const oneWayDelay, lossFraction = 1250 * time.Millisecond, 0.15
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	for index, address := range relayAddresses {
		f.relayWrappers[address].SetMachine(&streamingRelay{host: f.relayWrappers[address]})
		f.sendAttaches(index, sendInterval)
	}
	f.senderWrapper.SetMachine(distantSender{f.sender, 2 * oneWayDelay})
	f.Latency, f.tcpLatency = oneWayDelay, oneWayDelay
	f.Filter = func(_, _ netip.AddrPort, _ []byte) bool { return random.Float64() >= lossFraction }
	for index := range 60 {
		f.senderWrapper.Post(func(machine.Time) { f.senderWrapper.Send(relayAddresses[index%2], []byte{byte(wire.TypeData)}) })
		f.RunFor(time.Second)
	}
	if f.dialCount > 0 {
		t.Errorf("%d dials, expected none", f.dialCount)
	}
}
