package relay_test

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

func TestAttachmentsSurviveFaults(t *testing.T) {
	dropAllFor := func(duration time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.Filter = func(_, _ netip.AddrPort, _ []byte) bool { return false }
			f.RunFor(duration)
			f.Filter = nil
		}
	}
	for name, fault := range map[string]struct {
		inject            func(*fixture)
		recoveryDuration  time.Duration
		keepsRegistration bool
	}{
		"gateway pause of 5 s": {func(f *fixture) { f.getGateway().Process.Pause(5 * time.Second) }, 6 * time.Second, true},
		"gateway pause of 7 s": {func(f *fixture) { f.getGateway().Process.Pause(7 * time.Second) }, 8 * time.Second, true},
		"relay pause of 5 s":   {func(f *fixture) { f.relay.Host.Pause(f.Now(), 5*time.Second) }, 5100 * time.Millisecond, true},
		"relay pause of 70 s":  {func(f *fixture) { f.relay.Host.Pause(f.Now(), 70*time.Second) }, 70200 * time.Millisecond, false},
		"link outage of 9 s":   {dropAllFor(9 * time.Second), time.Second, false},
		"link outage of 30 s":  {dropAllFor(30 * time.Second), time.Second, false},
		"gateway restart":      {func(f *fixture) { f.getGateway().Restart() }, 400 * time.Millisecond, false},
		"new port": {func(f *fixture) {
			f.relay.Host.ChangeAddress(f.Now(), f.getStatus().ObservedAddress.Addr(), 0)
		}, 400 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, relay.Config{}, link.Config{})
			s := f.attachSender()
			s.isForwarding()
			before := s.gateway.FindByID(f.getStatus().ID)
			fault.inject(f)
			f.RunFor(fault.recoveryDuration)
			if s.relayAddress = f.getStatus().ObservedAddress; !s.isForwarding() {
				t.Fatalf("the attachment is lost: %+v", f.getStatus())
			}
			if isKept := s.gateway.FindByID(before.ID) == before; isKept != fault.keepsRegistration {
				t.Fatalf("registration kept = %v, expected %v", isKept, fault.keepsRegistration)
			}
		})
	}
}

func TestFailoverAfterGatewayDeath(t *testing.T) {
	for _, isDirectoryDown := range []bool{false, true} {
		f := newFixture(t, relay.Config{}, link.Config{})
		s := f.attachSender()
		s.isForwarding()
		f.IsDirectoryDown = isDirectoryDown
		s.gateway.Process.Kill()
		if elapsed := f.WaitUntil(9*time.Second, "failover", func() bool { return f.getGateway() != s.gateway }); elapsed < 7*time.Second {
			t.Fatalf("failover after only %v", elapsed)
		}
		f.expectSignal(s.receiveSignal(), wire.TypeDetached, wire.DetachLeaving)
		f.getGateway().Process.Kill()
		if f.RunFor(2 * time.Minute); f.getStatus().Registered || !strings.Contains(f.getStatus().LastError, "did not answer") {
			t.Fatalf("status without gateways = %+v", f.getStatus())
		}
		s.gateway.Restart()
		f.WaitUntil(25*time.Second, "registration", func() bool { return f.getStatus().Registered })
	}
}

// waitForStandby returns the gateway that lists the relay while current is silent.
func (f *fixture) waitForStandby(current *registrytest.Gateway) *registrytest.Gateway {
	other := f.Gateways[2-current.ID]
	f.WaitUntil(6700*time.Millisecond, "the standby registration", func() bool { return len(other.BuildTable(f.Now()).Entries) == 1 })
	return other
}

func TestStandbyEndsWhenTheGatewayAnswers(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	s, unverified := f.attachSender(), f.newSender(f.AllocateIP())
	s.isForwarding()
	s.gateway.Process.Pause(7 * time.Second)
	unverified.gateway = f.waitForStandby(s.gateway)
	f.expectSignal(unverified.exchangeSignal(wire.TypeAttach, 0), wire.TypeChallenge, 0)
	if f.RunFor(2 * time.Second); !s.isForwarding() || unverified.gateway.FindByID(f.getStatus().ID) != nil || f.getStatus().LastError != "" {
		t.Fatalf("expected the first registration only, with its attachment: %+v", f.getStatus())
	}
	f.expectSignal(unverified.attach(), wire.TypeDetached, wire.DetachWrongGateway)
}

func TestFirstSenderOfTheStandbyCompletesTheMove(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	previous, s := f.attachSender(), f.newSender(f.AllocateIP())
	previous.gateway.Process.Pause(7 * time.Second)
	s.gateway = f.waitForStandby(previous.gateway)
	f.expectSignal(s.attach(), wire.TypeAttached, 0)
	f.expectSignal(previous.receiveSignal(), wire.TypeDetached, wire.DetachLeaving)
	if f.RunFor(3 * time.Second); !s.isForwarding() || previous.gateway.FindByID(f.getStatus().ID) != nil {
		t.Fatalf("expected the second registration only, with its attachment: %+v", f.getStatus())
	}
}

func TestFiveSecondGatewayPauseCausesNoRegistration(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += 50 * time.Millisecond {
		f := newFixture(t, relay.Config{}, link.Config{})
		s := f.attachSender()
		f.RunFor(offset)
		s.gateway.Process.Pause(5 * time.Second)
		if f.RunFor(10 * time.Second); f.getStatus().Counters.RegistrationCount != 1 {
			t.Errorf("offset %v: expected one registration: %+v", offset, f.getStatus())
		}
	}
}

func TestReplayedAndForgedControlDatagramsChangeNothing(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	s := f.attachSender()
	s.isForwarding()
	registered := s.gateway.FindByAddress(s.relayAddress)
	var replays []func()
	f.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if channel := relaywire.ParseChannelID(datagram); channel != 0 {
			f.Inject(s.gateway.Address, s.relayAddress, relaywire.Packet{Type: relaywire.TypeUnregistered, Channel: channel}.Append(nil))
		}
		retained := bytes.Clone(datagram)
		replays = append(replays, func() { f.Inject(source, destination, retained) })
		return true
	}
	f.RunFor(7 * time.Second)
	f.Filter = nil
	for _, replay := range replays {
		replay()
	}
	f.RunFor(10 * time.Second)
	if count := f.getStatus().Counters.RegistrationCount; count != 5 || !s.isForwarding() || s.gateway.FindByAddress(s.relayAddress) != registered {
		t.Fatalf("expected one key change per 2 s and no other effect: %+v", f.getStatus())
	}
}

func TestPauseResumeAndLeave(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	s := f.attachSender()
	f.relay.SetPaused(f.Now(), true)
	f.expectSignal(s.receiveSignal(), wire.TypeDetached, wire.DetachLeaving)
	if s.gateway.FindByAddress(s.relayAddress) != nil {
		t.Fatal("the gateway still lists a paused relay")
	}
	for _, expectedCount := range []int{1, 0} {
		s.gateway.Data.Send(s.relayAddress, s.buildDatagram(100))
		if f.RunFor(relay.LeaveDuration); len(s.TakeReceived()) != expectedCount {
			t.Fatalf("expected %d forwarded datagrams", expectedCount)
		}
	}
	f.expectSignal(s.attach(), wire.TypeDetached, wire.DetachLeaving)
	f.relay.SetPaused(f.Now(), false)
	f.RunFor(time.Second)
	f.expectSignal(s.attach(), wire.TypeAttached, 0)
	f.relay.Leave(f.Now())
	f.relay.SetPaused(f.Now(), false)
	sentBytes := f.getStatus().Counters.SentBytes
	if f.RunFor(time.Minute); f.getStatus().Counters.SentBytes != sentBytes {
		t.Fatal("the relay transmits after Leave")
	}
}

func TestRelayLeavesUnlistedGateway(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	other := f.Manifest.Gateways[2-f.getStatus().Gateway]
	f.relay.SetManifest(&identity.Manifest{Gateways: []identity.GatewayEntry{other}})
	f.WaitUntil(time.Second, "registration with the remaining gateway", func() bool { return f.getStatus().Gateway == other.ID })
}

func TestVersionMismatchIsReported(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 1, false)
	n.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		packet, _ := relaywire.ParsePacket(datagram)
		if packet.Version++; packet.Type == relaywire.TypeCookie {
			n.Inject(source, destination, packet.Append(nil))
		}
		return packet.Type != relaywire.TypeCookie
	}
	r := n.StartRelay(relay.Config{}, link.Config{})
	n.RunFor(time.Second)
	if status := r.GetStatus(n.Now()); status.Registered || !strings.Contains(status.LastError, "protocol version") {
		t.Fatalf("status = %+v", status)
	}
}

func TestRegistrationFallsBackToIPv6(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 1, false)
	gateway, entry := n.Gateways[0], &n.Manifest.Gateways[0]
	gateway.Address = netip.MustParseAddrPort("[2001:db8::1]:7000")
	entry.Addresses = append(entry.Addresses, gateway.Address)
	gateway.Restart()
	host := n.Listen(n.NewProcess(-time.Hour), netip.MustParseAddrPort("[2001:db8:1::2]:9"))
	r := relay.New(host, n.CompleteConfig(relay.Config{}))
	host.Start(r)
	n.WaitUntil(time.Second, "classification", func() bool { return r.GetStatus(n.Now()).Reachability == wire.ReachabilityPublic })
}
