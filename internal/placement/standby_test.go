package placement

import "testing"

func TestStandbyPrefersAHealthyCellOnAnotherMachine(t *testing.T) {
	primary := Cell{Gateway: 1, Host: 1, Weight: 1}
	neighbor, remote, slow := Cell{Gateway: 2, Host: 1, Weight: 1}, Cell{Gateway: 3, Host: 2, Weight: 1}, Cell{Gateway: 4, Host: 2}
	for expected, cells := range map[Standbys][]Cell{{3, 2}: {slow, neighbor, remote}, {2, 4}: {slow, neighbor}, {4, 0}: {slow}, {}: nil} {
		if actual := OrderStandbys(primary, cells); actual != expected {
			t.Errorf("OrderStandbys = %v, expected %v", actual, expected)
		}
	}
}
