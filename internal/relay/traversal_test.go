package relay_test

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// attest returns an introduction with a directory's attestation for relay.
func (s *testSender) attest(relay wire.RelayID) identity.Introduction {
	s.Received = nil
	s.Send(s.fixture.Directory.GetLocalAddress(), nat.AttestationRequest{Token: s.token, Relay: relay}.Append(nil))
	s.fixture.RunFor(roundTrip)
	return identity.Introduction{Sender: s.GetLocalAddress(), Token: s.token, Attestation: s.TakeReceived()[0]}
}

// countProbedPorts delivers introduction, and returns the number of addresses that the relay then probes.
func (f *fixture) countProbedPorts(introduction identity.Introduction) int {
	probed := map[netip.AddrPort]bool{}
	f.Filter = func(_, destination netip.AddrPort, datagram []byte) bool {
		if wire.Type(datagram[0]) == wire.TypeTraversalProbe {
			if probed[destination] = true; destination.Addr() != introduction.Sender.Addr() || destination.Port() < 1024 {
				f.test.Errorf("the relay probed %v for %v", destination, introduction.Sender)
			}
		}
		return true
	}
	sealed := identitytest.RequireValue(identity.NewIntroductionKey([32]byte{1}).Seal(f.relay.Key.Public, introduction, f.Entropy))
	f.getGateway().Introduce(f.Now(), discovery.Introduction{Relay: f.getStatus().ID, Sealed: sealed})
	f.RunFor(nat.TraversalProbeCount*nat.TraversalProbeInterval + nat.TraversalPause + time.Second)
	return len(probed)
}

func TestOnlyAFreshAttestationForTheRelayDrawsProbes(t *testing.T) {
	for name, test := range map[string]struct {
		modify        func(*testSender, *identity.Introduction)
		expectedCount int
	}{
		"valid":       {func(*testSender, *identity.Introduction) {}, nat.TraversalProbeCount},
		"near ports":  {func(_ *testSender, i *identity.Introduction) { i.ProbesNearPorts = true }, nat.TraversalProbeCount},
		"stale":       {func(s *testSender, _ *identity.Introduction) { s.fixture.RunFor(16 * time.Second) }, 0},
		"forged":      {func(_ *testSender, i *identity.Introduction) { i.Attestation[len(i.Attestation)-1] ^= 1 }, 0},
		"other relay": {func(s *testSender, i *identity.Introduction) { *i = s.attest(7) }, 0},
		"other address": {func(s *testSender, i *identity.Introduction) {
			i.Sender = netip.AddrPortFrom(s.fixture.AllocateIP(), 2000)
		}, 0},
	} {
		f := newFixture(t, relay.Config{}, link.Config{})
		s := f.newSender(f.AllocateIP())
		introduction := s.attest(f.getStatus().ID)
		test.modify(s, &introduction)
		if count := f.countProbedPorts(introduction); count != test.expectedCount {
			t.Errorf("%s: %d ports were probed, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestProbesHaveABudgetPerHost(t *testing.T) {
	f := newFixture(t, relay.Config{}, link.Config{})
	ip, start, probeCount := f.AllocateIP(), f.Now(), 0
	for range 10 {
		probeCount += f.countProbedPorts(f.newSender(ip).attest(f.getStatus().ID))
	}
	if limit := nat.TraversalProbeCount + int(10*f.Now().Sub(start).Seconds()); probeCount > limit || probeCount < limit*3/4 {
		t.Errorf("%d probes, expected nearly the budget of %d", probeCount, limit)
	}
}

func TestProbesAndAttachmentsStayWithinTheNATEntries(t *testing.T) {
	const attachmentCount = 40
	for maxSenderCount, limit := range map[int]int{0: 1024, 64: 512} {
		f := newFixture(t, relay.Config{MaxSenderCount: maxSenderCount}, link.Config{})
		for range attachmentCount {
			f.attachSender().isForwarding()
		}
		var probeCounts []int
		for second := range 80 {
			if second%2 == 0 {
				introduction := f.newSender(f.AllocateIP()).attest(f.getStatus().ID)
				sealed := identitytest.RequireValue(identity.NewIntroductionKey([32]byte{1}).Seal(f.relay.Key.Public, introduction, f.Entropy))
				f.getGateway().Introduce(f.Now(), discovery.Introduction{Relay: f.getStatus().ID, Sealed: sealed})
				f.RunFor(time.Second - roundTrip)
			} else {
				f.RunFor(time.Second)
			}
			probeCounts = append(probeCounts, int(f.getStatus().Counters.TraversalProbeCount))
			if recentCount := probeCounts[second] - append(make([]int, 30), probeCounts...)[second]; recentCount+attachmentCount > limit {
				t.Fatalf("%d probes in the 30 s up to second %d, expected at most %d entries", recentCount, second, limit)
			}
		}
		if count := probeCounts[len(probeCounts)-1]; count < 3*limit/2 {
			t.Errorf("only %d probes in 80 s with %d entries", count, limit)
		}
	}
}
