package egress

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var errNoResponse = errors.New("the mock origin does not respond")

// fixture is a Dialer whose resolver, interfaces and sockets are mocks, so no test sends a packet.
type fixture struct {
	*Dialer
	t *testing.T
	// outcomes maps an IP address to its connect error. Other addresses accept.
	outcomes           map[string]error
	attempts, canceled []string
	user               wire.UserID
	rotationCount      atomic.Int32
	lastSource         netip.Addr
}

// lookUpMock resolves "name/A/B" to the addresses A and B. With "slow6/" instead of "name/", AAAA queries get no answer.
func (f *fixture) lookUpMock(_ context.Context, question dns.Question) (answer dns.Answer) {
	labels := strings.Split(question.Name, "/")
	switch {
	case labels[0] == "slow", labels[0] == "slow4" && question.Family == wire.FamilyIPv4, labels[0] == "slow6" && question.Family == wire.FamilyIPv6:
		<-f.t.Context().Done()
		return dns.Answer{Err: context.DeadlineExceeded}
	case labels[0] == "no-descriptors":
		return dns.Answer{Err: os.NewSyscallError("socket", syscall.EMFILE)}
	case labels[0] == "rotating" && question.Family == wire.FamilyIPv4:
		return dns.Answer{Addresses: []netip.Addr{netip.AddrFrom4([4]byte{192, 0, 2, byte(f.rotationCount.Add(1))})}}
	}
	for _, text := range labels[1:] {
		if address := netip.MustParseAddr(text); wire.GetFamily(address) == question.Family {
			answer.Addresses = append(answer.Addresses, address)
		}
	}
	return answer
}

func (f *fixture) connectMock(address netip.AddrPort, source netip.Addr, _ time.Duration, done func(machine.Time, machine.Socket, error)) func() {
	ip, pending := address.Addr().String(), true
	f.attempts, f.lastSource = append(f.attempts, ip), source
	if err := f.outcomes[ip]; !errors.Is(err, errNoResponse) {
		f.loop.Post(func(now machine.Time) {
			if socket, _ := netio.NewPipe(f.loop.Post); pending {
				pending = false
				done(now, socket, err)
			}
		})
	}
	return func() {
		if pending {
			pending, f.canceled = false, append(f.canceled, ip)
		}
	}
}

func newFixture(t *testing.T, config Config) *fixture {
	loop, err := netio.NewLoop(netio.LoopConfig{})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t}
	config.Names = dns.NewCache(f.lookUpMock)
	f.Dialer = NewDialer(loop, config)
	f.connect, f.maxDatagramDelay = f.connectMock, time.Hour
	f.listenUDP = func(netip.Addr) (packetConn, error) { return nil, syscall.EMFILE }
	f.policy = newPolicy(f.config, func() ([]net.Addr, error) {
		return []net.Addr{&net.IPNet{IP: net.ParseIP("203.0.113.1"), Mask: net.CIDRMask(24, 32)}}, nil
	})
	result := make(chan error)
	go func() { result <- loop.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return f
}

type dialResult struct {
	socket machine.Socket
	reason wire.Reason
}

func (f *fixture) dialTarget(target wire.Target) dialResult {
	results := make(chan dialResult, 1)
	f.loop.Post(func(machine.Time) {
		callAllowed := false
		f.attempts = nil
		f.Dial(f.user, target, func(_ machine.Time, socket machine.Socket, reason wire.Reason) {
			if !callAllowed {
				f.t.Error("done ran inside Dial, or twice")
				return
			}
			callAllowed = false
			results <- dialResult{socket, reason}
		})
		callAllowed = true
	})
	return receiveValue(f.t, results)
}

func receiveValue[T any](t *testing.T, channel chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(20 * time.Second):
		t.Fatal("no value arrived within 20 s")
	}
	return value
}

func (f *fixture) checkDial(host string, port uint16, expectedReason wire.Reason, expectedAttempts ...string) {
	f.t.Helper()
	result := f.dialTarget(wire.Target{Host: host, Port: port})
	// The families resolve concurrently, so only the order within each is fixed.
	slices.SortStableFunc(f.attempts, func(a, b string) int { return netip.MustParseAddr(a).BitLen() - netip.MustParseAddr(b).BitLen() })
	if result.reason != expectedReason || (result.socket != nil) != (expectedReason == wire.ReasonNone) || !slices.Equal(f.attempts, expectedAttempts) {
		f.t.Errorf("dial %s port %d: %+v after attempts %v, expected %q after %v", host, port, result, f.attempts, expectedReason, expectedAttempts)
	}
}

func TestDefaultPolicy(t *testing.T) {
	f := newFixture(t, Config{GetManifest: listGateway("::ffff:203.0.113.2")})
	for _, address := range strings.Fields(`0.0.0.0 0.1.2.3 127.0.0.1 127.9.9.9 10.0.0.1 172.31.0.1 192.168.0.1 169.254.1.1
		100.64.0.1 100.127.255.255 192.0.0.8 198.19.0.1 224.0.0.1 240.0.0.1 255.255.255.255 203.0.113.1 203.0.113.2
		:: ::1 fe80::1 fe80::1%eth0 2001:db8::1%eth0 fc00::1 fd00::1 fec0::1 ff0e::1 ::ffff:127.0.0.1 ::ffff:203.0.113.1 ::10.0.0.1
		::ffff:0:10.0.0.1 64:ff9b::10.0.0.1 64:ff9b::203.0.113.1 64:ff9b:1::1 2002:a00:1:: 2001::1`) {
		f.checkDial(address, 80, wire.ReasonEgressDenied)
		f.checkDial("name/"+address, 80, wire.ReasonEgressDenied)
	}
	for _, address := range []string{"192.0.2.1", "203.0.113.3", "2001:db8::1", "64:ff9b::c000:201"} {
		f.checkDial(address, 443, wire.ReasonNone, address)
		f.checkDial(address, 25, wire.ReasonEgressDenied)
		f.checkDial(address, 0, wire.ReasonEgressDenied)
	}
	f.checkDial("name/10.0.0.1/::ffff:192.0.2.1", 80, wire.ReasonNone, "192.0.2.1")
}

func TestAllowListAndSource(t *testing.T) {
	source := netip.MustParseAddr("192.0.2.9")
	f := newFixture(t, Config{Sources: SourcePool{source}, Allow: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}})
	f.checkDial("::ffff:10.1.2.3", 80, wire.ReasonNone, "10.1.2.3")
	if f.lastSource != source {
		t.Errorf("source is %v, expected %v", f.lastSource, source)
	}
	f.checkDial("10.1.2.3", 25, wire.ReasonEgressDenied)
	f.checkDial("10.2.0.1", 80, wire.ReasonEgressDenied)
	f.checkDial("192.0.2.9", 80, wire.ReasonEgressDenied)
	f.checkDial("2001:db8::1", 80, wire.ReasonNetworkUnreachable)
	f.checkDial("name/2001:db8::1/192.0.2.1", 80, wire.ReasonNone, "192.0.2.1")
}

func TestFailureReasons(t *testing.T) {
	f := newFixture(t, Config{})
	for errno, expected := range map[syscall.Errno]wire.Reason{
		syscall.ECONNREFUSED: wire.ReasonConnectionRefused, syscall.EHOSTUNREACH: wire.ReasonHostUnreachable,
		syscall.ENETUNREACH: wire.ReasonNetworkUnreachable, syscall.ETIMEDOUT: wire.ReasonConnectTimeout,
		syscall.EMFILE: wire.ReasonOverloaded, syscall.EADDRNOTAVAIL: wire.ReasonOverloaded, syscall.EPERM: wire.ReasonEgressDenied,
	} {
		f.outcomes = map[string]error{"192.0.2.1": os.NewSyscallError("connect", errno)}
		f.checkDial("192.0.2.1", 80, expected, "192.0.2.1")
	}
	f.checkDial("unknown", 80, wire.ReasonNameNotResolved)
	f.checkDial("empty", 80, wire.ReasonNameNotResolved)
	f.checkDial("no-descriptors", 80, wire.ReasonOverloaded)
	for network, expected := range map[wire.Network]wire.Reason{wire.NetworkUDP: wire.ReasonOverloaded, 9: wire.ReasonProtocolViolation} {
		if reason := f.dialTarget(wire.Target{Network: network}).reason; reason != expected {
			t.Errorf("network %d: reason %q, expected %q", network, reason, expected)
		}
	}
}

func TestFurtherAddresses(t *testing.T) {
	f := newFixture(t, Config{})
	f.outcomes = map[string]error{"2001:db8::1": syscall.ENETUNREACH, "192.0.2.1": syscall.ECONNREFUSED, "192.0.2.2": errNoResponse}
	f.checkDial("name/2001:db8::1/2001:db8::2/192.0.2.1", 80, wire.ReasonNone, "192.0.2.1", "2001:db8::1", "2001:db8::2")
	f.checkDial("name/192.0.2.1/2001:db8::1", 80, wire.ReasonConnectionRefused, "192.0.2.1", "2001:db8::1")
	f.checkDial("name/192.0.2.2/192.0.2.3", 80, wire.ReasonNone, "192.0.2.2", "192.0.2.3")
	if !slices.Equal(f.canceled, []string{"192.0.2.2"}) {
		t.Errorf("canceled attempts are %v, expected only 192.0.2.2", f.canceled)
	}
	f.checkDial("name"+strings.Repeat("/192.0.2.1", 20), 80, wire.ReasonConnectionRefused, slices.Repeat([]string{"192.0.2.1"}, maxAttemptCount)...)
}

func TestTimeout(t *testing.T) {
	f := newFixture(t, Config{Timeout: 20 * time.Millisecond})
	f.outcomes = map[string]error{"192.0.2.2": errNoResponse}
	var reason wire.Reason
	// On a starved host the timeout can precede the attempt.
	waitUntil(t, "an attempt", func() bool {
		reason = f.dialTarget(wire.Target{Network: wire.NetworkTCP, Host: "192.0.2.2", Port: 80}).reason
		return len(f.attempts) > 0
	})
	if expected := []string{"192.0.2.2"}; reason != wire.ReasonConnectTimeout || !slices.Equal(f.attempts, expected) || !slices.Equal(f.canceled, expected) {
		t.Errorf("reason %q after the attempts %v and the cancellations %v, expected a connect timeout after one of each", reason, f.attempts, f.canceled)
	}
	f.checkDial("slow", 80, wire.ReasonResolverFailed)
}

func TestUnansweredFamilyDoesNotFailDial(t *testing.T) {
	f := newFixture(t, Config{Timeout: time.Hour})
	f.checkDial("slow6/192.0.2.1", 443, wire.ReasonNone, "192.0.2.1")
	f.checkDial("slow4/2001:db8::1", 443, wire.ReasonNone, "2001:db8::1")
}

func TestTargetFamilyRestrictsAddresses(t *testing.T) {
	f := newFixture(t, Config{})
	for family, expected := range map[wire.Family]string{wire.FamilyIPv4: "192.0.2.1", wire.FamilyIPv6: "2001:db8::1"} {
		f.outcomes = map[string]error{expected: syscall.ECONNREFUSED}
		if f.dialTarget(wire.Target{Family: family, Host: "name/192.0.2.1/2001:db8::1", Port: 80}); !slices.Equal(f.attempts, []string{expected}) {
			t.Errorf("family %d: attempts = %v, expected only %s", family, f.attempts, expected)
		}
	}
}

func TestEachUserKeepsOneSourcePerFamily(t *testing.T) {
	var pool SourcePool
	for _, text := range []string{"198.51.100.1", "198.51.100.2", "198.51.100.3", "2001:db8:1::1", "2001:db8:2::1", "2001:db8:2::2"} {
		pool = append(pool, netip.MustParseAddr(text))
	}
	f, userCounts := newFixture(t, Config{Sources: pool}), map[netip.Addr]int{}
	for f.user = range wire.UserID(300) {
		for family, origin := range map[wire.Family]string{wire.FamilyIPv4: "192.0.2.1", wire.FamilyIPv6: "2001:db8::1"} {
			f.checkDial(origin, 80, wire.ReasonNone, origin)
			userCounts[f.lastSource]++
			if source, _ := pool[1:].selectSource(f.user, family); wire.GetFamily(source) != family || source != f.lastSource && f.lastSource != pool[0] {
				t.Fatalf("user %d moves from %v to %v when %v is removed", f.user, f.lastSource, source, pool[0])
			}
		}
	}
	for _, source := range pool {
		if userCounts[source] < 70 {
			t.Errorf("%v has %d users, expected about 100", source, userCounts[source])
		}
	}
}
