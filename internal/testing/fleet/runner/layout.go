package runner

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

const (
	// descriptorsPerWorker leaves a margin below a limit of 20,000 descriptors.
	descriptorsPerWorker = 12_000
	minFaultGatewayCount = 4
	minDirectoryCount    = 2
	usersPerDirectory    = 40_000
	// symmetricMappingCount estimates the sockets of a user behind a symmetric NAT.
	symmetricMappingCount = 40
	// A worker keeps its lag low up to about this load.
	hostsPerWorker, mbitPerWorker = 600, 100
	portsPerNode                  = 2
)

// nodePlacement locates one gateway or directory. It listens at Address, and a gateway also at the next port.
type nodePlacement struct {
	hostIndex int
	address   netip.AddrPort
}

// layout assigns all processes of a run to machines. Every machine computes the same one.
type layout struct {
	hosts                 []Host
	gateways, directories []nodePlacement
	regions               population.OperatorRegions
	// shareOwners holds, for each equal share of the relays and users, the index of its host.
	shareOwners   []int
	reservedPorts []int
	// Each host's nodeCounts gateways and directories take their ports from basePort on.
	nodeCounts []int
	basePort   int
}

func divideRoundingUp(dividend, divisor float64) int { return int(math.Ceil(dividend / divisor)) }

// getGatewayCount returns enough gateways for the cell size, for the regions, and for the open flows after the largest partial failure.
func getGatewayCount(s *scenario.Scenario) int {
	flowCount := s.Population.ExpectedOpenFlowCount
	neededForFlows := divideRoundingUp(flowCount, scenario.FlowsPerGateway)
	count := len(s.PlaceNodes(max(1, neededForFlows, int(math.Round(float64(s.Population.RelayCount)/float64(s.Population.RelaysPerGateway)))), flowCount))
	limit := max(minFaultGatewayCount, 3*count)
	for index, event := range s.Events {
		if !scenario.IsGatewayAction(event.Action) {
			continue
		}
		isPartial := event.Action != scenario.ActionPartitionGateways && (event.Share < 1 || s.FindRegion(event.Target) >= 0)
		for count = max(count, minFaultGatewayCount); isPartial && count < limit; count++ {
			regions := population.OperatorRegions{Gateways: s.PlaceNodes(count, flowCount)}
			if count-len(population.SelectOperatorNodes(s, index, regions, nil)) >= neededForFlows {
				break
			}
		}
	}
	return count
}

// placeOperatorNodes derives a count that is zero from the scenario. It raises a count that is too small for the regions.
func placeOperatorNodes(s *scenario.Scenario, gatewayCount, directoryCount int) population.OperatorRegions {
	return population.OperatorRegions{
		Gateways:    s.PlaceNodes(cmp.Or(gatewayCount, getGatewayCount(s)), s.Population.ExpectedOpenFlowCount),
		Directories: s.PlaceNodes(cmp.Or(directoryCount, getDirectoryCount(s)), 0),
	}
}

func getDirectoryCount(s *scenario.Scenario) int {
	return max(minDirectoryCount, divideRoundingUp(float64(s.Population.UserCount), usersPerDirectory))
}

// getWorkerCount returns the number of workers for a fraction of the fleet. The
// descriptor limit takes precedence over coreCount.
func getWorkerCount(s *scenario.Scenario, fraction float64, coreCount int) int {
	hostCount := float64(s.Population.UserCount + s.Population.RelayCount)
	descriptorCount := 2*hostCount + 1.5*s.Population.ExpectedOpenFlowCount
	for _, class := range s.UserClasses {
		descriptorCount += class.Share * class.NATShares.Symmetric * symmetricMappingCount * float64(s.Population.UserCount)
	}
	load := hostCount / hostsPerWorker
	for _, phase := range s.LoadPhases {
		load = max(load, phase.OfferedMbitS/mbitPerWorker)
	}
	return max(1, divideRoundingUp(fraction*descriptorCount, descriptorsPerWorker), min(coreCount, int(math.Ceil(fraction*load))))
}

func listHosts(hosts []Host, isMatch func(Roles) bool) []int {
	var indexes []int
	for index, host := range hosts {
		if isMatch(host.Roles) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// newLayout places the processes. Without a gateway role, up to a third of the
// hosts without roles run only gateways. Without a directory role, the
// directories run beside the gateways.
func newLayout(s *scenario.Scenario, hosts []Host, options *RunOptions) (*layout, error) {
	gatewayHosts := listHosts(hosts, func(roles Roles) bool { return roles&RoleGateway != 0 })
	directoryHosts := listHosts(hosts, func(roles Roles) bool { return roles&RoleDirectory != 0 })
	workerHosts := listHosts(hosts, func(roles Roles) bool { return roles&RoleWorker != 0 || roles == 0 })
	gatewayCount, directoryCount := options.GatewayCount, options.DirectoryCount
	if gatewayCount == 0 {
		gatewayCount = max(getGatewayCount(s), len(gatewayHosts))
	}
	if directoryCount == 0 {
		directoryCount = max(getDirectoryCount(s), len(directoryHosts))
	}
	regions := placeOperatorNodes(s, gatewayCount, directoryCount)
	gatewayCount, directoryCount = len(regions.Gateways), len(regions.Directories)
	if len(gatewayHosts) == 0 {
		gatewayHosts = listHosts(hosts, func(roles Roles) bool { return roles == 0 })
		gatewayHosts = gatewayHosts[:min(gatewayCount, (len(gatewayHosts)+2)/3)]
		if len(workerHosts) > len(gatewayHosts) {
			workerHosts = slices.DeleteFunc(workerHosts, func(index int) bool { return slices.Contains(gatewayHosts, index) })
		}
	}
	if len(gatewayHosts) == 0 || len(workerHosts) == 0 {
		return nil, errors.New("the hosts file needs a host for gateways and a host for workers")
	}
	if len(directoryHosts) == 0 {
		directoryHosts = gatewayHosts
	}
	if lastPort := options.BasePort + portsPerNode*(gatewayCount+directoryCount); options.BasePort < 1 || lastPort > math.MaxUint16 {
		return nil, fmt.Errorf("--base-port %d: ports %d to %d are not all valid", options.BasePort, options.BasePort, lastPort)
	}

	l := &layout{hosts: hosts, regions: regions, reservedPorts: options.ReservedPorts, nodeCounts: make([]int, len(hosts)), basePort: options.BasePort}
	placeNodes := func(count int, hostIndexes []int) []nodePlacement {
		placements := make([]nodePlacement, count)
		for index := range placements {
			hostIndex := hostIndexes[index%len(hostIndexes)]
			port := uint16(options.BasePort + portsPerNode*l.nodeCounts[hostIndex])
			placements[index] = nodePlacement{hostIndex, netip.AddrPortFrom(hosts[hostIndex].Address, port)}
			l.nodeCounts[hostIndex]++
		}
		return placements
	}
	l.gateways = placeNodes(gatewayCount, gatewayHosts)
	l.directories = placeNodes(directoryCount, directoryHosts)
	for _, hostIndex := range workerHosts {
		l.shareOwners = append(l.shareOwners, slices.Repeat([]int{hostIndex}, hosts[hostIndex].Weight)...)
	}
	return l, nil
}

func (l *layout) listWorkerHosts() []int { return slices.Compact(slices.Clone(l.shareOwners)) }

// getHostWorkerCount returns the number of workers at hostIndex. It affects no other
// machine. requestedCount 0 selects a count for coreCount cores.
func (l *layout) getHostWorkerCount(s *scenario.Scenario, hostIndex, requestedCount, coreCount int) int {
	if !slices.Contains(l.shareOwners, hostIndex) {
		return 0
	}
	return cmp.Or(requestedCount, getWorkerCount(s, float64(l.hosts[hostIndex].Weight)/float64(len(l.shareOwners)), coreCount))
}

// getRankingQuota returns how many relays or users of its partition a host selects
// for an event that ranks by traffic. Machines exchange no measurements, so
// the total is divided as if the targets with the fastest uplinks were selected.
func getRankingQuota(s *scenario.Scenario, event *scenario.Event, partition population.Partition) int {
	ownIndexes := partition.UserIndexes
	if population.IsRelayAction(event.Action) {
		ownIndexes = partition.RelayIndexes
	}
	ownIndexes = slices.Sorted(slices.Values(ownIndexes))
	var targets []population.Traffic
	for _, index := range population.ListTargets(s, event) {
		target := population.Traffic{Index: index}
		if population.IsRelayAction(event.Action) {
			target.ForwardedBytes = uint64(s.GetRelay(index).Link.UplinkBytesPerS)
		}
		targets = append(targets, target)
	}
	quota := 0
	for _, index := range population.SelectTop(targets, population.GetSelectedCount(event, len(targets))) {
		if _, isOwn := slices.BinarySearch(ownIndexes, index); isOwn {
			quota++
		}
	}
	return quota
}
