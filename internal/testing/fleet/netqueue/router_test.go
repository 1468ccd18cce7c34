package netqueue

import (
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
)

// testNetwork has 24 users, 32 relays and 2 gateways.
type testNetwork struct {
	*Router
	world *simulation.World
}

func newTestNetwork(t *testing.T, keys string) testNetwork {
	t.Helper()
	s, err := scenario.Parse("../../../../scenarios/test.toml", []byte("extends = 'ci.toml'\nrun.drain_end_s = 1000\n"+keys))
	if err != nil {
		t.Fatal(err)
	}
	world, manifest := simulation.NewWorld(), &identity.Manifest{}
	for _, address := range []string{"127.0.0.1:7000", "127.0.0.1:7002"} {
		manifest.Gateways = append(manifest.Gateways, identity.GatewayEntry{Addresses: []netip.AddrPort{netip.MustParseAddrPort(address)}})
	}
	state := make([]atomic.Int64, GetQueueCount(s, len(manifest.Gateways)))
	return testNetwork{NewRouter(Config{s, manifest, world.Now(), state, world.NewProcess(0).NewEndpoint()}), world}
}

func (n testNetwork) getGateway(index int) netip.AddrPort {
	return n.config.Manifest.Gateways[index].Addresses[0]
}

func (n testNetwork) getUser(index int) netip.AddrPort {
	return netip.AddrPortFrom(population.LoopbackAddresses{Scenario: n.config.Scenario}.GetUserAddress(index, 3), 4000)
}

func (n testNetwork) getRelay(index int) netip.AddrPort {
	s := n.config.Scenario
	return netip.AddrPortFrom(population.LoopbackAddresses{Scenario: s}.GetRelayAddress(new(s.GetRelay(index)), 3), 4000)
}

// sendBurst returns the delays of those of 10,000 simultaneous datagrams that arrive.
func (n testNetwork) sendBurst(source, destination netip.AddrPort, wireSize int) (delays []time.Duration) {
	sendTime := n.world.Now()
	for range 10_000 {
		n.Forward(sendTime, n.FindRoute(sendTime, source, destination), wireSize, func(now machine.Time) { delays = append(delays, now.Sub(sendTime)) })
	}
	n.world.RunFor(100 * time.Second)
	return delays
}

func TestQueuePassesItsRateAndHoldsItsDuration(t *testing.T) {
	for _, testCase := range []struct {
		keys              string
		wireSize          int
		packetRate, queue float64
	}{
		{"shared_link = [{ name = 'a', user_share = 1, packets_per_user_s = 5, queue_ms = 60000 }]", 1000, 120, 60},
		{"shared_link = [{ name = 'a', user_share = 1, link_count = 2, packets_per_user_s = 1000, queue_ms = 3 }]", 50, 12_000, 0.003},
		{"shared_link = [{ name = 'a', user_share = 1, bytes_per_user_s = 10000, queue_ms = 1000 }]", 600, 400, 1},
		{"shared_link = [{ name = 'a', user_share = 1, bytes_per_user_s = 10000, packets_per_user_s = 50, queue_ms = 1000 }]", 600, 400, 1},
		{"shared_link = [{ name = 'a', user_share = 1, bytes_per_user_s = 10000, packets_per_user_s = 50, queue_ms = 1000 }]", 60, 1200, 1},
		{"slow_gateway = [{ name = 'a', packets_per_user_s = 100, queue_ms = 200 }]", 1000, 1200, 0.2},
	} {
		n := newTestNetwork(t, testCase.keys)
		delays := n.sendBurst(n.getGateway(0), n.getUser(0), testCase.wireSize)
		if expectedCount := testCase.packetRate * testCase.queue; math.Abs(float64(len(delays))-expectedCount) > 1 {
			t.Errorf("%+v: %d datagrams arrived, expected %v", testCase, len(delays), expectedCount)
		}
		for index, delay := range delays {
			if expectedS := float64(index+1) / testCase.packetRate; math.Abs(delay.Seconds()/expectedS-1) > 1e-4 {
				t.Fatalf("%+v: datagram %d took %v, expected %v s", testCase, index, delay, expectedS)
			}
		}
		if counters := n.entries[0].counters; int(counters.OfferedPackets-counters.DroppedPackets) != len(delays) || int(counters.AcceptedBytes) != len(delays)*testCase.wireSize {
			t.Errorf("%+v: counters = %+v after %d arrivals", testCase, counters, len(delays))
		}
	}
}

func TestRouteDependsOnMembersDirectionAndTime(t *testing.T) {
	n := newTestNetwork(t, `
slow_gateway = [{ name = "g", share = 0.5, direction = "out", packets_per_user_s = 1, queue_ms = 1 }]
shared_link = [
  { name = "a", user_share = 0.5, relay_share = 0.5, link_count = 2, start_s = 10, duration_s = 5, packets_per_user_s = 1, queue_ms = 1 },
  { name = "b", share_offset = 0.5, user_share = 0.25, direction = "in", packets_per_user_s = 1, queue_ms = 1 },
]`)
	s := n.config.Scenario
	firstUsers, firstRelays := s.ListLinkMembers(&s.SharedLinks[0], 0)
	_, secondRelays := s.ListLinkMembers(&s.SharedLinks[0], 1)
	otherUsers, _ := s.ListLinkMembers(&s.SharedLinks[1], 0)
	slowIndex := s.ListSlowGateways(&s.SlowGateways[0], 2)[0]
	slow, fast, user, otherUser := n.getGateway(slowIndex), n.getGateway(1-slowIndex), n.getUser(firstUsers[0]), n.getUser(otherUsers[0])
	relay, distantRelay := n.getRelay(firstRelays[0]), n.getRelay(secondRelays[0])
	convertToIPv6 := func(address netip.AddrPort) netip.AddrPort {
		return netip.AddrPortFrom(link.GetIPv6Address(address.Addr()), address.Port())
	}
	for _, testCase := range []struct {
		seconds             float64
		source, destination netip.AddrPort
		expectedNames       string
	}{
		{12, slow, relay, "ga"}, {12, relay, slow, "a"}, {12, fast, relay, "a"}, {12, convertToIPv6(slow), convertToIPv6(relay), "ga"},
		{12, user, relay, ""}, {12, user, distantRelay, "aa"}, {12, relay, otherUser, "ab"}, {12, otherUser, relay, "a"},
		{-1, slow, relay, ""}, {9.9, slow, relay, "g"}, {10, slow, relay, "ga"}, {15, slow, relay, "g"},
	} {
		names := ""
		for _, passed := range n.FindRoute(n.config.StartTime.Add(scenario.ConvertSeconds(testCase.seconds)), testCase.source, testCase.destination) {
			names += passed.Name
		}
		if names != testCase.expectedNames {
			t.Errorf("%+v: the route is %q", testCase, names)
		}
	}
}

func TestQueuesInSeriesAddTheirDelaysAndDrops(t *testing.T) {
	n := newTestNetwork(t, `
slow_gateway = [{ name = "g", packets_per_user_s = 100, queue_ms = 1000 }]
shared_link = [{ name = "a", user_share = 1, packets_per_user_s = 25, queue_ms = 100 }]`)
	// For 1 s, 1,200 datagrams per second reach a link that passes 600 and holds 60.
	delays := n.sendBurst(n.getGateway(0), n.getUser(0), 100)
	if count := len(delays); count < 659 || count > 662 || delays[0].Round(time.Microsecond) != 2500*time.Microsecond {
		t.Errorf("%d datagrams arrived, the first after %v; expected 660 and 2.5ms", count, delays[0])
	}
}

func TestConcurrentRoutersReserveDisjointIntervals(t *testing.T) {
	n := newTestNetwork(t, "shared_link = [{ name = 'a', user_share = 1, packets_per_user_s = 1000, queue_ms = 1000 }]")
	var acceptedCount atomic.Int64
	var routers sync.WaitGroup
	for range 4 {
		config := n.config
		config.Endpoint = simulation.NewWorld().NewProcess(0).NewEndpoint()
		routers.Go(func() {
			router := NewRouter(config)
			for range 20_000 {
				router.Forward(config.StartTime, router.FindRoute(config.StartTime, n.getGateway(0), n.getUser(0)), 100, nil)
			}
			acceptedCount.Add(20_000 - int64(router.entries[0].counters.DroppedPackets))
		})
	}
	if routers.Wait(); acceptedCount.Load() != 24_001 {
		t.Errorf("%d datagrams were accepted, expected one in transmission and 24,000 in the queue", acceptedCount.Load())
	}
}
