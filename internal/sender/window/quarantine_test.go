package window

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

func TestQuarantineForgetsOnlyRelaysThatDoNotReturn(t *testing.T) {
	const returningRelay, maxExpectedCount = wire.RelayID(0), 6
	var table RelayTable
	now := machine.Time(time.Hour)
	for relay := wire.RelayID(1); relay < 1000; relay++ {
		now = now.Add(time.Minute)
		table.addEviction(now, 1, relay, wire.PathDead, true)
		if !table.getRecord(now, returningRelay).isQuarantined(now.Add(-2*time.Minute), initialQuarantine) {
			table.addEviction(now, 1, returningRelay, wire.PathBlackhole, false)
		}
	}
	if count := table.findRecord(returningRelay).doublingCount; len(table.records) > maxExpectedCount || count != maxQuarantineDoublings {
		t.Errorf("%d records and %d doublings, expected at most %d and exactly %d", len(table.records), count, maxExpectedCount, maxQuarantineDoublings)
	}
}

func TestTableKeepsOnlyTheIDsOfExpiredRecords(t *testing.T) {
	var table RelayTable
	now := machine.Time(time.Hour)
	for relay := range wire.RelayID(maxUsedRelayCount + 1) {
		now = now.Add(time.Minute)
		budget := &table.getRecord(now, relay).budget
		if *budget != (transport.RelayBudget{}) {
			t.Fatalf("the budget of new relay %d is %+v, expected the zero value", relay, *budget)
		}
		budget.TakeHandshake(now, 200)
	}
	if len(table.records) != 1 {
		t.Errorf("the table has %d records, expected 1", len(table.records))
	}
	for relay := range wire.RelayID(maxUsedRelayCount) {
		if actual, expected := table.getRecord(now, relay).budget, transport.NewExpiredRelayBudget(); actual != expected {
			t.Fatalf("the budget of relay %d is %+v, expected %+v", relay, actual, expected)
		}
	}
}

func TestQuarantineFollowsARelayToAnotherCell(t *testing.T) {
	now := machine.Time(time.Hour)
	for reason, expected := range map[wire.PathCloseReason]bool{wire.PathBlackhole: true, wire.PathDead: true, wire.PathDetached: false} {
		w := New(Config{Policy: Adaptive{}, Relays: &RelayTable{}}, 2)
		w.Relays.addEviction(now, 1, 7, reason, false)
		if actual := w.isQuarantined(now.Add(time.Second), 7); actual != expected {
			t.Errorf("%v: isQuarantined = %t, expected %t", reason, actual, expected)
		}
	}
}
