package window

import (
	"net/netip"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A port mapping lets a relay's hole punch pass the sender's NAT. A router's grant proves nothing, so
// the sender names the mapped port only to relays that it could not reach otherwise. See docs/nat.md.

// SetMappedPort applies the external port of the router's IPv4 mapping, or zero if there is none.
func (n *NAT) SetMappedPort(now machine.Time, port uint16) {
	if ipv4 := &n.families[wire.IPv4]; port != ipv4.mappedPort {
		ipv4.mappedPort, ipv4.mappedAt, ipv4.isMappingProven, ipv4.symmetricFailureCount = port, now, false, 0
	}
}

// requestPortMapping leaves the router alone unless its NAT has proved to be in the way.
func (w *Window) requestPortMapping(now machine.Time) {
	class := w.NAT.getFamilyReachability(wire.IPv4)
	isFiltered := class == wire.ReachabilityCone || class == wire.ReachabilitySymmetric
	if isFiltered && w.RequestPortMapping != nil && now >= w.NAT.mappingRequestAt {
		w.NAT.mappingRequestAt = now.Add(symmetricRetryInterval)
		w.RequestPortMapping(w.NAT.families[wire.IPv4].address.Addr())
	}
}

// usesPortMapping reports whether only the mapped port lets the relay of m reach the sender.
func (w *Window) usesPortMapping(m *member) bool {
	family, class := w.NAT.getFamily(m.address), m.candidate.Reachability
	return family.mappedPort != 0 && family.address.IsValid() && !w.isTraversed(m) &&
		(class == wire.ReachabilitySymmetric || class == wire.ReachabilityCone && family.isSymmetric)
}

// selectIntroducedAddress returns the address to which the relay of m should send its hole punch.
func (w *Window) selectIntroducedAddress(m *member) netip.AddrPort {
	family := w.NAT.getFamily(m.address)
	if w.usesPortMapping(m) {
		return netip.AddrPortFrom(family.address.Addr(), family.mappedPort)
	}
	return family.address
}

// tryPortMapping reports whether an ordinary attach through an unproven mapping replaces a traversal to candidate.
// It counts as failed until it succeeds, because a reconnect gives no verdict on its attaches.
func (w *Window) tryPortMapping(now machine.Time, candidate discovery.Candidate) bool {
	ipv4 := &w.NAT.families[wire.IPv4]
	if ipv4.mappedPort == 0 || ipv4.symmetricFailureCount >= maxSymmetricFailures || w.findMember(candidate.ID) != nil || len(w.members) == maxMemberCount {
		return false
	}
	ipv4.recordSymmetricAttach(now, false)
	w.addMember(now, candidate, 0)
	return true
}
