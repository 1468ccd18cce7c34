package relay_test

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/wire"
)

// lateMachine makes every timer fire 1 to 2 ms plus extraLateness late, and counts the wake-ups.
type lateMachine struct {
	*relay.Relay
	random        *rand.Rand
	advanceCount  int
	extraLateness time.Duration
}

func (m *lateMachine) Advance(now machine.Time) machine.Time {
	m.advanceCount++
	return m.Relay.Advance(now).Add(m.extraLateness + time.Millisecond + time.Duration(m.random.Int64N(int64(time.Millisecond))))
}

// newDirectFixture runs the relay as a lateMachine without an emulated link.
func newDirectFixture(test testing.TB, rate wire.Rate) (*fixture, *lateMachine) {
	f := &fixture{Network: registrytest.NewNetwork(test, 1, 1, false), test: test}
	host := f.Listen(f.NewProcess(0), netip.AddrPortFrom(f.AllocateIP(), 0))
	f.relay = &registrytest.Relay{Relay: relay.New(host, f.CompleteConfig(relay.Config{Rate: rate}))}
	wrapper := &lateMachine{Relay: f.relay.Relay, random: rand.New(f.Entropy)}
	host.Start(wrapper)
	f.RunFor(time.Second)
	return f, wrapper
}

// countSentBytes consumes the relay's forwarded datagrams and counts all its
// bytes per destination. The zero address has the total.
func (f *fixture) countSentBytes() map[netip.AddrPort]int {
	counts, relayAddress := map[netip.AddrPort]int{}, f.getStatus().ObservedAddress
	f.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if source == relayAddress {
			counts[destination] += len(datagram) + wire.IPOverhead
			counts[netip.AddrPort{}] += len(datagram) + wire.IPOverhead
		}
		return source != relayAddress || !wire.Type(datagram[0]).IsForwarded()
	}
	return counts
}

// offerLoad makes the gateway send bursts to s at a mean of rate, without end.
func (s *testSender) offerLoad(rate wire.Rate, size int) {
	datagram := s.buildDatagram(size)
	burstCount := 1 + rate.GetByteCount(20*time.Millisecond)/size
	var sendBurst func(machine.Time)
	sendBurst = func(machine.Time) {
		for range burstCount {
			s.gateway.Data.Send(s.relayAddress, datagram)
		}
		s.fixture.Schedule(rate.GetDuration(burstCount*size), sendBurst)
	}
	sendBurst(0)
}

func TestRateLimitWithLateTimers(t *testing.T) {
	for _, rate := range []wire.Rate{64 * wire.Kbit, 500 * wire.Kbit, 5 * wire.Mbit, 50 * wire.Mbit} {
		f, _ := newDirectFixture(t, rate)
		s := f.attachSender()
		counts := f.countSentBytes()
		s.offerLoad(rate.Scale(1.5), wire.MaxDatagramSize)
		for range 2 {
			clear(counts)
			f.RunFor(10 * time.Second)
			ratio := float64(counts[netip.AddrPort{}]) / float64(10*rate)
			if t.Logf("%d kbit/s: %.4f of the limit", rate/wire.Kbit, ratio); ratio < 0.98 || ratio > 1.05 {
				t.Fail()
			}
		}
		if queued := f.getStatus().QueuedBytes; queued == 0 || queued > max(rate.GetByteCount(300*time.Millisecond), 7500) {
			t.Errorf("%d kbit/s: %d bytes are queued", rate/wire.Kbit, queued)
		}
	}
}

func TestLateWakeUpSendsTheOverduePackets(t *testing.T) {
	f, wrapper := newDirectFixture(t, 8*wire.Mbit)
	s := f.attachSender()
	wrapper.extraLateness = 250 * time.Millisecond
	for range 200 {
		s.gateway.Data.Send(s.relayAddress, s.buildDatagram(wire.MaxDatagramSize))
	}
	if f.RunFor(time.Second); len(s.Received) != 200 {
		t.Fatalf("%d of 200 datagrams were forwarded in 1 s, although the rate allows all in 0.25 s", len(s.Received))
	}
}

func TestBackloggedSendersGetEqualRates(t *testing.T) {
	f, _ := newDirectFixture(t, 3*wire.Mbit)
	senders := []*testSender{f.attachSender(), f.attachSender(), f.attachSender()}
	counts := f.countSentBytes()
	senders[0].offerLoad(20*wire.Mbit, wire.MaxDatagramSize)
	senders[1].offerLoad(1500*wire.Kbit, wire.MaxDatagramSize)
	senders[2].offerLoad(2*wire.Mbit, 150)
	f.RunFor(10 * time.Second)
	for index, s := range senders {
		share := float64(counts[s.GetLocalAddress()]) / float64(counts[netip.AddrPort{}])
		if t.Logf("sender %d: share %.3f", index, share); math.Abs(share-1.0/3) > 0.01 {
			t.Fail()
		}
	}
}

func TestSparseSenderOvertakesBacklog(t *testing.T) {
	f, _ := newDirectFixture(t, wire.Mbit)
	sparse := f.attachSender()
	for range 10 {
		f.attachSender().offerLoad(300*wire.Kbit, wire.MaxDatagramSize)
	}
	var maxDelay time.Duration
	for range 30 {
		f.RunFor(333 * time.Millisecond)
		start := f.Now()
		sparse.gateway.Data.Send(sparse.relayAddress, sparse.buildDatagram(wire.MaxDatagramSize))
		f.RunUntil(time.Second, func() bool { return len(sparse.TakeReceived()) > 0 })
		maxDelay = max(maxDelay, f.Now().Sub(start)-2*registrytest.Latency)
	}
	if t.Logf("maximum queueing delay: %v", maxDelay); maxDelay > 12*time.Millisecond {
		t.Fail()
	}
}

func TestTrafficLimitStopsForwarding(t *testing.T) {
	f, _ := newDirectFixture(t, 0)
	s := f.attachSender()
	f.relay.SetTrafficLimit(f.getStatus().Counters.TrafficBytes + 100_000)
	s.offerLoad(10*wire.Mbit, 972)
	if f.RunFor(time.Second); len(s.Received) < 49 || len(s.Received) > 50 {
		t.Fatalf("%d datagrams were forwarded at 2,000 bytes of traffic each", len(s.Received))
	}
}

func TestIdleRelayWakesTwicePerSecond(t *testing.T) {
	f, wrapper := newDirectFixture(t, wire.Mbit)
	wrapper.advanceCount = 0
	if f.RunFor(time.Minute); wrapper.advanceCount > 122 {
		t.Fatalf("%d wake-ups in a minute", wrapper.advanceCount)
	}
}

// newForwardingStep returns a function that forwards one datagram in each direction.
func newForwardingStep(test testing.TB) (*fixture, func()) {
	f, _ := newDirectFixture(test, 1_000_000*wire.Mbit)
	s := f.attachSender()
	f.Filter = func(_, _ netip.AddrPort, _ []byte) bool { return false }
	datagram, now := s.buildDatagram(wire.MaxDatagramSize), f.Now()
	return f, func() {
		now += 20
		f.relay.HandleDatagram(now, s.gateway.Address, datagram)
		f.relay.HandleDatagram(now, s.GetLocalAddress(), datagram)
		f.relay.Advance(now)
	}
}

func TestForwardingDoesNotAllocate(t *testing.T) {
	f, step := newForwardingStep(t)
	if count := testing.AllocsPerRun(999, step); count != 0 || f.getStatus().Counters.ForwardedPackets != 2000 {
		t.Fatalf("%v allocations per step; %+v", count, f.getStatus().Counters)
	}
}

func BenchmarkForwardTwoDatagrams(b *testing.B) {
	_, step := newForwardingStep(b)
	for b.Loop() {
		step()
	}
}

func TestRelayWithIdleSendersSendsTwoHeartbeatsPerSecond(t *testing.T) {
	f, wrapper := newDirectFixture(t, wire.Mbit)
	s := f.attachSender()
	s.isForwarding()
	f.RunFor(3 * time.Second)
	sentBytes := f.getStatus().Counters.SentBytes
	wrapper.advanceCount = 0
	f.RunFor(time.Minute)
	sentBytes = f.getStatus().Counters.SentBytes - sentBytes
	if t.Logf("%d bytes and %d wake-ups in a minute", sentBytes, wrapper.advanceCount); sentBytes > 60*160 || wrapper.advanceCount > 60*3+6 {
		t.Error("expected two heartbeats and one reply per second")
	}
	s.Send(s.relayAddress, s.buildDatagram(1000))
	f.RunFor(roundTrip)
	heartbeatCount := 0
	f.Filter = func(source, _ netip.AddrPort, _ []byte) bool {
		if source == s.relayAddress {
			heartbeatCount++
		}
		return true
	}
	if f.RunFor(time.Second); heartbeatCount < 5 {
		t.Errorf("%d heartbeats in the second after a data packet, expected 5", heartbeatCount)
	}
}
