package systemtest

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// delayRecorder collects the one-way delays of datagrams that hold their send time.
type delayRecorder struct{ delays []time.Duration }

func (r *delayRecorder) HandleDatagram(now machine.Time, _ netip.AddrPort, datagram []byte) {
	r.delays = append(r.delays, now.Sub(machine.Time(binary.BigEndian.Uint64(datagram))))
}

func (*delayRecorder) Advance(machine.Time) machine.Time { return machine.Never }

func TestUnconfiguredRelayAddsLittleDelayForItsOwner(t *testing.T) { runSeeds(t, 4, checkOwnerDelay) }

// checkOwnerDelay uses only even network seeds, which have pooled relay state.
func checkOwnerDelay(t *testing.T, seed uint64) {
	for _, isUpload := range []bool{false, true} {
		for _, rate := range []wire.Rate{500 * wire.Kbit, 4 * wire.Mbit} {
			n, recorder := newNetwork(t, networkConfig{seed: 2 * seed}), &delayRecorder{}
			sink, err := n.world.NewProcess(0).ListenUDP(netip.MustParseAddrPort("192.0.2.9:9"))
			n.requireNoError(err)
			sink.Start(recorder)
			for range 6 {
				n.addRelay(link.Config{UplinkRate: rate, DownlinkRate: 5 * rate, QueueDuration: time.Second, Delay: 10 * time.Millisecond}, 0, hostile.Config{})
			}
			n.world.RunFor(3 * time.Second)
			plan := planDownload(100_000_000)
			if isUpload {
				plan = planUpload(100_000_000)
			}
			for range 4 {
				n.addUser(link.Config{Delay: 15 * time.Millisecond}).openFlow(plan)
			}
			for range 1000 {
				n.relays[0].host.Send(sink.GetLocalAddress(), binary.BigEndian.AppendUint64(nil, uint64(n.world.Now())))
				n.world.RunFor(60 * time.Millisecond)
			}
			byteCount := 0
			for _, f := range n.flows {
				byteCount += f.client.readBytes + f.origin.readBytes
			}
			goodput := wire.ComputeRate(int64(byteCount/len(n.relays)), time.Minute)
			n.require(goodput >= rate.Scale(0.55), "goodput per relay = %d bytes/s, expected at least 55%% of %d", goodput, rate)
			delays := slices.Sorted(slices.Values(recorder.delays))
			median, p95 := delays[len(delays)/2]-delays[0], delays[len(delays)*95/100]-delays[0]
			if t.Logf("upload %t, %d kbit/s: added delay %v, p95 %v", isUpload, rate/wire.Kbit, median, p95); median > 60*time.Millisecond {
				t.Error("expected a median of at most 60 ms")
			}
		}
	}
}
