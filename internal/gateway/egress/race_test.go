package egress

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/wire"
)

// delayHandshakes makes the addresses outside f.outcomes accept after roundTrip, and the others never.
func (f *fixture) delayHandshakes(roundTrip time.Duration) {
	f.connect = func(address netip.AddrPort, _ netip.Addr, _ time.Duration, done func(machine.Time, machine.Socket, error)) func() {
		if f.attempts = append(f.attempts, address.Addr().String()); f.outcomes[address.Addr().String()] != nil {
			return func() {}
		}
		socket, _ := netio.NewPipe(f.loop.Post)
		return f.loop.Schedule(roundTrip, func(now machine.Time) { done(now, socket, nil) })
	}
}

// During a pause of the gateway, its kernel completes every pending handshake.
func TestHandshakesOfOneFlowDoNotOverlap(t *testing.T) {
	knownbug.AllowFailure(t, "stream-11", "after attempts", func(t *testing.T) {
		f := newFixture(t, Config{Timeout: time.Hour})
		f.delayHandshakes(400 * time.Millisecond)
		f.checkDial("name/192.0.2.1/192.0.2.2", 80, wire.ReasonNone, "192.0.2.1")
	})
}

func TestSlowAddressBehindSilentOnesConnects(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{Timeout: time.Hour})
	f.outcomes = map[string]error{"192.0.2.1": errNoResponse, "192.0.2.2": errNoResponse}
	f.delayHandshakes(1100 * time.Millisecond)
	f.checkDial("name/192.0.2.1/192.0.2.2/192.0.2.3", 80, wire.ReasonNone, "192.0.2.1", "192.0.2.2", "192.0.2.3")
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
