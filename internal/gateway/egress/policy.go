package egress

import (
	"net"
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/identity"
)

const smtpPort = 25

var (
	globalIPv6Prefix = netip.MustParsePrefix("2000::/3")
	// nat64Prefix embeds an IPv4 address in its last 32 bits.
	nat64Prefix    = netip.MustParsePrefix("64:ff9b::/96")
	deniedPrefixes = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"),        // this network
		netip.MustParsePrefix("100.64.0.0/10"),    // carrier-grade NAT
		netip.MustParsePrefix("168.63.129.16/32"), // Azure's host services
		netip.MustParsePrefix("192.0.0.0/24"),     // protocol assignments
		netip.MustParsePrefix("198.18.0.0/15"),    // benchmark networks
		netip.MustParsePrefix("240.0.0.0/4"),      // reserved
		netip.MustParsePrefix("2001::/32"),        // Teredo tunnels to any IPv4 address
		netip.MustParsePrefix("2002::/16"),        // 6to4 tunnels to any IPv4 address
	}
)

// windowsServicePorts are those of RPC, NetBIOS and SMB. Worms scan them, and hosting providers treat that as an infection.
var windowsServicePorts = []uint16{135, 137, 138, 139, 445}

// policy decides which destinations a gateway may reach. It is safe for concurrent use, and never blocks.
type policy struct {
	allowedPrefixes []netip.Prefix
	getManifest     func() *identity.Manifest
	operator        *operatorAddresses
}

func newPolicy(config Config, listInterfaceAddresses func() ([]net.Addr, error)) *policy {
	result := &policy{config.Allow, config.GetManifest, newOperatorAddresses(config, listInterfaceAddresses)}
	if empty := new(identity.Manifest); config.GetManifest == nil {
		result.getManifest = func() *identity.Manifest { return empty }
	}
	return result
}

// translateAddress returns the address at which packets for address arrive.
func translateAddress(address netip.Addr) netip.Addr {
	if nat64Prefix.Contains(address) {
		return netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	return address.Unmap()
}

func (p *policy) isNameDenied(name string) bool { return p.getManifest().Policy.IsDomainDenied(name) }

func (p *policy) isAddressListed(address netip.Addr) bool {
	denials := &p.getManifest().Policy
	return denials.IsAddressDenied(address) || denials.IsAddressDenied(translateAddress(address))
}

// isListed reports whether the deny list has host, or the address or the port of destination.
func (p *policy) isListed(host string, destination netip.AddrPort) bool {
	return p.isNameDenied(host) || p.isAddressListed(destination.Addr()) || p.getManifest().Policy.IsPortDenied(destination.Port())
}

// isAddressAllowed is isAllowed for a port without restrictions.
func (p *policy) isAddressAllowed(address netip.Addr) bool {
	if address = address.Unmap(); address.IsUnspecified() || address.Zone() != "" || p.isAddressListed(address) {
		return false
	}
	translated := translateAddress(address)
	return containsAddress(p.allowedPrefixes, address) || isPublic(translated) && !p.operator.contains(p.getManifest(), translated)
}

func (p *policy) isAllowed(destination netip.AddrPort) bool {
	address, port := destination.Addr().Unmap(), destination.Port()
	return port != 0 && port != smtpPort && !p.getManifest().Policy.IsPortDenied(port) && p.isAddressAllowed(address) &&
		(!slices.Contains(windowsServicePorts, port) || containsAddress(p.allowedPrefixes, address))
}

func isPublic(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !address.IsPrivate() && !containsAddress(deniedPrefixes, address) &&
		(address.Is4() || globalIPv6Prefix.Contains(address))
}

func containsAddress(prefixes []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}
