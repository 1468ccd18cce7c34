package relay

import (
	"net/netip"
	"testing"
)

func TestIntroductionsReachOnlyAddressesAsPublicAsTheGateways(t *testing.T) {
	const publicIPv4, publicIPv6 = "192.0.2.1", "2001:db8::1"
	for _, test := range []struct {
		sender, gateway string
		expected        bool
	}{
		{"203.0.113.1", publicIPv4, true},
		{"64:ff9b::203.0.113.1", publicIPv6, true},
		{"10.0.0.1", publicIPv4, false},
		{"100.64.0.1", publicIPv4, false},
		{"100.64.0.1", publicIPv6, false},
		{"198.18.0.1", publicIPv4, false},
		{"240.0.0.1", publicIPv4, false},
		{"64:ff9b::10.0.0.1", publicIPv6, false},
		{"::ffff:100.64.0.1", publicIPv6, false},
		{"100.64.0.1", "100.64.0.2", true},
		{"10.0.0.1", "100.64.0.2", false},
		{"10.0.0.1", "10.0.0.2", true},
		{"224.0.0.1", "10.0.0.2", false},
	} {
		sender, gateway := netip.AddrPortFrom(netip.MustParseAddr(test.sender), 1), netip.AddrPortFrom(netip.MustParseAddr(test.gateway), 1)
		if actual := isAllowedSender(sender, []netip.AddrPort{gateway}); actual != test.expected {
			t.Errorf("isAllowedSender(%s, %s) = %t, expected %t", sender, gateway, actual, test.expected)
		}
	}
}
