package runner

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/wire"
)

const reservedPort = 5353

func buildLayout(t *testing.T, s *scenario.Scenario, hostsText string) (*layout, *identity.Manifest) {
	t.Helper()
	hosts, err := parseHosts(hostsText)
	if err != nil {
		t.Fatal(err)
	}
	for index := range hosts {
		hosts[index].Address = netip.AddrFrom4([4]byte{127, 9, byte(index >> 8), byte(index)})
	}
	l, err := newLayout(s, hosts, &RunOptions{BasePort: 7000, ReservedPorts: []int{reservedPort}})
	if err != nil {
		t.Fatal(err)
	}
	manifest := &identity.Manifest{}
	for index := range l.gateways {
		manifest.Gateways = append(manifest.Gateways, identity.GatewayEntry{ID: wire.GatewayID(index + 1)})
	}
	return l, manifest
}

func formatHosts(workerCount, gatewayCount int) string {
	return strings.Repeat("a worker\n", workerCount) + strings.Repeat("a gateway\n", gatewayCount)
}

func TestLayoutAssignsEverythingOnce(t *testing.T) {
	s := loadPeak(t, 2)
	event := &scenario.Event{Action: scenario.ActionKillRelays, Target: scenario.All, Share: 0.0125}
	for _, text := range []string{
		"a", "a\nb", strings.Repeat("a\n", 20), formatHosts(3, 7), "a gateway\nb directory # comment\nc weight=3\n\nd worker,gateway",
	} {
		l, manifest := buildLayout(t, s, text)
		t.Run(fmt.Sprint(len(l.hosts), " hosts"), func(t *testing.T) {
			var relayIndexes, userIndexes []int
			totalQuota := 0
			for hostIndex := range l.hosts {
				partition, workerCount := l.placePopulation(s, manifest, hostIndex), l.getHostWorkerCount(s, hostIndex, 0, 1+hostIndex%8)
				ports := []uint16{reservedPort}
				for _, node := range slices.Concat(l.gateways, l.directories) {
					if node.hostIndex == hostIndex {
						ports = append(ports, node.address.Port(), node.address.Port()+1)
					}
				}
				for workerIndex := range workerCount {
					part := partition.GetPart(workerIndex, workerCount)
					relayIndexes, userIndexes = append(relayIndexes, part.RelayIndexes...), append(userIndexes, part.UserIndexes...)
					for _, relayPorts := range part.RelayPorts {
						ports = append(ports, relayPorts...)
					}
				}
				if slices.Sort(ports); len(slices.Compact(ports)) != len(ports) {
					t.Errorf("host %d assigns a port twice", hostIndex)
				}
				totalQuota += getRankingQuota(s, event, partition)
			}
			slices.Sort(relayIndexes)
			slices.Sort(userIndexes)
			if expected := population.NewPartition(s); !slices.Equal(relayIndexes, expected.RelayIndexes) || !slices.Equal(userIndexes, expected.UserIndexes) {
				t.Errorf("the workers run %d relays and %d users, expected each index once", len(relayIndexes), len(userIndexes))
			}
			if totalQuota != 25 {
				t.Errorf("quotas add up to %d relays, expected 25", totalQuota)
			}
		})
	}
}

func TestCellsSpanFewestMachines(t *testing.T) {
	s := loadPeak(t, 2)
	for _, test := range []struct{ workerCount, gatewayCount, maxHostCount int }{{6, 6, 1}, {2, 6, 1}, {6, 3, 2}, {4, 6, 2}} {
		l, manifest := buildLayout(t, s, formatHosts(test.workerCount, test.gatewayCount))
		hostCounts, selectGateway := map[wire.GatewayID]int{}, registry.NewHomeSelector(manifest)
		for hostIndex := range test.workerCount {
			partition, gateways := l.placePopulation(s, manifest, hostIndex), map[wire.GatewayID]bool{}
			for _, index := range partition.UserIndexes {
				gateways[population.GetUserGateway(s, manifest, index)] = true
			}
			for _, index := range partition.RelayIndexes {
				port := partition.RelayPorts[population.GetRelayGateway(s, manifest, index)][index]
				gateways[selectGateway(netip.AddrPortFrom(l.hosts[hostIndex].Address, port))] = true
			}
			for gateway := range gateways {
				if hostCounts[gateway]++; hostCounts[gateway] > test.maxHostCount {
					t.Errorf("%+v: cell %d spans %d machines", test, gateway, hostCounts[gateway])
				}
			}
			if ratio := float64(len(partition.UserIndexes)*test.workerCount) / float64(s.Population.UserCount); math.Abs(ratio-1) > 0.1 {
				t.Errorf("%+v: host %d has %.2f times the mean user count", test, hostIndex, ratio)
			}
		}
	}
}

func TestLaunchSizeCellsVaryAsUnderHashingAndHaveEnoughPorts(t *testing.T) {
	const gatewayCount = 124
	s := loadPeak(t, 40)
	l, manifest := buildLayout(t, s, formatHosts(gatewayCount, gatewayCount))
	getGateway := func(index int) wire.GatewayID { return population.GetRelayGateway(s, manifest, index) }
	ports, meanCount, variance := l.listRelayPorts(s, manifest, 0), float64(s.Population.RelayCount)/gatewayCount, 0.0
	for gateway, members := range groupByGateway(s.Population.RelayCount, getGateway) {
		deviation := float64(len(members)) - meanCount
		variance += deviation * deviation / gatewayCount
		if len(ports[gateway]) < len(members)*11/10 {
			t.Errorf("gateway %d has %d ports for %d relays", gateway, len(ports[gateway]), len(members))
		}
		for _, index := range members {
			relay := s.GetRelay(index)
			if group := relay.Group; group != nil && relay.MemberIndex >= group.AddressPrefixCount && getGateway(index-group.AddressPrefixCount) != gateway {
				t.Fatalf("relay %d is not in the cell of its address prefix", index)
			}
		}
	}
	if math.Abs(variance/meanCount-1) > 0.4 {
		t.Errorf("variance of the cell size = %.0f, expected about the mean of %.0f", variance, meanCount)
	}
}

func TestPlannedHostsGiveADisturbedCellThreeMachines(t *testing.T) {
	s := loadPeak(t, 1)
	s.Events = []scenario.Event{{Action: scenario.ActionKillGateways, Target: scenario.All, Share: 0.3}}
	regions := placeOperatorNodes(s, 6, 0)
	l, manifest := buildLayout(t, s, "a "+strings.Join(planHosts(s, regions), "\na "))
	machineCounts, expected := make([]int, 6), slices.Repeat([]int{1}, 6)
	for _, index := range population.SelectOperatorNodes(s, 0, regions, nil) {
		expected[index] = 3
	}
	for _, hostIndex := range l.listWorkerHosts() {
		for gateway := range l.placePopulation(s, manifest, hostIndex).RelayPorts {
			machineCounts[gateway-1]++
		}
	}
	if len(l.listWorkerHosts()) != 10 || !slices.Equal(machineCounts, expected) {
		t.Errorf("the cells run on %v of %d machines, expected %v of 10", machineCounts, len(l.listWorkerHosts()), expected)
	}
}

func TestOnlyOldUnansweredNetworkProbesAreLost(t *testing.T) {
	startTime := time.Now()
	p := networkProber{sendTimes: []time.Time{startTime, startTime, startTime.Add(time.Minute)}, responseTimes: map[uint32]time.Time{1: startTime.Add(2 * time.Second)}}
	if actual := p.listRoundTrips(startTime.Add(time.Minute)); !slices.Equal(actual, []float64{math.Inf(1), 2}) {
		t.Errorf("round trips = %v, expected [+Inf 2]", actual)
	}
}
