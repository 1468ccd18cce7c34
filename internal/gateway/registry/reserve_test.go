package registry

import (
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

func TestPublicRelaysAreReservedWhileScarceAndConeRelaysHaveRoom(t *testing.T) {
	for name, test := range map[string]struct {
		public, cone classTotals
		isExpected   bool
	}{
		"scarce":                  {classTotals{20, 0, 20}, classTotals{100, 30, 100}, true},
		"fuller than cone relays": {classTotals{20, 19, 20}, classTotals{100, 90, 100}, true},
		"full cone relays":        {classTotals{20, 10, 20}, classTotals{100, 90, 100}, false},
		"many":                    {classTotals{30, 0, 20}, classTotals{100, 0, 100}, false},
		"fast":                    {classTotals{20, 0, 60}, classTotals{100, 0, 100}, false},
		"small cell":              {classTotals{2, 0, 2}, classTotals{20, 0, 20}, false},
	} {
		entries := make([]discovery.TableEntry, 2)
		entries[0].Reachability, entries[1].Reachability = wire.ReachabilityPublic, wire.ReachabilityCone
		if reservePublicRelays(entries, test.public, test.cone); entries[0].IsReserved != test.isExpected || entries[1].IsReserved {
			t.Errorf("%s: IsReserved = %t for the public relay and %t for the cone relay, expected %t and false", name, entries[0].IsReserved, entries[1].IsReserved, test.isExpected)
		}
	}
}
