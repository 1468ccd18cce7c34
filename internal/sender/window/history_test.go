package window

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

func TestHistoryKeepsOnlyTheIDsOfExpiredBudgets(t *testing.T) {
	const relayCount = 2 * maxHistoryLength
	var history History
	now := machine.Time(time.Hour)
	isUnproven := func(relay wire.RelayID) bool { return relay%2 == 0 }
	for relay := range wire.RelayID(relayCount + 1) {
		now = now.Add(time.Minute)
		if budget := history.getBudget(now, relay); *budget != (transport.ProbeBudget{}) {
			t.Fatalf("the budget of new relay %d is %+v, expected the zero value", relay, *budget)
		} else if isUnproven(relay) {
			budget.TakeHandshake(now, 200)
		}
	}
	if len(history.entries) != 1 {
		t.Errorf("the history has %d budgets, expected 1", len(history.entries))
	}
	for relay := range wire.RelayID(relayCount) {
		if actual, expected := *history.getBudget(now, relay), *transport.NewExpiredProbeBudget(now, isUnproven(relay)); actual != expected {
			t.Fatalf("the budget of relay %d is %+v, expected %+v", relay, actual, expected)
		}
	}
}
