package egress

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

// The first handshake completes unnoticed, as during a pause of the process.
func TestCompletedAttemptPreventsTheNext(t *testing.T) {
	f := newFixture(t, Config{Timeout: time.Hour})
	f.connect = func(address netip.AddrPort, source netip.Addr, timeout time.Duration, done func(machine.Time, machine.Socket, error)) func() {
		if len(f.attempts) > 0 {
			return f.connectMock(address, source, timeout, done)
		}
		f.attempts = append(f.attempts, address.Addr().String())
		return func() {
			if socket, _ := netio.NewPipe(f.loop.Post); len(f.attempts) == 1 {
				done(netio.Now(), socket, nil)
			}
		}
	}
	f.checkDial("name/192.0.2.1/192.0.2.2", 80, wire.ReasonNone, "192.0.2.1")
}

func TestAbandonedAddressIsTriedAgain(t *testing.T) {
	f := newFixture(t, Config{Timeout: time.Hour})
	f.outcomes = map[string]error{"192.0.2.1": errNoResponse, "192.0.2.2": syscall.ECONNREFUSED}
	f.connect = func(address netip.AddrPort, source netip.Addr, timeout time.Duration, done func(machine.Time, machine.Socket, error)) func() {
		defer delete(f.outcomes, address.Addr().String())
		return f.connectMock(address, source, timeout, done)
	}
	f.checkDial("name/192.0.2.1/192.0.2.2", 80, wire.ReasonNone, "192.0.2.1", "192.0.2.2", "192.0.2.1")
}

func TestSlowOriginWithManyAddressesConnects(t *testing.T) {
	t.Parallel()
	const roundTrip = 2500 * time.Millisecond
	f := newFixture(t, Config{Timeout: time.Hour})
	f.connect = func(address netip.AddrPort, _ netip.Addr, _ time.Duration, done func(machine.Time, machine.Socket, error)) func() {
		f.attempts = append(f.attempts, address.Addr().String())
		socket, _ := netio.NewPipe(f.loop.Post)
		return f.loop.Schedule(roundTrip, func(now machine.Time) { done(now, socket, nil) })
	}
	result := f.dialTarget(wire.Target{Host: "name" + strings.Repeat("/192.0.2.1", 20), Port: 80})
	if scheduledTime := time.Duration(len(f.attempts))*attemptTimeout + roundTrip; result.reason != wire.ReasonNone || scheduledTime >= defaultTimeout {
		t.Errorf("the result is %q after %d attempts, which take %v", result.reason, len(f.attempts), scheduledTime)
	}
}

func TestLastAddressIsRepeatedBeforeTheLongAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{Timeout: time.Hour})
	f.outcomes = map[string]error{"192.0.2.1": errNoResponse, "192.0.2.2": errNoResponse, "192.0.2.3": errNoResponse}
	f.connect = func(address netip.AddrPort, source netip.Addr, timeout time.Duration, done func(machine.Time, machine.Socket, error)) func() {
		if len(f.attempts) == 3 {
			delete(f.outcomes, "192.0.2.3")
		}
		return f.connectMock(address, source, timeout, done)
	}
	f.checkDial("name/192.0.2.1/192.0.2.2/192.0.2.3", 80, wire.ReasonNone, "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.1", "192.0.2.3")
}

func TestResolverFailureIsNoMissingName(t *testing.T) {
	f, failure := newFixture(t, Config{}), dns.Answer{Err: errors.New("SERVFAIL")}
	answers := map[string][2]dns.Answer{
		"failed": {failure, {}}, "missing": {{IsNameError: true}, failure}, "no-source": {{Err: os.NewSyscallError("connect", syscall.EADDRNOTAVAIL)}, failure},
	}
	f.config.Names = dns.NewCache(func(_ context.Context, question dns.Question) dns.Answer {
		return answers[question.Name][question.Family-wire.FamilyIPv4]
	})
	f.checkDial("failed", 80, wire.ReasonResolverFailed)
	f.checkDial("no-source", 80, wire.ReasonResolverFailed)
	f.checkDial("missing", 80, wire.ReasonNameNotResolved)
}

func TestRemovedSourceAddressIsNoOverload(t *testing.T) {
	f := newFixture(t, Config{})
	f.outcomes = map[string]error{"192.0.2.1": os.NewSyscallError("bind", syscall.EADDRNOTAVAIL)}
	f.checkDial("192.0.2.1", 80, wire.ReasonNetworkUnreachable, "192.0.2.1")
}

func TestNoSpellingReachesADeniedName(t *testing.T) {
	f, address := newFixture(t, Config{GetManifest: buildDenyList}), netip.MustParseAddrPort("192.0.2.1:80")
	if !f.policy.isListed("Rotating..", address) {
		t.Error("the deny list does not cover an open connection to a name with two trailing dots")
	}
	f.config.Names = dns.NewCache(func(_ context.Context, question dns.Question) (answer dns.Answer) {
		if name, _ := dns.NormalizeName(question.Name); name == "rotating" {
			answer.Addresses = []netip.Addr{address.Addr()}
		}
		return answer
	})
	f.checkDial(`rot\097ting`, 80, wire.ReasonNameNotResolved)
}
