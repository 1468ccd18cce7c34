package transport

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

// startResponses opens one flow per size, and lets all origins answer at the same instant.
func startResponses(t *testing.T, sizes ...int) *scriptedSession {
	s := newScriptedSession(t, nil)
	for range sizes {
		s.openFlow(wire.NetworkTCP)
	}
	s.runFor(time.Second, 0)
	for index, flow := range s.flows {
		flow.sockets[0].roomBytes, flow.sockets[1].availableBytes = sizes[index], sizes[index]
		flow.acceptOpen(s.now)
	}
	s.gateway.session.flows.Advance(s.now)
	return s
}

func TestResponsesFinishOneAfterAnother(t *testing.T) {
	const size = 200_000
	s := startResponses(t, size, size, size, size)
	isComplete := func(flow *scriptedFlow) bool { return flow.sockets[0].writtenBytes == size }
	for deadline := s.now.Add(time.Second); !slices.ContainsFunc(s.flows, isComplete); s.runFor(time.Millisecond, 0) {
		if s.now > deadline {
			t.Fatal("no response was complete after 1 s")
		}
	}
	totalBytes := 0
	for _, flow := range s.flows {
		totalBytes += flow.sockets[0].writtenBytes
	}
	if totalBytes > 2*size {
		t.Errorf("%d bytes had arrived when the first response was complete, expected at most %d", totalBytes, 2*size)
	}
}

func TestResponseYieldsItsTurnToAnOverdueFlow(t *testing.T) {
	s := startResponses(t, 200_000, 200_000)
	scheduler := &s.gateway.session.scheduler
	for wait, expected := range map[time.Duration]bool{maxBulkWait - time.Millisecond: true, maxBulkWait: false} {
		if keepsTurn := s.gateway.session.keepsTurn(s.now.Add(wait), scheduler.bulkQueue.GetHead()); keepsTurn != expected {
			t.Errorf("keepsTurn = %t after the next flow has waited for %v, expected %t", keepsTurn, wait, expected)
		}
	}
}

// runUntilTransfers advances s until each of its first count flows has sent more than a response.
func (s *scriptedSession) runUntilTransfers(count int) {
	isResponse := func(flow *scriptedFlow) bool { return isResponseSize(flow.ends[1]) }
	for deadline := s.now.Add(5 * time.Second); slices.ContainsFunc(s.flows[:count], isResponse); s.runFor(time.Millisecond, 0) {
		if s.now > deadline {
			s.t.Fatalf("%d downloads did not exceed the size of a response within 5 s", count)
		}
	}
}

func TestTransfersNeitherKeepTheirTurnNorCountAsResponses(t *testing.T) {
	s := startResponses(t, 1<<30, 1<<30, 1<<30)
	s.runUntilTransfers(3)
	scheduler := &s.gateway.session.scheduler
	if count := scheduler.bulkQueue.Len(); count != 3 {
		t.Fatalf("%d transfers wait, expected 3", count)
	}
	if s.gateway.session.keepsTurn(s.now, scheduler.bulkQueue.GetHead()) {
		t.Error("a transfer keeps its turn")
	}
	if count := scheduler.countWaitingResponses(); count != 0 {
		t.Errorf("%d responses wait, expected 0", count)
	}
}

func TestInitialResponseHasNoRepairSymbolsWhileManyOthersWait(t *testing.T) {
	for count, expected := range map[int]bool{maxProtectedResponses: true, maxProtectedResponses + 1: false} {
		s := startResponses(t, slices.Repeat([]int{50_000}, count)...)
		if isRepairable := s.gateway.session.isRepairable(s.now, s.flows[0].ends[1]); isRepairable != expected {
			t.Errorf("isRepairable = %t with %d waiting responses, expected %t", isRepairable, count, expected)
		}
	}
}

func TestOnlyOneRecentShortMessageIsABriefBacklog(t *testing.T) {
	for _, test := range []struct {
		sizes    []int
		wait     time.Duration
		expected bool
	}{
		{[]int{50_000}, 500 * time.Millisecond, true},
		{[]int{50_000}, 2 * time.Second, false},
		{[]int{50_000, 50_000}, 0, false},
		{[]int{200_000}, 0, false},
	} {
		s := startResponses(t, test.sizes...)
		if isBrief := s.gateway.session.IsBacklogBrief(s.now.Add(test.wait)); isBrief != test.expected {
			t.Errorf("IsBacklogBrief = %t for responses of %v bytes after %v, expected %t", isBrief, test.sizes, test.wait, test.expected)
		}
	}
}
