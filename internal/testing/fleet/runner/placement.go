package runner

import (
	"math"
	"net/netip"
	"runtime"
	"slices"
	"sync"

	"lirra.example/lirra/internal/gateway/registry"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/wire"
)

const firstUnprivilegedPort = 1024

// placePopulation returns the relays and users of the machine at hostIndex. The
// members of a cell run on as few machines as the weights allow, so that the
// datagrams between them do not cross the network.
func (l *layout) placePopulation(s *scenario.Scenario, manifest *identity.Manifest, hostIndex int) population.Partition {
	if !slices.Contains(l.shareOwners, hostIndex) {
		return population.Partition{}
	}
	relays := groupByGateway(s.Population.RelayCount, func(index int) wire.GatewayID { return population.GetRelayGateway(s, manifest, index) })
	users := groupByGateway(s.Population.UserCount, func(index int) wire.GatewayID { return population.GetUserGateway(s, manifest, index) })
	ports := l.listRelayPorts(s, manifest, hostIndex)
	partition := population.Partition{RelayPorts: map[wire.GatewayID][]uint16{}}
	for gatewayIndex, gateway := range manifest.Gateways {
		partition.UserIndexes = append(partition.UserIndexes, l.selectMembers(users[gateway.ID], gatewayIndex, hostIndex)...)
		if selected := l.selectMembers(relays[gateway.ID], gatewayIndex, hostIndex); len(selected) > 0 {
			partition.RelayIndexes = append(partition.RelayIndexes, selected...)
			partition.RelayPorts[gateway.ID] = ports[gateway.ID]
		}
	}
	return partition
}

// groupByGateway groups the indexes below count. It uses all cores, because ranking takes one hash per user and gateway.
func groupByGateway(count int, getGateway func(index int) wire.GatewayID) map[wire.GatewayID][]int {
	gateways, threadCount := make([]wire.GatewayID, count), runtime.GOMAXPROCS(0)
	var threads sync.WaitGroup
	for threadIndex := range threadCount {
		threads.Go(func() {
			for index := count * threadIndex / threadCount; index < count*(threadIndex+1)/threadCount; index++ {
				gateways[index] = getGateway(index)
			}
		})
	}
	threads.Wait()
	groups := map[wire.GatewayID][]int{}
	for index, gateway := range gateways {
		groups[gateway] = append(groups[gateway], index)
	}
	return groups
}

// selectMembers returns the members of the cell at gatewayIndex that run at
// hostIndex. The cells divide shareOwners into equal consecutive intervals. A
// low-discrepancy sequence spreads each class of members over the interval.
func (l *layout) selectMembers(members []int, gatewayIndex, hostIndex int) []int {
	var selected []int
	shareCount := len(l.shareOwners)
	for rank, member := range members {
		_, fraction := math.Modf(float64(rank) * math.Phi)
		shareIndex := (gatewayIndex*shareCount + int(fraction*float64(shareCount))) / len(l.gateways)
		if l.shareOwners[shareIndex] == hostIndex {
			selected = append(selected, member)
		}
	}
	return selected
}

// listRelayPorts groups the usable ports of the machine at hostIndex by the gateway that they hash to.
// A port belongs to the relays of one region, whose index it equals modulo the region count.
// The ephemeral range alone would have fewer ports per gateway than a cell has relays at the launch size.
func (l *layout) listRelayPorts(s *scenario.Scenario, manifest *identity.Manifest, hostIndex int) map[wire.GatewayID][]uint16 {
	lastNodePort := int(l.getProbeAddress(hostIndex).Port())
	ports, selectors := map[wire.GatewayID][]uint16{}, make([]func(netip.AddrPort) wire.GatewayID, max(len(s.Regions), 1))
	for index := range selectors {
		selectors[index] = registry.NewHomeSelector(population.RestrictToRegion(manifest, s.GetRegionName(s.FindNearestGatewayRegion(index))))
	}
	for port := firstUnprivilegedPort; port <= math.MaxUint16; port++ {
		if !slices.Contains(l.reservedPorts, port) && (port < l.basePort || port > lastNodePort) {
			gateway := selectors[port%len(selectors)](netip.AddrPortFrom(l.hosts[hostIndex].Address, uint16(port)))
			ports[gateway] = append(ports[gateway], uint16(port))
		}
	}
	return ports
}
