package registry

import "testing"

func TestImpairedCellAttractsNoRelays(t *testing.T) {
	view := &cellView{shares: shares{demand: 0.25, load: 0.2, relays: 0.25, capacity: 0.18}, regionPool: &cellPool{}}
	healthyWeight := view.getBalanceWeight()
	view.summary.Impaired = true
	if impairedWeight := view.getBalanceWeight(); healthyWeight <= 1 || impairedWeight >= 1 {
		t.Errorf("healthyWeight = %v and impairedWeight = %v, expected above and below 1", healthyWeight, impairedWeight)
	}
}
