package hostile

import (
	"bytes"
	"math/bits"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const startTime = machine.Time(1000 * time.Second)

var (
	userAddress    = netip.MustParseAddrPort("127.200.0.1:4000")
	gatewayAddress = netip.MustParseAddrPort("127.250.0.1:7000")
	testUser       = User{Index: 70_000, Generation: 3}
)

type transmission struct {
	time        machine.Time
	destination netip.AddrPort
	datagram    []byte
}

// fixture is both the host below a Wrapper and the relay above it.
type fixture struct {
	machine.Host
	wrapper  *Wrapper
	now      machine.Time
	sent     []transmission
	received [][]byte
	drops    []User
}

func (f *fixture) GetSendBuffer() []byte             { return make([]byte, 0, wire.MaxDatagramSize) }
func (f *fixture) Advance(machine.Time) machine.Time { return machine.Never }

func (f *fixture) Send(destination netip.AddrPort, datagram []byte) {
	f.sent = append(f.sent, transmission{f.now, destination, bytes.Clone(datagram)})
}

func (f *fixture) HandleDatagram(_ machine.Time, _ netip.AddrPort, datagram []byte) {
	f.received = append(f.received, bytes.Clone(datagram))
}

// newFixture returns a wrapper to which testUser is attached.
func newFixture(t *testing.T, config Config) *fixture {
	t.Helper()
	f := &fixture{now: startTime}
	if config.AffectedFraction == 0 {
		config.AffectedFraction = 1
	}
	config.OnDrop = func(_ machine.Time, drop Drop) { f.drops = append(f.drops, drop.User) }
	var err error
	if f.wrapper, err = NewWrapper(f, config); err != nil {
		t.Fatal(err)
	}
	f.wrapper.SetRelay(f)
	attach := wire.Signal{Type: wire.TypeAttach, Token: 9, Gateway: 1, Cookie: ^wire.Cookie(0)}
	LabelUser(f, testUser).Send(gatewayAddress, attach.Append(nil))
	if parsed, err := wire.ParseSignal(f.sent[0].datagram); err != nil || parsed != attach {
		t.Fatalf("labeled signal = %+v, %v; expected %+v", parsed, err, attach)
	}
	f.wrapper.HandleDatagram(f.now, userAddress, f.sent[0].datagram)
	f.wrapper.Send(userAddress, wire.Signal{Type: wire.TypeAttached, Token: 9, Attachment: 5, ObservedAddress: userAddress}.Append(nil))
	f.sent, f.received = nil, nil
	return f
}

func makeDatagram(size int) []byte {
	return wire.Route{Type: wire.TypeData, Attachment: 5}.Append(make([]byte, 0, size))[:size]
}

// forwardDatagrams sends count datagrams at once, then runs all timers.
func (f *fixture) forwardDatagrams(destination netip.AddrPort, count, size int) {
	for range count {
		f.wrapper.Send(destination, makeDatagram(size))
	}
	for deadline := f.now; deadline < machine.Never; deadline = f.wrapper.Advance(f.now) {
		f.now = deadline
	}
}

func TestRestartedRelayKeepsDropping(t *testing.T) {
	config := Config{Behavior: "drop", StartAfterPairBytes: 1000}
	previous, restarted := newFixture(t, config), newFixture(t, config)
	previous.forwardDatagrams(userAddress, 2, 1000)
	restarted.wrapper.InheritPairs(previous.wrapper)
	restarted.wrapper.Send(userAddress, wire.Signal{Type: wire.TypeAttached, Token: 9, Attachment: 5, ObservedAddress: userAddress}.Append(nil))
	if restarted.forwardDatagrams(userAddress, 1, 1000); len(restarted.drops) != 1 {
		t.Errorf("drop count = %d, expected 1", len(restarted.drops))
	}
}

func TestDropConditions(t *testing.T) {
	// Each case forwards 100 datagrams of 700 bytes to the user, then 1,000 of 699 bytes to the gateway.
	for name, test := range map[string]struct {
		config             Config
		minCount, maxCount int
	}{
		"everything":  {Config{}, 1100, 1100},
		"to user":     {Config{SkipToGateway: true}, 100, 100},
		"to gateway":  {Config{SkipToUser: true}, 1000, 1000},
		"size":        {Config{MinAffectedSize: 700}, 100, 100},
		"pair bytes":  {Config{StartAfterPairBytes: 7000}, 1090, 1090},
		"fraction":    {Config{AffectedFraction: 0.2}, 180, 260},
		"inactive":    {Config{IsActive: func(now machine.Time) bool { return now != startTime }}, 0, 0},
		"other users": {Config{IsVictim: func(index int) bool { return index != int(testUser.Index) }}, 0, 0},
	} {
		test.config.Behavior = "drop"
		f := newFixture(t, test.config)
		f.forwardDatagrams(userAddress, 100, 700)
		f.forwardDatagrams(gatewayAddress, 1000, 699)
		f.wrapper.Send(userAddress, wire.Signal{Type: wire.TypeReceipt}.Append(nil))
		if count := len(f.drops); count < test.minCount || count > test.maxCount || count+len(f.sent) != 1101 {
			t.Errorf("%s: dropped %d and sent %d, expected %d to %d drops", name, count, len(f.sent), test.minCount, test.maxCount)
		} else if count > 0 && f.drops[0] != testUser {
			t.Errorf("%s: victim = %+v, expected %+v", name, f.drops[0], testUser)
		}
	}
}

func TestThrottleQueuesAtRate(t *testing.T) {
	f := newFixture(t, Config{Behavior: "throttle", ThrottleRate: 10_000, ThrottleQueueDuration: time.Second})
	f.forwardDatagrams(userAddress, 15, 1000-wire.IPOverhead)
	if len(f.sent) != 10 || len(f.drops) != 5 || f.now.Sub(startTime) != time.Second {
		t.Errorf("sent %d and dropped %d in %s, expected 10 and 5 in 1s", len(f.sent), len(f.drops), f.now.Sub(startTime))
	}
}

func TestCorruptFlipsOneBit(t *testing.T) {
	f := newFixture(t, Config{Behavior: "corrupt"})
	f.forwardDatagrams(userAddress, 1, 100)
	flippedCount := 0
	for index, original := range makeDatagram(100) {
		flippedCount += bits.OnesCount8(original ^ f.sent[0].datagram[index])
	}
	if flippedCount != 1 {
		t.Errorf("flipped %d bits, expected 1", flippedCount)
	}
}

func TestReplaySendsDelayedCopy(t *testing.T) {
	f := newFixture(t, Config{Behavior: "replay"})
	f.forwardDatagrams(gatewayAddress, 100, 50)
	if len(f.sent) != 200 {
		t.Fatalf("sent %d datagrams, expected 200", len(f.sent))
	}
	for _, replayed := range f.sent[100:] {
		delay := replayed.time.Sub(startTime)
		if delay < time.Second || delay > 20*time.Second || !bytes.Equal(replayed.datagram, makeDatagram(50)) {
			t.Fatalf("replayed %x after %s, expected a copy after 1 to 20 s", replayed.datagram, delay)
		}
	}
}

func TestCloseDetachesBothSides(t *testing.T) {
	f := newFixture(t, Config{Behavior: "close"})
	f.forwardDatagrams(gatewayAddress, 1, 50)
	detached := wire.Signal{Type: wire.TypeDetached, Token: 9, Cause: wire.DetachLeaving}.Append(nil)
	if last := f.sent[len(f.sent)-1]; last.destination != userAddress || !bytes.Equal(last.datagram, detached) {
		t.Errorf("last transmission = %+v, expected Detached to the user", last)
	}
	if detach := (wire.Signal{Type: wire.TypeDetach, Token: 9}).Append(nil); len(f.received) != 1 || !bytes.Equal(f.received[0], detach) {
		t.Errorf("relay received %x, expected one Detach", f.received)
	}
}

func TestDropBurstsPassesProbes(t *testing.T) {
	f := newFixture(t, Config{Behavior: "drop_bursts"})
	f.forwardDatagrams(userAddress, 10, 1000)
	f.forwardDatagrams(userAddress, 10, 100)
	f.now = f.now.Add(burstInterval)
	f.wrapper.Advance(f.now)
	if f.forwardDatagrams(userAddress, 1, 1000); len(f.sent) != 12 || len(f.drops) != 9 {
		t.Errorf("sent %d and dropped %d, expected 12 and 9", len(f.sent), len(f.drops))
	}
}

func TestDelayKeepsOrder(t *testing.T) {
	f := newFixture(t, Config{Behavior: "delay", Delay: time.Second, MinAffectedSize: 500})
	f.wrapper.Send(userAddress, makeDatagram(1000))
	if f.forwardDatagrams(userAddress, 1, 100); len(f.sent) != 2 || len(f.sent[0].datagram) != 1000 || f.sent[0].time.Sub(startTime) != time.Second {
		t.Errorf("sent %v, expected the large datagram first, after 1s", f.sent)
	}
}

func TestHeartbeatGapWithholdsOnlyControlMessages(t *testing.T) {
	f := newFixture(t, Config{HeartbeatGap: time.Second})
	for range 40 {
		f.wrapper.Send(gatewayAddress, append([]byte{byte(relaywire.TypeSealed)}, make([]byte, 40)...))
		f.wrapper.Send(gatewayAddress, makeDatagram(100))
		f.now = f.now.Add(100 * time.Millisecond)
		f.wrapper.Advance(f.now)
	}
	if len(f.sent) != 70 {
		t.Errorf("sent %d datagrams, expected 30 heartbeats and 40 others", len(f.sent))
	}
}
