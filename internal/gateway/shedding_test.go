package gateway

import (
	"math/rand/v2"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func countPicks(pickCell func(machine.Time, *rand.Rand) wire.GatewayID) map[wire.GatewayID]int {
	counts, random := map[wire.GatewayID]int{}, rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		counts[pickCell(0, random)]++
	}
	return counts
}

func (s *loadShedder) pickForBusyUser(now machine.Time, random *rand.Rand) wire.GatewayID {
	return s.pickSpareCell(now, true, random)
}

func TestUsersMoveOnlyToCellsWithSpareCapacity(t *testing.T) {
	var shedder loadShedder
	shedder.setCells(0, discovery.CellSummary{Gateway: 1, Pressure: 0.6}, []discovery.CellSummary{
		{Gateway: 1, Capacity: 1}, {Gateway: 2, Capacity: 1, Pressure: 0.1}, {Gateway: 3, Capacity: 1, Pressure: 0.5},
		{Gateway: 4, Capacity: 1, Draining: true}, {Gateway: 5},
	})
	if counts := countPicks(shedder.pickForBusyUser); len(counts) != 2 || counts[2] == 0 || counts[0] < 800 {
		t.Errorf("picks by gateway are %v, expected a few of gateway 2 and otherwise none", counts)
	}
}

func TestSheddingNeedsAMajorityOfSpareCells(t *testing.T) {
	cells := []discovery.CellSummary{{Gateway: 1, Capacity: 1, Pressure: 0.6}, {Gateway: 2, Capacity: 1}, {Gateway: 3, Capacity: 1, Pressure: 0.5}}
	for cellCount, expected := range map[int]bool{1: false, 2: true, 3: false} {
		var shedder loadShedder
		if shedder.setCells(0, cells[0], cells[:cellCount]); shedder.canShed(0) != expected {
			t.Errorf("canShed = %v with %d cells, expected %v", !expected, cellCount, expected)
		}
	}
}

func TestImpairedCellShedsAllBusyUsersAndGetsNone(t *testing.T) {
	cells := []discovery.CellSummary{
		{Gateway: 1, Capacity: 1, Pressure: 0.2, Impaired: true}, {Gateway: 2, Capacity: 1, Pressure: 0.05}, {Gateway: 3, Capacity: 1, Impaired: true},
	}
	var shedder loadShedder
	shedder.setCells(0, cells[0], cells[:2])
	if counts := countPicks(shedder.pickForBusyUser); counts[2] != 1000 || shedder.idleShare != 0 {
		t.Errorf("picks by gateway are %v and idleShare = %v, expected only gateway 2 and 0", counts, shedder.idleShare)
	}
	shedder.setCells(0, cells[1], cells)
	if counts := countPicks(shedder.pickOpenCell); counts[0] != 1000 || !shedder.isBusy(3) {
		t.Errorf("picks by gateway are %v and isBusy(3) = %v, expected no move to an impaired cell", counts, shedder.isBusy(3))
	}
}

func TestIdleUsersLeaveAnImpairedCellOnlyForAHealthyOne(t *testing.T) {
	for _, isOtherImpaired := range []bool{false, true} {
		cells := []discovery.CellSummary{{Gateway: 1, Capacity: 1, Pressure: 0.4, Impaired: true}, {Gateway: 2, Capacity: 1, Impaired: isOtherImpaired}}
		var shedder loadShedder
		if shedder.setCells(0, cells[0], cells); shedder.busyShare == 0 || (shedder.idleShare == 0) != isOtherImpaired {
			t.Errorf("isOtherImpaired = %v: busyShare = %v, idleShare = %v", isOtherImpaired, shedder.busyShare, shedder.idleShare)
		}
	}
}
