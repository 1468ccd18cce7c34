package population

import (
	"slices"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/wire"
)

// Partition is a subset of a scenario's relays and users.
type Partition struct {
	RelayIndexes, UserIndexes []int
	// RelayPorts, unless nil, holds for each gateway the UDP ports with which
	// the relays' shared address hashes to that gateway.
	RelayPorts map[wire.GatewayID][]uint16
}

// NewPartition returns all relays and users of s.
func NewPartition(s *scenario.Scenario) Partition {
	return Partition{RelayIndexes: listIndexes(s.Population.RelayCount), UserIndexes: listIndexes(s.Population.UserCount)}
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// GetPart divides p round-robin into partCount parts and returns the one at partIndex.
func (p Partition) GetPart(partIndex, partCount int) Partition {
	part := Partition{
		RelayIndexes: selectByStride(p.RelayIndexes, partIndex, partCount),
		UserIndexes:  selectByStride(p.UserIndexes, partIndex, partCount),
	}
	if p.RelayPorts != nil {
		part.RelayPorts = map[wire.GatewayID][]uint16{}
	}
	for gateway, ports := range p.RelayPorts {
		part.RelayPorts[gateway] = selectByStride(ports, partIndex, partCount)
	}
	return part
}

func selectByStride[T any](values []T, offset, stride int) []T {
	var selected []T
	for index := offset; index < len(values); index += stride {
		selected = append(selected, values[index])
	}
	return selected
}

func deriveUserID(s *scenario.Scenario, userIndex int) wire.UserID {
	return wire.UserID(s.NewRandom("user id", userIndex).Uint64())
}

// RestrictToRegion returns a manifest with only the gateways of the region called name.
func RestrictToRegion(manifest *identity.Manifest, name string) *identity.Manifest {
	isElsewhere := func(gateway identity.GatewayEntry) bool { return gateway.Region != name }
	return &identity.Manifest{Gateways: slices.DeleteFunc(slices.Clone(manifest.Gateways), isElsewhere)}
}

func getHomeRegion(s *scenario.Scenario, link scenario.Link) string {
	return s.GetRegionName(s.FindNearestGatewayRegion(link.RegionIndex))
}

// GetUserGateway returns the gateway that a balanced network assigns to the user at userIndex.
func GetUserGateway(s *scenario.Scenario, manifest *identity.Manifest, userIndex int) wire.GatewayID {
	preference := placement.RequireRegion(placement.GetRegionID(getHomeRegion(s, s.GetUser(userIndex).Link)))
	return placement.SelectCell(placement.ListCells(manifest), uint64(deriveUserID(s, userIndex)), preference).Gateway
}

// GetRelayGateway returns the home gateway of the relay slot at relayIndex in a run with RelayPorts.
// Like a hash, it is uniform within the nearest region, and independent for each address prefix.
func GetRelayGateway(s *scenario.Scenario, manifest *identity.Manifest, relayIndex int) wire.GatewayID {
	relay := s.GetRelay(relayIndex)
	gateways := RestrictToRegion(manifest, getHomeRegion(s, relay.Link)).Gateways
	return gateways[s.NewRandom("relay gateway", getPrefixIndex(&relay)).IntN(len(gateways))].ID
}
