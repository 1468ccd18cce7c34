package netio

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	prefixLookupTimeout     = 4 * time.Second
	minPrefixLookupInterval = 30 * time.Second
)

var (
	wellKnownPrefix = netip.MustParsePrefix("64:ff9b::/96")
	// ipv4OnlyAddresses are the A records of ipv4only.arpa (RFC 7050).
	ipv4OnlyAddresses = []netip.Addr{netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171")}
)

// NAT64 lets a host that has only IPv6 reach public IPv4 addresses through its network's translator. Machines
// see only the IPv4 addresses. It is safe for concurrent use, and a nil NAT64 translates nothing.
type NAT64 struct {
	// Dialer opens the connections of DialContext, and its Resolver finds the prefix.
	Dialer net.Dialer
	// prefix is nil unless the host has only IPv6.
	prefix atomic.Pointer[netip.Prefix]

	lookupMutex sync.Mutex
	lookupTime  time.Time
}

// DialContext is net.Dialer.DialContext for an IP address and port. It first checks the network
// again, which suffices because a node without answers always dials a directory.
func (n *NAT64) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	switch {
	case target.Addr().IsLoopback():
	case n.hasRoute(ctx, ipv4OnlyAddresses[0]) || !n.hasRoute(ctx, wellKnownPrefix.Addr()):
		n.prefix.Store(nil)
	case target.Addr().Is4():
		n.discoverPrefix(ctx)
	default:
		go n.discoverPrefix(ctx)
	}
	return n.Dialer.DialContext(ctx, network, n.translateDestination(target).String())
}

// hasRoute sends nothing: connecting a UDP socket only looks up the route.
func (n *NAT64) hasRoute(ctx context.Context, ip netip.Addr) bool {
	conn, err := n.Dialer.DialContext(context.WithoutCancel(ctx), "udp", netip.AddrPortFrom(ip, 1).String())
	return err == nil && conn.Close() == nil
}

// discoverPrefix asks the network's DNS64 resolver. Without an answer, the previous or the well-known prefix applies.
func (n *NAT64) discoverPrefix(ctx context.Context) {
	n.lookupMutex.Lock()
	defer n.lookupMutex.Unlock()
	if !n.prefix.CompareAndSwap(nil, &wellKnownPrefix) && time.Since(n.lookupTime) < minPrefixLookupInterval {
		return
	}
	n.lookupTime = time.Now()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), prefixLookupTimeout)
	defer cancel()
	synthesized, _ := n.Dialer.Resolver.LookupNetIP(ctx, "ip6", "ipv4only.arpa.")
	if prefix := findNAT64Prefix(synthesized); prefix.IsValid() {
		n.prefix.Store(&prefix)
	}
}

func findNAT64Prefix(synthesized []netip.Addr) netip.Prefix {
	for _, ip := range synthesized {
		for _, bits := range [...]int{96, 64, 56, 48, 40, 32} {
			if prefix := netip.PrefixFrom(ip, bits).Masked(); ip.Is6() && !ip.Is4In6() && slices.Contains(ipv4OnlyAddresses, extractIPv4(prefix, ip)) {
				return prefix
			}
		}
	}
	return netip.Prefix{}
}

// getOctetIndex locates an octet of the IPv4 address. The octets follow the prefix and skip byte 8 (RFC 6052).
func getOctetIndex(prefix netip.Prefix, octet int) int {
	index := prefix.Bits()/8 + octet
	if prefix.Bits() <= 64 && index >= 8 {
		index++
	}
	return index
}

func extractIPv4(prefix netip.Prefix, ip netip.Addr) netip.Addr {
	var octets [4]byte
	for index := range octets {
		octets[index] = ip.As16()[getOctetIndex(prefix, index)]
	}
	return netip.AddrFrom4(octets)
}

func (n *NAT64) getPrefix() *netip.Prefix {
	if n == nil {
		return nil
	}
	return n.prefix.Load()
}

func (n *NAT64) translateDestination(address netip.AddrPort) netip.AddrPort {
	prefix, ip := n.getPrefix(), address.Addr()
	if prefix == nil || !ip.Is4() || !ip.IsGlobalUnicast() || ip.IsPrivate() {
		return address
	}
	translated := prefix.Addr().As16()
	for index, octet := range ip.As4() {
		translated[getOctetIndex(*prefix, index)] = octet
	}
	return netip.AddrPortFrom(netip.AddrFrom16(translated), address.Port())
}

func (n *NAT64) translateSource(address netip.AddrPort) netip.AddrPort {
	if prefix := n.getPrefix(); prefix != nil && prefix.Contains(address.Addr()) {
		return netip.AddrPortFrom(extractIPv4(*prefix, address.Addr()), address.Port())
	}
	return address
}
