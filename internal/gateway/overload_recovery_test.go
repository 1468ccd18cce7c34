package gateway

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/wire"
)

// The sessions stay backlogged behind their own links, while the estimated capacity dips and recovers.
func TestRefusalsEndWhenTheCellHasSpareCapacityAgain(t *testing.T) {
	knownbug.ExpectFailure(t, "shortage-2", "at 64 Mbit/s, isSaturated is true", func(t *testing.T) {
		var controller overloadController
		for index, capacityMbit := range []int{30, 64} {
			for range time.Minute / relaystate.UpdateInterval {
				totals := relaystate.Totals{Capacity: wire.Rate(capacityMbit) * wire.Mbit, Load: 24 * wire.Mbit, RelayCount: 16}
				controller.update(totals, Status{backloggedCount: 32, activeSessionCount: 8}, false)
			}
			if isSaturated := controller.isSaturated(); isSaturated != (index == 0) {
				t.Fatalf("at %d Mbit/s, isSaturated is %t", capacityMbit, isSaturated)
			}
		}
	})
}
