package transport

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// readMessage makes the first flow of session read byteCount bytes.
func readMessage(now machine.Time, session *Session, byteCount int) *flows.Flow {
	flow := session.flows.Find(0)
	flow.Attach(now, &scriptedSocket{availableBytes: byteCount})
	flow.HandleSocketEvents(now, machine.Readable)
	for flow.GetMessageSize() < byteCount {
		for range countSegments(flow.CountUnsentBytes()) {
			flow.TakeSegment(wire.MaxSegmentSize)
		}
		flow.ReadSocket(now)
	}
	return flow
}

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
		pair := newIdlePair(t)
		session := pair.sender.session
		if test.isGateway {
			session = pair.gateway.session
		}
		session.Resources.IsCapacityScarce = test.isScarce
		if count := session.countRepairSymbols(pair.now, readMessage(pair.now, session, test.size), countSegments(test.size)); count != test.expectedCount {
			t.Errorf("%s: %d repair symbols, expected %d", test.name, count, test.expectedCount)
		}
	}
}

func TestPlannedRepairSymbolsFitTheBudget(t *testing.T) {
	pair := newIdlePair(t)
	session := pair.gateway.session
	session.scheduler.redundancy.addTokens(maxRedundancyBytes)
	session.takeRedundancy(pair.now, maxRedundancyBytes-4*stream.SymbolSize)
	if count := session.countRepairSymbols(pair.now, session.flows.Find(0), 44); count != 4 {
		t.Errorf("%d repair symbols are planned, but the budget pays for 4", count)
	}
}

func TestSenderSendsFewerCopiesAfterARefusal(t *testing.T) {
	pair := newIdlePair(t)
	session, later := pair.sender.session, flows.NewFlow(pair.now, wire.Target{}, nil, &flows.Counters{})
	initial := readMessage(pair.now, session, 1)
	session.flows.AddFlow(pair.now, later)
	expectCopyCounts := func(now machine.Time, expectedInitial, expectedLater int) {
		t.Helper()
		if initialCount, laterCount := session.getCopyCount(now, initial), session.getCopyCount(now, later); initialCount != expectedInitial || laterCount != expectedLater {
			t.Errorf("%d and %d copies, expected %d and %d", initialCount, laterCount, expectedInitial, expectedLater)
		}
	}
	expectCopyCounts(pair.now, 2, 1)
	session.flows.HandleState(pair.now, wire.FlowState{Flow: later.GetID(), Reason: wire.ReasonOverloaded})
	expectCopyCounts(pair.now, 1, 0)
	expectCopyCounts(pair.now.Add(flows.StallTimeout), 2, 1)
}
