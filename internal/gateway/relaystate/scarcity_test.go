package relaystate_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

func TestScarcityExcusesOnlyProvenRelays(t *testing.T) {
	for _, test := range []struct{ isScarce, isProven, isExcluded bool }{{true, true, false}, {true, false, true}, {false, true, true}} {
		c := newTestCell(4*wire.Mbit, 8)
		c.SetCapacityScarce(test.isScarce)
		c.runFor(10*time.Second, func() {
			for index := 0; index < len(c.users) && test.isProven; index++ {
				c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: 10})
			}
		})
		for _, user := range c.users {
			c.relays[0].ReportFailure(c.now, user)
		}
		if isExcluded := c.relays[0].GetSnapshot(c.now).Excluded; isExcluded != test.isExcluded {
			t.Errorf("isExcluded = %t for %+v", isExcluded, test)
		}
	}
}
