package population

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/link"
)

// SharedPorts holds the NAT ports of hosts that share an address: Linux's default ephemeral range, which no listener uses.
var SharedPorts = link.PortRange{First: 32768, Count: 28000, Stride: 1}

// OperatorRegions holds the region index of each gateway and of each directory, in the order of the manifest.
type OperatorRegions struct{ Gateways, Directories []int }

// topology tells the region of every peer from its address. Relays that
// share an address have ports that equal their region index modulo the region count.
type topology struct {
	operatorDelay time.Duration
	// delays holds the one-way delay between each two regions.
	delays        [][]time.Duration
	operatorNodes link.AddressMap[operatorNode]
	// addresses and relayRegions are set if there are several regions and each host has its own address.
	addresses    LoopbackAddresses
	relayRegions []uint8
}

type operatorNode struct {
	exists      bool
	regionIndex int
}

func newTopology(config *Config) *topology {
	s := config.Scenario
	t := &topology{operatorDelay: scenario.ConvertMilliseconds(s.Run.OperatorRTTMs) / 2, delays: make([][]time.Duration, max(len(s.Regions), 1))}
	for first := range t.delays {
		for second := range t.delays {
			t.delays[first] = append(t.delays[first], s.GetRegionRTT(first, second)/2)
		}
	}
	t.addOperatorNodes(config.Manifest, config.OperatorRegions)
	if addresses, isLoopback := config.Addresses.(LoopbackAddresses); isLoopback && len(s.Regions) > 1 {
		t.addresses, t.relayRegions = addresses, make([]uint8, s.Population.RelayCount)
		for index := range t.relayRegions {
			t.relayRegions[index] = uint8(s.GetRelayRegion(index))
		}
	}
	return t
}

func (t *topology) addOperatorNodes(manifest *identity.Manifest, regions OperatorRegions) {
	for index, gateway := range manifest.Gateways {
		address, node := gateway.Addresses[0], operatorNode{true, regions.Gateways[index]}
		t.operatorNodes.Set(address, node)
		t.operatorNodes.Set(netip.AddrPortFrom(address.Addr(), address.Port()+1), node) // The source of NAT probes.
	}
	for index, directory := range manifest.Directories {
		t.operatorNodes.Set(directory.Addresses[0], operatorNode{true, regions.Directories[index]})
	}
}

// getRelayPorts returns the part of SharedPorts that identifies the relays of one region.
func (t *topology) getRelayPorts(regionIndex int) link.PortRange {
	stride := len(t.delays)
	return link.PortRange{First: (SharedPorts.First/stride+1)*stride + regionIndex, Count: SharedPorts.Count / stride, Stride: stride}
}

// locateOperatorNode returns the zero value for a relay or user.
func (t *topology) locateOperatorNode(ownRegionIndex int, peer netip.AddrPort) link.PeerLocation {
	if node := t.operatorNodes.Get(peer); node.exists {
		return link.PeerLocation{Delay: t.operatorDelay + t.delays[ownRegionIndex][node.regionIndex], IsOperator: true}
	}
	return link.PeerLocation{}
}

// locateUserPeer also returns the distance to a relay. Only the user's link adds that, in both directions.
func (t *topology) locateUserPeer(ownRegionIndex int, peer netip.AddrPort) link.PeerLocation {
	location := t.locateOperatorNode(ownRegionIndex, peer)
	if !location.IsOperator && len(t.delays) > 1 {
		location.Delay = t.delays[ownRegionIndex][t.getRelayRegion(peer)]
	}
	return location
}

func (t *topology) getRelayRegion(peer netip.AddrPort) int {
	if t.relayRegions == nil {
		return int(peer.Port()) % len(t.delays)
	}
	return int(t.relayRegions[max(t.addresses.GetHostIndex(peer.Addr()), 0)%len(t.relayRegions)])
}
