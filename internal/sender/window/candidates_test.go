package window

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
)

// recordingDirectory keeps the callback of each lookup.
type recordingDirectory struct {
	discovery.Directory
	callbacks []func(machine.Time, discovery.LookupResponse, error)
}

func (d *recordingDirectory) Lookup(_ discovery.LookupRequest, done func(machine.Time, discovery.LookupResponse, error)) {
	d.callbacks = append(d.callbacks, done)
}

const firstPollTime = machine.Time(time.Hour)

// newPollingWindow returns a window whose first lookup found no relay, and whose polls start at firstPollTime.
func newPollingWindow() (*Window, *recordingDirectory) {
	directory, failoverAt := &recordingDirectory{}, firstPollTime.Add(-minRelayArrivalDelay)
	w := New(Config{
		Directory: directory, Policy: Adaptive{}, NAT: &NAT{}, LookupBackoff: &LookupBackoff{}, SignalRTT: &SignalRTT{},
		Random: rand.New(rand.NewPCG(1, 1)), Counters: &Counters{}, Relays: &RelayTable{},
	}, 1)
	w.reconnect.since, w.cache.answeredAt = failoverAt, failoverAt
	w.ExpectRelays(failoverAt)
	return w, directory
}

func buildLookupResponse(candidateCount int) discovery.LookupResponse {
	return discovery.LookupResponse{Candidates: make([]discovery.Candidate, candidateCount)}
}

// A restricted path repeats a lost large probe only after 11 s, and the waiting flows overload the first relays to arrive.
func TestPollingContinuesUntilTheWindowIsFullAndDelivers(t *testing.T) {
	baseSize := Adaptive{}.GetSize().Base
	for memberCount := range baseSize + 1 {
		for _, reconnectSince := range []machine.Time{0, firstPollTime} {
			w, directory := newPollingWindow()
			w.members, w.reconnect.since = make([]*member, memberCount), reconnectSince
			w.advanceLookups(firstPollTime)
			if isPolling := len(directory.callbacks) > 0; isPolling != (memberCount < baseSize || reconnectSince != 0) {
				t.Errorf("polling = %t with %d members and reconnectSince = %d", isPolling, memberCount, reconnectSince)
			}
		}
	}
}

func TestPollsAreBoundedAndSkipLargeCells(t *testing.T) {
	for candidateCount, expectedCount := range map[int]int{0: 12, largeBatchSize: 1} {
		w, directory := newPollingWindow()
		answeredCount := 0
		for now := w.cache.failoverAt; now < firstPollTime.Add(time.Minute); now = now.Add(100 * time.Millisecond) {
			for w.advanceLookups(now); answeredCount < len(directory.callbacks); answeredCount++ {
				directory.callbacks[answeredCount](now, buildLookupResponse(candidateCount), nil)
			}
		}
		if answeredCount != expectedCount {
			t.Errorf("%d polls with %d candidates, expected %d", answeredCount, candidateCount, expectedCount)
		}
	}
}

func TestPollDoesNotWaitForAnOverdueLookup(t *testing.T) {
	for rtt, expectedCount := range map[time.Duration]int{10 * time.Millisecond: 2, time.Second: 1} {
		w, directory := newPollingWindow()
		w.SignalRTT.AddSample(firstPollTime, firstPollTime.Add(-rtt))
		w.advanceLookups(firstPollTime)
		w.advanceLookups(firstPollTime.Add(pollInterval))
		if len(directory.callbacks) != expectedCount {
			t.Errorf("%d polls at a round-trip time of %v, expected %d", len(directory.callbacks), rtt, expectedCount)
		}
	}
}

func TestOverlappingPollsEndInAnyOrder(t *testing.T) {
	w, directory := newPollingWindow()
	now := firstPollTime
	for range 4 {
		now = w.advanceLookups(now)
	}
	for _, step := range []struct {
		lookupIndex, candidateCount int
		err                         error
		expectedCandidateCount      int
		isLookupExpected            bool
	}{
		{2, 9, nil, 9, true},
		{0, 1, nil, 9, true},
		{1, 0, os.ErrDeadlineExceeded, 9, true},
		{3, 18, nil, 18, false},
	} {
		directory.callbacks[step.lookupIndex](now, buildLookupResponse(step.candidateCount), step.err)
		if cache := &w.cache; len(cache.candidates) != step.expectedCandidateCount || cache.isLookingUp != step.isLookupExpected || cache.lastError != nil {
			t.Errorf("%+v: %d candidates, isLookingUp = %t, lastError = %v", step, len(cache.candidates), cache.isLookingUp, cache.lastError)
		}
	}
	if w.cache.lookups != (machine.TokenBucket{}) {
		t.Error("a poll used a token of lookupLimit")
	}
}
