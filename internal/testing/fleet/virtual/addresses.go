package virtual

import (
	"net/netip"

	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/link"
)

// An operator node's address is operatorOctet, its network and its 16-bit index.
const operatorOctet, gatewayNetwork, directoryNetwork = 10, 18, 19

var originAddress = netip.AddrFrom4([4]byte{192, 0, 2, 1})

func (f *fleet) placeNodes(network byte, regionIndexes []int) []deployment.Placement {
	placements := make([]deployment.Placement, len(regionIndexes))
	for index := range placements {
		address := netip.AddrFrom4([4]byte{operatorOctet, network, byte(index >> 8), byte(index)})
		placements[index] = deployment.Placement{
			World: f.group.Worlds[f.findWorldIndex(address)], Address: address, Region: f.Scenario.GetRegionName(regionIndexes[index]),
		}
	}
	return placements
}

func (f *fleet) findWorldIndex(address netip.Addr) int {
	address = link.GetIPv4Address(address)
	switch octets := address.As4(); {
	case octets[0] != operatorOctet:
		return len(f.Regions.Gateways) + max(population.LoopbackAddresses{Scenario: f.Scenario}.GetHostIndex(address), 0)%len(f.workers)
	case octets[1] == gatewayNetwork:
		return (int(octets[2])<<8 | int(octets[3])) % len(f.Regions.Gateways)
	default:
		return len(f.group.Worlds) - 1
	}
}
