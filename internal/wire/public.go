package wire

import (
	"net/netip"
	"slices"
)

var (
	globalIPv6Prefix = netip.MustParsePrefix("2000::/3")
	// nat64Prefix embeds an IPv4 address in its last 32 bits.
	nat64Prefix       = netip.MustParsePrefix("64:ff9b::/96")
	nonPublicPrefixes = []netip.Prefix{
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

// TranslateAddress returns the address at which packets for address arrive.
func TranslateAddress(address netip.Addr) netip.Addr {
	if nat64Prefix.Contains(address) {
		return netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	return address.Unmap()
}

// IsPublicAddress reports whether packets for address arrive at a unicast address of the public internet.
func IsPublicAddress(address netip.Addr) bool {
	address = TranslateAddress(address)
	return address.IsGlobalUnicast() && !address.IsPrivate() && (address.Is4() || globalIPv6Prefix.Contains(address)) &&
		!slices.ContainsFunc(nonPublicPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}
