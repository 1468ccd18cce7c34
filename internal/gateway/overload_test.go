package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relaystate"
	"lirra.example/lirra/internal/wire"
)

// cellModel finishes 400 flows per second, and counts each unfinished one as a backlogged session.
type cellModel struct {
	controller overloadController
	now        machine.Time
	backlog    int
}

// offerFlows offers openRate flows per second for duration and returns how many were refused.
func (m *cellModel) offerFlows(openRate int, duration time.Duration) (refusedCount int) {
	for range duration / relaystate.UpdateInterval {
		m.now = m.now.Add(relaystate.UpdateInterval)
		for range openRate / 4 {
			if m.controller.admit(m.now, false) {
				m.backlog++
			} else {
				refusedCount++
			}
		}
		m.backlog = max(m.backlog-100, 0)
		m.controller.update(relaystate.Totals{Capacity: 1000 * wire.Mbit, Load: 900 * wire.Mbit, RelayCount: 1000}, m.backlog)
	}
	return refusedCount
}

func TestOverloadControllerRefusesOnlySustainedExcess(t *testing.T) {
	model := &cellModel{now: machine.Time(time.Hour)}
	if refusedCount := model.offerFlows(240, time.Minute) + model.offerFlows(1600, time.Second) + model.offerFlows(240, time.Minute); refusedCount > 0 {
		t.Errorf("a burst of one second caused %d refusals", refusedCount)
	}
	if model.offerFlows(800, time.Minute); model.backlog < 300 || model.backlog > 1500 {
		t.Errorf("the backlog after a minute of overload is %d, expected 300 to 1,500", model.backlog)
	}
	model.offerFlows(240, 5*time.Second)
	if refusedCount := model.offerFlows(240, time.Minute); refusedCount > 0 || model.controller.isSaturated() {
		t.Errorf("%d refusals later than 5 s after the overload", refusedCount)
	}
}

func TestSpareCellsPostponeRefusals(t *testing.T) {
	for _, spareCells := range [][]wire.GatewayID{nil, {2}} {
		model := &cellModel{now: machine.Time(time.Hour), backlog: 1000}
		model.controller.spareCells = spareCells
		if refusedCount := model.offerFlows(400, 20*time.Second); (refusedCount == 0) != (spareCells != nil) {
			t.Errorf("%d early refusals with %d spare cells", refusedCount, len(spareCells))
		}
		if spareCells != nil && model.offerFlows(400, 20*time.Second) == 0 {
			t.Error("a backlog that no move reduced caused no refusal")
		}
	}
}

func TestUsersMoveOnlyToCellsWithSpareCapacity(t *testing.T) {
	controller, random := &overloadController{pressure: 0.6}, rand.New(rand.NewPCG(1, 1))
	controller.setCells(1, []discovery.CellSummary{
		{Gateway: 1, Capacity: 1}, {Gateway: 2, Capacity: 1, Pressure: 0.1}, {Gateway: 3, Capacity: 1, Pressure: 0.5},
		{Gateway: 4, Capacity: 1, Draining: true}, {Gateway: 5},
	})
	counts := map[wire.GatewayID]int{}
	for range 1000 {
		counts[controller.pickSpareCell(random)]++
	}
	if len(counts) != 2 || counts[2] == 0 || counts[0] < 800 {
		t.Errorf("picks by gateway are %v, expected a few of gateway 2 and otherwise none", counts)
	}
}
