package wire

import "net/netip"

// IPVersion is an address family. It indexes arrays of length IPVersionCount.
type IPVersion uint8

// The address families.
const (
	IPv4 IPVersion = iota
	IPv6
	IPVersionCount
)

// GetIPVersion returns the family of address.
func GetIPVersion(address netip.AddrPort) IPVersion {
	if address.Addr().Is4() {
		return IPv4
	}
	return IPv6
}

// FindAddress returns the first of addresses that is of family v, or the zero value.
func (v IPVersion) FindAddress(addresses []netip.AddrPort) netip.AddrPort {
	for _, address := range addresses {
		if GetIPVersion(address) == v {
			return address
		}
	}
	return netip.AddrPort{}
}

// Endpoint is a relay's public address in one family, and the NAT or firewall in front of it.
// The zero value means that the relay lacks the family.
type Endpoint struct {
	Address      netip.AddrPort
	Reachability Reachability
}

// GetHostPrefix returns the addresses that one host can use: an IPv4 address or an IPv6 /64.
func GetHostPrefix(ip netip.Addr) netip.Prefix {
	ip = ip.Unmap()
	return netip.PrefixFrom(ip, min(ip.BitLen(), 64)).Masked()
}

// ReachabilityNone is the class of a node in a family that it lacks.
const ReachabilityNone = ReachabilitySymmetric + 1

// CanReach reports whether nodes of classes r and peer may be able to exchange datagrams without a traversal.
func (r Reachability) CanReach(peer Reachability) bool {
	switch {
	case r == ReachabilityNone || peer == ReachabilityNone:
		return false
	case r == ReachabilitySymmetric:
		return peer == ReachabilityPublic
	default:
		return r != ReachabilityCone || peer != ReachabilitySymmetric
	}
}
