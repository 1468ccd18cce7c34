package registry

import "testing"

func TestImpairedCellAttractsNoRelays(t *testing.T) {
	view := &cellView{demandShare: 0.25, loadShare: 0.2, relayShare: 0.25, capacityShare: 0.18}
	healthyWeight := getBalanceWeight(view)
	view.summary.Impaired = true
	if impairedWeight := getBalanceWeight(view); healthyWeight <= 1 || impairedWeight >= 1 {
		t.Errorf("healthyWeight = %v and impairedWeight = %v, expected above and below 1", healthyWeight, impairedWeight)
	}
}
