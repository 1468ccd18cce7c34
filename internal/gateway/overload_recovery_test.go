package gateway

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

// cellState describes a cell of 16 relays, in which 28 backlogged sessions are a pressure of 1.
type cellState struct {
	capacityMbit, loadMbit              wire.Rate
	backloggedCount, accessLimitedCount int
}

func (s cellState) runController(controller *overloadController, duration time.Duration) {
	for range duration / relaystate.UpdateInterval {
		totals := relaystate.Totals{Capacity: s.capacityMbit * wire.Mbit, Load: s.loadMbit * wire.Mbit, RelayCount: 16}
		controller.update(totals, Status{demand: cellDemand{backloggedCount: s.backloggedCount, accessLimitedCount: s.accessLimitedCount}, activeSessionCount: 8}, false)
	}
}

func TestRefusalsEndWhenTheCellHasSpareCapacityAgain(t *testing.T) {
	for name, test := range map[string]struct {
		state       cellState
		duration    time.Duration
		isSaturated bool
	}{
		"unused capacity":                 {cellState{64, 24, 32, 32}, 5 * time.Second, false},
		"unused capacity, no link limits": {cellState{64, 24, 32, 0}, 5 * time.Second, false},
		"ample rate per session":          {cellState{200, 160, 32, 0}, 5 * time.Second, false},
		"backlog at own links":            {cellState{30, 24, 20, 18}, 5 * time.Second, false},
		"backlog at the relays":           {cellState{30, 24, 14, 4}, time.Minute, true},
		"brief drop of the load":          {cellState{30, 5, 32, 8}, 3 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			var controller overloadController
			if (cellState{30, 24, 32, 8}).runController(&controller, time.Minute); !controller.isSaturated() {
				t.Fatal("the overload caused no refusals")
			}
			if test.state.runController(&controller, test.duration); controller.isSaturated() != test.isSaturated {
				t.Errorf("isSaturated = %t, expected %t", !test.isSaturated, test.isSaturated)
			}
		})
	}
}
