package egress

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/testing/netns"
)

func TestEveryAddressOfTheHostIsDenied(t *testing.T) {
	netns.EnterNamespace(t, `ip link add wan type veth peer name peer; ip link set wan up; ip link set peer up
		ip address add 203.0.113.10/24 broadcast 203.0.113.99 dev wan; ip address add 198.51.100.1/28 dev lo
		ip route add local 192.0.2.0/30 dev lo; ip route add local 2001:db8:1::/64 dev lo`)
	policy := NewDialer(nil, Config{}).policy
	for address, expected := range map[string]bool{
		"203.0.113.10": false, "203.0.113.255": false, "203.0.113.99": false, "198.51.100.2": false, "192.0.2.1": false, "2001:db8:1::7": false,
		"203.0.113.11": true, "198.51.100.16": true, "192.0.2.4": true, "2001:db8:2::7": true,
	} {
		if policy.isAddressAllowed(netip.MustParseAddr(address)) != expected {
			t.Errorf("isAddressAllowed(%s) is not %t", address, expected)
		}
	}
}
