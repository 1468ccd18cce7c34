package window

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/wire"
)

const (
	maxObservationCount = 8
	maxNearPortDistance = 1024
	// moveQuorum public relays establish a new address, or all of them if the window has fewer.
	moveQuorum = 2
	// maxSymmetricFailures is the number of symmetric relays that a sender tries before it concludes
	// that it is filtered. It tries one more after symmetricRetryInterval.
	maxSymmetricFailures   = 3
	symmetricRetryInterval = 5 * time.Minute
)

type observation struct{ peer, address netip.AddrPort }

// familyNAT infers a sender's public address and NAT class in one address family
// from what its peers report. A plurality decides, so a few lying relays change nothing.
type familyNAT struct {
	observations []observation
	address      netip.AddrPort
	// agreeingCount is the number of observations of address.
	agreeingCount int
	isSymmetric   bool
	// isUnfiltered is set once a relay has been attached from an address that the sender had not contacted.
	isUnfiltered          bool
	symmetricFailureCount int
	symmetricFailureAt    machine.Time
	// mappedPort is the external port of the router's mapping since mappedAt, or zero. isMappingProven is set
	// while relays reach the sender there, which a further NAT may prevent.
	mappedPort      uint16
	mappedAt        machine.Time
	isMappingProven bool
	lifetime        nat.LifetimeTest
}

// limitObservations keeps the newest count observations of the peers other than excluded.
func (n *familyNAT) limitObservations(excluded netip.AddrPort, count int) {
	n.observations = slices.DeleteFunc(n.observations, func(entry observation) bool { return entry.peer == excluded })
	n.observations = slices.Delete(n.observations, 0, max(len(n.observations)-count, 0))
}

func (n *familyNAT) observe(peer, address netip.AddrPort) {
	n.limitObservations(peer, maxObservationCount-1)
	n.observations = append(n.observations, observation{peer, address})
	previousIP := n.address.Addr()
	n.agreeingCount = 0
	for _, entry := range n.observations {
		count := 0
		for _, other := range n.observations {
			if other.address == entry.address {
				count++
			}
		}
		if count >= n.agreeingCount {
			n.address, n.agreeingCount = entry.address, count
		}
	}
	if len(n.observations) >= 3 || n.agreeingCount >= 2 {
		n.isSymmetric = 2*n.agreeingCount < len(n.observations)
	}
	if previousIP.IsValid() && n.address.Addr() != previousIP {
		n.lifetime = nat.LifetimeTest{}
	}
}

func (n *familyNAT) getReachability() wire.Reachability {
	switch {
	case n.isMappingProven:
		return wire.ReachabilityPublic
	case n.isSymmetric:
		return wire.ReachabilitySymmetric
	case n.symmetricFailureCount >= maxSymmetricFailures:
		return wire.ReachabilityCone
	case n.isUnfiltered:
		return wire.ReachabilityPublic
	default:
		return wire.ReachabilityUnknown
	}
}

func (n *familyNAT) recordSymmetricAttach(now machine.Time, hasSucceeded bool) {
	if hasSucceeded {
		n.isUnfiltered, n.symmetricFailureCount = true, 0
	} else {
		n.symmetricFailureCount, n.symmetricFailureAt = n.symmetricFailureCount+1, now
		n.isMappingProven = n.isMappingProven && n.symmetricFailureCount < maxSymmetricFailures
	}
}

// hasNearPorts reports whether the NAT seems to assign its ports in sequence or from a small block.
func (n *familyNAT) hasNearPorts() bool {
	nearCount := 0
	for _, entry := range n.observations {
		if distance := int(entry.address.Port()) - int(n.address.Port()); max(distance, -distance) <= maxNearPortDistance {
			nearCount++
		}
	}
	// Two of three random ports are near in one case of sixteen.
	return nearCount >= min(max(len(n.observations), 2), 3) && 2*nearCount > len(n.observations)
}

// NAT is what a sender knows of the NATs and firewalls in front of it. The zero value knows nothing.
type NAT struct {
	families [wire.IPVersionCount]familyNAT
	// hasOpenPorts is set once a peer has answered from another port than discovery.HTTPSPort.
	hasOpenPorts bool
	// mappingRequestAt is the earliest time of the next call of Config.RequestPortMapping.
	mappingRequestAt machine.Time
	search           familySearch
}

func (n *NAT) getFamily(peer netip.AddrPort) *familyNAT { return &n.families[wire.GetIPVersion(peer)] }

// Observe records that peer sees the sender at address.
func (n *NAT) Observe(peer, address netip.AddrPort) {
	n.getFamily(peer).observe(peer, address)
	n.hasOpenPorts = n.hasOpenPorts || peer.Port() != discovery.HTTPSPort
}

// Invalidate discards the evidence of both families, because the sender may have changed networks.
func (n *NAT) Invalidate() {
	for family := range wire.IPVersionCount {
		n.InvalidateFamily(family)
	}
}

// InvalidateFamily discards the evidence of a family in which the sender's address has changed.
func (n *NAT) InvalidateFamily(family wire.IPVersion) {
	invalid := &n.families[family]
	invalid.observations, invalid.symmetricFailureCount = invalid.observations[:0], min(invalid.symmetricFailureCount, maxSymmetricFailures-1)
	invalid.isMappingProven, n.hasOpenPorts, n.search = false, false, familySearch{}
}

// GetAddress returns the sender's public address, in IPv4 unless it has never had one.
func (n *NAT) GetAddress() netip.AddrPort {
	return cmp.Or(n.families[wire.IPv4].address, n.families[wire.IPv6].address)
}

// SelectPublicAddress returns the address at which a public relay answers the sender.
func (n *NAT) SelectPublicAddress(candidate discovery.Candidate) netip.AddrPort {
	return n.selectEndpoint(candidate, true).Address
}

// GetAddressFor returns the sender's public address in peer's family, or the zero value before the first observation.
func (n *NAT) GetAddressFor(peer netip.AddrPort) netip.AddrPort { return n.getFamily(peer).address }

// PostponeLifetimeTests must follow a datagram to a directory.
func (n *NAT) PostponeLifetimeTests(now machine.Time) {
	for family := range n.families {
		n.families[family].lifetime.Postpone(now)
	}
}

func (n *NAT) isObserved(family wire.IPVersion) bool { return len(n.families[family].observations) > 0 }

func (n *NAT) hasObservations() bool { return n.isObserved(wire.IPv4) || n.isObserved(wire.IPv6) }

// getFamilyReachability returns ReachabilityNone for a family in which no peer answers while some do in the other.
func (n *NAT) getFamilyReachability(family wire.IPVersion) wire.Reachability {
	if !n.isObserved(family) && n.hasObservations() {
		return wire.ReachabilityNone
	}
	return n.families[family].getReachability()
}

// GetReachability returns the sender's NAT class, in IPv4 unless it has only IPv6.
func (n *NAT) GetReachability() wire.Reachability {
	if class := n.getFamilyReachability(wire.IPv4); class != wire.ReachabilityNone {
		return class
	}
	return n.getFamilyReachability(wire.IPv6)
}

// needsPublicRelays reports whether the sender can attach no other relays without a traversal.
func (n *NAT) needsPublicRelays() bool {
	return !slices.ContainsFunc(n.families[:], func(family familyNAT) bool {
		return family.address.IsValid() && !family.isSymmetric && (len(family.observations) > 0 || !n.hasObservations())
	}) && n.GetReachability() == wire.ReachabilitySymmetric
}

// describeInLookup sets the fields of request that select reachable relays.
func (n *NAT) describeInLookup(request *discovery.LookupRequest) {
	request.Reachability, request.IPv6Reachability = n.getFamilyReachability(wire.IPv4), n.getFamilyReachability(wire.IPv6)
	if n.isObserved(wire.IPv6) && request.IPv6Reachability == wire.ReachabilityUnknown {
		// Too few relays are symmetric in IPv6 to show whether the sender is filtered.
		request.IPv6Reachability = wire.ReachabilityCone
	}
	request.NeedsHTTPSPort = !n.hasOpenPorts
}

func (n *NAT) canReachEndpoint(endpoint wire.Endpoint) bool {
	return n.getFamilyReachability(wire.GetIPVersion(endpoint.Address)).CanReach(endpoint.Reachability)
}

// canReach reports whether an attachment to either endpoint of candidate is worth trying.
func (n *NAT) canReach(candidate *discovery.Candidate) bool {
	return n.canReachEndpoint(candidate.GetEndpoint()) || candidate.Alternate.Address.IsValid() && n.canReachEndpoint(candidate.Alternate)
}

// selectEndpoint returns candidate with the endpoint to attach as its first: IPv6 where both ends have
// it, unless the sender needs an endpoint that takes no introduction and only the other is one.
func (n *NAT) selectEndpoint(candidate discovery.Candidate, prefersPublic bool) discovery.Candidate {
	preferred := wire.IPv6
	if !n.hasObservations() && (candidate.ID%2 == 0 || n.families[wire.IPv4].address.IsValid() && !n.families[wire.IPv6].address.IsValid()) {
		// Either family may be missing, so both are tried unless IPv6 has never worked.
		preferred = wire.IPv4
	}
	getRank := func(endpoint wire.Endpoint) (rank int) {
		for _, isMet := range [...]bool{
			n.canReachEndpoint(endpoint), prefersPublic && endpoint.Reachability == wire.ReachabilityPublic, wire.GetIPVersion(endpoint.Address) == preferred,
		} {
			if rank *= 2; isMet {
				rank++
			}
		}
		return rank
	}
	if candidate.Alternate.Address.IsValid() && getRank(candidate.Alternate) > getRank(candidate.GetEndpoint()) {
		candidate.SwapEndpoints()
	}
	return candidate
}
