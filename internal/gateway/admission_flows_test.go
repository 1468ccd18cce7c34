package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// crowdModel is a saturated cell of 100 relays that sends 80 Mbit/s. Each admitted flow sends 100 kB at once, and old flows get the rest.
type crowdModel struct {
	controller overloadController
	now        machine.Time
	demand     cellDemand
	users      [400]openAttempt
	random     *rand.Rand
	dataRate   wire.Rate
}

func newCrowdModel(seed uint64, demand cellDemand) *crowdModel {
	model := &crowdModel{now: machine.Time(time.Hour), demand: demand, dataRate: 80 * wire.Mbit, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range model.users {
		model.users[index] = openAttempt{account: &openAccount{}, userBytes: 100_000}
	}
	return model
}

// openFlows returns how many of the user's flowCount simultaneous opens are refused.
func (m *crowdModel) openFlows(userIndex, flowCount int) (refusedCount int) {
	for range flowCount {
		if m.controller.admitFlow(m.now, m.users[userIndex]) {
			m.demand.youngBytes += 100_000
		} else {
			refusedCount++
		}
	}
	return refusedCount
}

// runSteps calls step once per update.
func (m *crowdModel) runSteps(duration time.Duration, step func()) {
	for range duration / relaystate.UpdateInterval {
		m.now = m.now.Add(relaystate.UpdateInterval)
		step()
		m.demand.dataBytes += int64(m.dataRate.GetByteCount(relaystate.UpdateInterval))
		totals := relaystate.Totals{Capacity: 100 * wire.Mbit, Load: 90 * wire.Mbit, RelayCount: 100}
		m.controller.update(totals, Status{demand: m.demand, activeSessionCount: len(m.users)}, false)
	}
}

// loadHeavyPages lets one of the first 10 users open 20 flows, which is 64 Mbit/s if it runs in each step.
func (m *crowdModel) loadHeavyPages() int {
	index := m.random.IntN(10)
	m.users[index].userBytes = 20 << 20
	return m.openFlows(index, 20)
}

var slowResponses = cellDemand{backloggedCount: 200, responseCount: 100, responseRate: 40 * wire.Mbit}

func TestSaturatedCellRefusesOnlyBurstsOfHeaviestUsers(t *testing.T) {
	for seed := range uint64(20) {
		model := newCrowdModel(seed, slowResponses)
		model.users[10].userBytes = 20 << 20
		var stepCount, heavyCount, lightCount, isolatedCount int
		step := func() {
			heavyCount += model.loadHeavyPages()
			lightCount += model.openFlows(11+model.random.IntN(389), 4)
			if stepCount++; stepCount%12 == 0 {
				isolatedCount += model.openFlows(10, 1)
			}
		}
		model.runSteps(time.Minute, step)
		startBytes := model.demand.youngBytes
		model.runSteps(time.Minute, step)
		youngRate := wire.ComputeRate(model.demand.youngBytes-startBytes, time.Minute)
		if heavyCount == 0 || lightCount > 0 || isolatedCount > 0 || youngRate < 28*wire.Mbit || youngRate > 40*wire.Mbit {
			t.Errorf("seed %d: refused %d heavy, %d light and %d isolated opens, and young flows had %d Mbit/s; expected only heavy ones and 28 to 40",
				seed, heavyCount, lightCount, isolatedCount, youngRate/wire.Mbit)
		}
	}
}

func TestBacklogOfTransfersRefusesNoShortFlow(t *testing.T) {
	model, refusedCount := newCrowdModel(1, cellDemand{backloggedCount: 200}), 0
	model.runSteps(time.Minute, func() { refusedCount += model.loadHeavyPages() })
	if !model.controller.isSaturated() || refusedCount > 0 {
		t.Errorf("isSaturated = %t and %d refusals, expected saturation and none", model.controller.isSaturated(), refusedCount)
	}
}

func TestRetriesGainOneOpenPerLockout(t *testing.T) {
	model := newCrowdModel(1, cellDemand{backloggedCount: 400})
	model.runSteps(10*time.Second, func() {})
	model.users[0].unfinishedCount = maxUnfinishedCount
	admittedCount := 0
	model.runSteps(6*maxLockout, func() { admittedCount += 5 - model.openFlows(0, 5) })
	if admittedCount != 6 {
		t.Errorf("a user with unfinished flows got %d opens in 6 lockouts, expected 6", admittedCount)
	}
}

func TestBacklogOfShortMessagesLimitsIsolatedOpens(t *testing.T) {
	for shortCount, isLimited := range map[int]bool{100: false, 400: true} {
		demand := slowResponses
		demand.shortCount = shortCount
		model, refusedCount, userIndex := newCrowdModel(1, demand), 0, 0
		model.runSteps(time.Minute, func() {
			for range 20 {
				userIndex = (userIndex + 1) % len(model.users)
				refusedCount += model.openFlows(userIndex, 1)
			}
		})
		if isLimited && refusedCount < 2400 || !isLimited && refusedCount > 0 {
			t.Errorf("%d of 4,800 isolated opens were refused with shortCount = %d", refusedCount, shortCount)
		}
	}
}

func TestRefusalsEndWhenTheRelaysReturn(t *testing.T) {
	model, refusedCount := newCrowdModel(1, slowResponses), 0
	model.dataRate = 20 * wire.Mbit
	step := func() { refusedCount += model.loadHeavyPages() }
	if model.runSteps(time.Minute, step); refusedCount == 0 {
		t.Fatal("no open was refused while the relays were gone")
	}
	// The waiting responses are still on the old relays, and as slow as before.
	model.dataRate = 120 * wire.Mbit
	model.runSteps(5*time.Second, step)
	refusedCount = 0
	if model.runSteps(3*time.Second, step); refusedCount > 0 {
		t.Errorf("%d opens were refused 5 to 8 s after the relays' return", refusedCount)
	}
}

func TestRequestAfterARefusedPageIsAdmitted(t *testing.T) {
	model := newCrowdModel(1, slowResponses)
	model.runSteps(time.Minute, func() { model.loadHeavyPages() })
	model.users[10].userBytes = 200 << 20
	for range 20 {
		if refusedCount := model.openFlows(10, 100); refusedCount < 50 {
			t.Fatalf("%d of a page's 100 opens were refused, expected at least 50", refusedCount)
		}
		model.runSteps(500*time.Millisecond, func() { model.openFlows(0, 100) })
		if model.openFlows(10, 1) != 0 {
			t.Fatal("a single open was refused 500 ms after a page")
		}
		model.runSteps(6*time.Second, func() { model.openFlows(0, 100) })
	}
}
