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
		if isSymmetric != (testCase.expectedPort == 0) || !isSymmetric && nat.address.Port() != testCase.expectedPort {
			t.Errorf("%s: class %v at port %d, expected port %d", testCase.name, nat.GetReachability(), nat.address.Port(), testCase.expectedPort)
		}
	}
}
