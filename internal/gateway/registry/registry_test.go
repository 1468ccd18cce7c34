package registry_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func startRelays(n *registrytest.Network, count int, linkConfig link.Config) []*registrytest.Relay {
	relays := make([]*registrytest.Relay, count)
	for index := range relays {
		relays[index] = n.StartRelay(relay.Config{Rate: wire.Mbit}, linkConfig)
	}
	return relays
}

func countRelays(n *registrytest.Network) (total int) {
	for _, count := range n.GetRelayCounts() {
		total += count
	}
	return total
}

func scaleCount(count int) int {
	if testing.Short() {
		return count / 5
	}
	return count
}

func TestClassificationAndLivenessUnderLoss(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 1, false)
	random, gateway := rand.New(n.Entropy), n.Gateways[0]
	links := map[wire.RelayID]link.Config{}
	for index := range scaleCount(1000) {
		config := link.Config{
			Delay: time.Duration(random.IntN(240)) * time.Millisecond, Jitter: 18 * time.Millisecond, LossFraction: 0.03, LossBurstPackets: 2.5,
			NAT: link.NATConfig{Kind: wire.Reachability(1 + index%3), Filtering: true, IdleTimeout: 20 * time.Second},
		}
		links[n.StartRelay(relay.Config{}, config).GetStatus(0).ID] = config
	}
	t.Logf("90%% listed after %v", n.WaitUntil(4*time.Second, "registration", func() bool { return countRelays(n) >= len(links)*9/10 }))
	n.RunFor(15 * time.Second)
	var misclassifiedCount, wrongRTTCount int
	for _, entry := range gateway.BuildTable(n.Now()).Entries {
		if entry.Reachability != links[entry.ID].NAT.Kind {
			misclassifiedCount++
		}
		if excess := entry.RTT - 2*(links[entry.ID].Delay+registrytest.Latency); excess < 0 || excess > 50*time.Millisecond {
			wrongRTTCount++
		}
	}
	n.RunFor(time.Minute)
	counters := gateway.GetCounters()
	t.Logf("%d listed, %d misclassified, %d with a wrong RTT, %+v", countRelays(n), misclassifiedCount, wrongRTTCount, counters)
	if tolerance := len(links) / 100; countRelays(n) < len(links)-tolerance || misclassifiedCount > 0 || wrongRTTCount > tolerance || int(counters.ExpiredCount) > tolerance {
		t.Fail()
	}
}

func TestThousandRelaysRegisterWithinTwoSeconds(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 1, false)
	relays := startRelays(n, scaleCount(1000), link.Config{Delay: 40 * time.Millisecond, NAT: link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true}})
	t.Logf("listed after %v", n.WaitUntil(2*time.Second, "registration", func() bool { return countRelays(n) == len(relays) }))
}

func TestEarlierMappingDoesNotLookPublic(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 1, false)
	r := n.StartRelay(relay.Config{}, link.Config{NAT: link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true}})
	restartRelay := func() { r.Host.Start(relay.New(r.Host, n.CompleteConfig(relay.Config{}))) }
	for index, restart := range []func(){func() {}, n.Gateways[0].Restart, restartRelay} {
		restart()
		n.RunFor(2 * time.Second)
		if entries := n.Gateways[0].BuildTable(n.Now()).Entries; len(entries) != 1 || entries[0].Reachability != wire.ReachabilityCone {
			t.Fatalf("step %d: entries = %+v, expected one cone relay", index, entries)
		}
	}
}

func TestPortMappingIsVerifiedFromOutside(t *testing.T) {
	for isMappingEffective, expected := range map[bool]wire.Reachability{true: wire.ReachabilityPublic, false: wire.ReachabilityCone} {
		n, isOpen := registrytest.NewNetwork(t, 1, 1, false), false
		n.Filter = func(source, _ netip.AddrPort, _ []byte) bool {
			return isOpen || source.Port() != registrytest.ProbePort
		}
		var r *registrytest.Relay
		r = n.StartRelay(relay.Config{OnFiltered: func() {
			n.Schedule(3*time.Second, func(now machine.Time) {
				isOpen = isMappingEffective
				r.SetMappedPort(now, r.GetStatus(now).ObservedAddress.Port())
			})
		}}, link.Config{})
		if n.RunFor(4 * time.Second); r.GetStatus(n.Now()).Reachability != expected {
			t.Fatalf("status = %+v, expected %v", r.GetStatus(n.Now()), expected)
		}
	}
}

func TestRestartedRelayReplacesItsRegistration(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 1, false)
	r := n.StartRelay(relay.Config{}, link.Config{})
	n.RunFor(time.Second)
	before := n.Gateways[0].FindByID(r.GetStatus(0).ID)
	r.Host.Start(relay.New(r.Host, n.CompleteConfig(relay.Config{Key: r.Key})))
	n.RunFor(time.Second)
	if after := n.Gateways[0].FindByAddress(before.Address); after == nil || after.State == before.State || countRelays(n) != 1 {
		t.Fatal("sessions would keep their paths through a relay that has lost its attachments")
	}
}

func TestSilentRelaysAreRemoved(t *testing.T) {
	for deadCount, expected := range map[int]time.Duration{3: 6 * time.Second, 8: 20 * time.Second} {
		n := registrytest.NewNetwork(t, 1, 1, false)
		relays := startRelays(n, 10, link.Config{})
		n.RunFor(5 * time.Second)
		for _, r := range relays[:deadCount] {
			r.Host.Close()
		}
		if elapsed := n.WaitUntil(expected+time.Second, "removal", func() bool { return countRelays(n) == 10-deadCount }); elapsed < expected-time.Second {
			t.Fatalf("%d of 10 relays were removed after %v, expected %v", deadCount, elapsed, expected)
		}
	}
}

func TestPrefixSharesOneCellOneWeightAndOneLimit(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 1, false)
	n.StartRelay(relay.Config{Rate: wire.Mbit}, link.Config{})
	n.RunFor(time.Second)
	relays := startRelays(n, 130, link.Config{Address: netip.MustParseAddr("198.51.100.1")})
	relays = append(relays, startRelays(n, 130, link.Config{Address: netip.MustParseAddr("198.51.100.2")})...)
	n.RunFor(3 * time.Second)
	entries := n.Gateways[0].BuildTable(n.Now()).Entries
	var prefixWeight float32
	for _, entry := range entries[1:] {
		prefixWeight += entry.Weight
	}
	if ratio := prefixWeight / entries[0].Weight; len(entries) != 257 || ratio < 0.99 || ratio > 1.01 {
		t.Fatalf("%d relays of one prefix have %v times the weight of one relay", len(entries)-1, ratio)
	}
	if !slices.ContainsFunc(relays, func(r *registrytest.Relay) bool { return strings.Contains(r.GetStatus(0).LastError, "limit of relays") }) {
		t.Fatal("no refused relay reports the cause")
	}
}
