package window

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/wire"
)

func TestNATFollowsThePluralityOfReports(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		ports        []uint16
		expectedPort uint16
	}{
		{"two liars", []uint16{7, 7, 7, 7, 1, 1}, 7},
		{"new address", []uint16{7, 7, 7, 7, 7, 7, 9, 9, 9, 9, 9}, 9},
		{"symmetric", []uint16{1, 2, 3, 4}, 0},
	} {
		var nat NAT
		address := netip.MustParseAddr("192.0.2.1")
		for index, port := range testCase.ports {
			nat.Observe(netip.AddrPortFrom(address, uint16(1000+index)), netip.AddrPortFrom(address, port))
		}
		isSymmetric := nat.GetReachability() == wire.ReachabilitySymmetric
		if isSymmetric != (testCase.expectedPort == 0) || !isSymmetric && nat.families[wire.IPv4].address.Port() != testCase.expectedPort {
			t.Errorf("%s: class %v at port %d, expected port %d", testCase.name, nat.GetReachability(), nat.families[wire.IPv4].address.Port(), testCase.expectedPort)
		}
	}
}

func TestSymmetricRelaysAreTriedAfterNetworkChange(t *testing.T) {
	var nat NAT
	endpoint := wire.Endpoint{Address: netip.MustParseAddrPort("192.0.2.1:9"), Reachability: wire.ReachabilitySymmetric}
	for range maxSymmetricFailures {
		nat.getFamily(endpoint.Address).recordSymmetricAttach(1, false)
	}
	if nat.canReachEndpoint(endpoint) {
		t.Fatal("a symmetric relay is reachable after maxSymmetricFailures")
	}
	if nat.Invalidate(); !nat.canReachEndpoint(endpoint) {
		t.Fatal("a symmetric relay is unreachable after Invalidate")
	}
}
