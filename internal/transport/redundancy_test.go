package transport

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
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
	flow.session.takeRedundancy(pair.now, maxRedundancyBytes-4*stream.SymbolSize)
	if count := flow.countRepairSymbols(pair.now, 44); count != 4 {
		t.Errorf("%d repair symbols are planned, but the budget pays for 4", count)
	}
}

func TestFirstResponseAfterATLSHandshakeIsAnInitialExchange(t *testing.T) {
	for _, test := range []struct {
		name          string
		messageStarts []wire.Offset
		expected      bool
	}{
		{"first message", []wire.Offset{0}, true},
		{"after a handshake and session tickets", []wire.Offset{0, 4500, 5000}, true},
		{"after a response", []wire.Offset{0, 4500, 30_000}, false},
		{"after many small messages", []wire.Offset{0, 10, 20, 30, 40}, false},
	} {
		flow := &Flow{session: &Session{traits: &gatewayTraits}, receive: receiveSide{lastDataAt: 1}}
		for _, start := range test.messageStarts {
			flow.startMessage(start)
		}
		if flow.isInitialExchange() != test.expected {
			t.Errorf("%s: isInitialExchange = %t, expected %t", test.name, !test.expected, test.expected)
		}
	}
}

func TestSenderSendsFewerCopiesAfterARefusal(t *testing.T) {
	pair := newTestPair(t)
	session := pair.sender.session
	initial, later := &Flow{session: session}, &Flow{session: session}
	initial.startMessage(0)
	expectCopyCounts := func(now machine.Time, expectedInitial, expectedLater int) {
		t.Helper()
		if initialCount, laterCount := initial.getCopyCount(now), later.getCopyCount(now); initialCount != expectedInitial || laterCount != expectedLater {
			t.Errorf("%d and %d copies, expected %d and %d", initialCount, laterCount, expectedInitial, expectedLater)
		}
	}
	expectCopyCounts(pair.now, 2, 1)
	(&Flow{session: session}).handlePeerReset(pair.now, wire.ReasonOverloaded)
	expectCopyCounts(pair.now, 1, 0)
	expectCopyCounts(pair.now.Add(stallTimeout), 2, 1)
}
