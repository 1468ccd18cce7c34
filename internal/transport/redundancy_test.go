package transport

import (
	"testing"

	"lirra.example/lirra/internal/transport/stream"
)

func TestOnlyShortResponsesKeepRepairSymbolsWhenCapacityIsScarce(t *testing.T) {
	for _, test := range []struct {
		name                string
		isGateway, isScarce bool
		size, expectedCount int
	}{
		{"short response", true, false, 50_000, 11},
		{"short response, scarce capacity", true, true, 50_000, 3},
		{"long response", true, false, 70_000, 10},
		{"long response, scarce capacity", true, true, 70_000, 0},
		{"response of one packet", true, false, 500, 0},
		{"request", false, false, 50_000, 8},
	} {
		pair := newTestPair(t)
		flow := &Flow{session: pair.sender.session}
		if test.isGateway {
			flow.session = pair.gateway.session
		}
		flow.session.Resources.IsCapacityScarce = test.isScarce
		if _, err := flow.send.buffer.Fill(flow.session.Resources.pool, test.size, &endlessSocket{isSource: true}); err != nil {
			t.Fatal(err)
		}
		if count := flow.countRepairSymbols(pair.now, countSegments(test.size)); count != test.expectedCount {
			t.Errorf("%s: %d repair symbols, expected %d", test.name, count, test.expectedCount)
		}
	}
}

func TestPlannedRepairSymbolsFitTheBudget(t *testing.T) {
	pair := newTestPair(t)
	flow := &Flow{session: pair.gateway.session}
	flow.session.takeRedundancy(pair.now, maxRedundancyBytes-repairReserveBytes-4*stream.SymbolSize)
	if count := flow.countRepairSymbols(pair.now, 44); count != 4 {
		t.Errorf("%d repair symbols are planned, but the budget pays for 4", count)
	}
}
