package fallback

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// streamingRelay sends 40 full-size datagrams per second to the address of the last request, and counts them in its receipts.
type streamingRelay struct {
	host      machine.Host
	peer      netip.AddrPort
	sentBytes uint64
	sendTime  machine.Time
}

func (r *streamingRelay) HandleDatagram(_ machine.Time, source netip.AddrPort, datagram []byte) {
	request, err := wire.ParseSignal(datagram)
	if err != nil {
		return
	}
	answer := wire.Signal{Type: wire.TypeReceipt, Token: request.Token, ReceivedBytes: r.sentBytes}
	if source != r.peer {
		r.peer, answer.Type, answer.ObservedAddress = source, wire.TypeAttached, senderAddress
	}
	r.host.Send(source, wire.AppendPadding(answer.Append(nil), len(datagram)))
}

func (r *streamingRelay) Advance(now machine.Time) machine.Time {
	if now >= r.sendTime {
		if r.sendTime = now.Add(25 * time.Millisecond); r.peer.IsValid() {
			r.sentBytes += wire.MaxDatagramSize
			r.host.Send(r.peer, wire.AppendPadding([]byte{byte(wire.TypeData)}, wire.MaxDatagramSize))
		}
	}
	return r.sendTime
}

func TestOnlyLastingHighLossMovesADownloadToTCP(t *testing.T) {
	for name, test := range map[string]struct {
		lossFraction   float64
		outageDuration time.Duration
		expectsTrial   bool
		expectsTCP     bool
	}{
		"ordinary loss":               {lossFraction: 0.02},
		"outage":                      {outageDuration: 900 * time.Millisecond},
		"loss that TCP hardly avoids": {lossFraction: 0.3, expectsTrial: true},
		"policer":                     {lossFraction: 0.85, expectsTrial: true, expectsTCP: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
			for index, address := range relayAddresses {
				f.relayWrappers[address].SetMachine(&streamingRelay{host: f.relayWrappers[address]})
				f.sendAttaches(index, sendInterval)
			}
			outageEnd := f.Now().Add(test.outageDuration)
			f.Filter = func(_, _ netip.AddrPort, datagram []byte) bool {
				return f.Now() >= outageEnd && (wire.Type(datagram[0]) != wire.TypeData || random.Float64() >= test.lossFraction)
			}
			for index := range 40 {
				f.senderWrapper.Post(func(machine.Time) { f.senderWrapper.Send(relayAddresses[index%2], []byte{byte(wire.TypeData)}) })
				f.RunFor(time.Second)
			}
			if usesTCP := f.process.GetSocketCount() > 0; f.dialCount > 0 != test.expectsTrial || usesTCP != test.expectsTCP {
				t.Errorf("%d dials and TCP in use: %t, expected %+v", f.dialCount, usesTCP, test)
			}
		})
	}
}
