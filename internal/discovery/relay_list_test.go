package discovery_test

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestRelayListMixesCellsAndPortsAndOmitsOldRelays(t *testing.T) {
	var entries discovery.EntryRelays
	for cell, port := range []uint16{7400, discovery.HTTPSPort, 7500} {
		var candidates []discovery.Candidate
		for index := range 20 {
			address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, byte(cell), byte(index)}), port)
			candidates = append(candidates, discovery.Candidate{ID: wire.RelayID(100*cell + index), Address: address, Reachability: wire.ReachabilityPublic})
		}
		entries.RecordRelays(machine.Time(1+min(cell, 1)), wire.GatewayID(1+cell), candidates)
	}
	counts := map[uint16]int{}
	for _, relay := range entries.SelectList(2) {
		counts[relay.Address.Port()]++
	}
	if half := identity.MaxRelayListLength / 2; counts[discovery.HTTPSPort] != half || counts[7500] != half || counts[7400] != 0 {
		t.Errorf("the counts by port are %v", counts)
	}
}
