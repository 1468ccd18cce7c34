package population

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// observeDatagram is the emulator's OnControlDatagram.
func (p *Population) observeDatagram(now machine.Time, peer netip.AddrPort, datagramType wire.Type, wireSize int, isInbound bool) {
	p.tracer.ObserveDatagram(now, datagramType, wireSize, isInbound, p.topology.operatorNodes.Get(peer).exists)
}

// EstimateUplinkWait implements trace.Link.
func (u *userSlot) EstimateUplinkWait(now machine.Time, wireSize int) time.Duration {
	return u.host.EstimateUplinkWait(now, wireSize)
}

// GetDownlinkWait implements trace.Link.
func (u *userSlot) GetDownlinkWait() time.Duration { return u.host.GetDownlinkWait() }

// GetPropagation implements trace.Link. It needs LoopbackAddresses, which virtual time always uses.
func (u *userSlot) GetPropagation(relay netip.AddrPort, gatewayRegion int) time.Duration {
	s, t := u.population.config.Scenario, u.population.topology
	relayLink := s.GetRelay(max(LoopbackAddresses{s}.GetHostIndex(link.GetIPv4Address(relay.Addr())), 0) % s.Population.RelayCount).Link
	return (u.parameters.Link.RTT+relayLink.RTT)/2 + t.operatorDelay +
		t.delays[u.parameters.Link.RegionIndex][relayLink.RegionIndex] + t.delays[relayLink.RegionIndex][gatewayRegion]
}
