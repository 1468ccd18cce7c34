package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

// visitRecord holds what a sender with idle paths has sent in one run.
type visitRecord struct {
	pollCount, refreshCount int
	longestGap              time.Duration
	lowestCredit            float64
}

// recordingAttacher has relays that are always attached.
type recordingAttacher struct {
	end           *testEnd
	recordRequest func(path *Path)
}

func (a recordingAttacher) SendAttaching(_ machine.Time, path *Path, packet []byte, _ bool) {
	a.end.Send(path.Address, packet)
}
func (a recordingAttacher) CountAttachedPaths() int   { return len(a.end.session.paths) }
func (a recordingAttacher) RequestReceipt(path *Path) { a.recordRequest(path) }

// recordVisits runs a session of pathCount paths, and records the minute that follows its start.
func recordVisits(t *testing.T, pathCount int, isGatewaySilent bool) (record visitRecord) {
	pair := newIdlePair(t)
	sender, visitTimes := pair.sender.session.role.(*SenderSession), map[*Path]machine.Time{}
	visit := func(path *Path) {
		if previous := visitTimes[path]; previous != 0 {
			record.longestGap = max(record.longestGap, pair.now.Sub(previous))
		}
		visitTimes[path] = pair.now
	}
	sender.SetAttacher(recordingAttacher{&pair.sender, func(path *Path) {
		record.refreshCount++
		visit(path)
	}})
	observe := func(datagram []byte) {
		record.pollCount++
		record.lowestCredit = min(record.lowestCredit, sender.loop.credit.get(pair.now))
		visit(sender.findPathByShortID(readShortPathID(datagram)))
	}
	for len(sender.paths) < pathCount {
		sender.AddPath(pair.now, 1, relayAddress, 0, &RelayBudget{})
		pair.runSteps(20, observe)
	}
	pair.runSteps(5000, observe)
	record = visitRecord{lowestCredit: maxCredit}
	for range time.Minute / time.Millisecond {
		if isGatewaySilent {
			pair.now = pair.now.Add(time.Millisecond)
			sender.Advance(pair.now)
		} else {
			pair.runSteps(1, observe)
		}
	}
	for _, path := range sender.paths {
		visit(path)
	}
	return record
}

func TestLargeWindowKeepsItsNATMappingsWithFewPolls(t *testing.T) {
	const natTimeout = 20 * time.Second
	for _, test := range []struct{ pathCount, maxPollCount int }{{3, 31}, {10, 33}, {11, 33}, {24, 33}, {36, 33}, {MaxPathCount, 80}} {
		record := recordVisits(t, test.pathCount, false)
		visitLimit := max(test.pathCount, polledPathCount) * 4
		if record.longestGap >= natTimeout || record.pollCount > test.maxPollCount || record.pollCount+record.refreshCount > visitLimit ||
			record.lowestCredit < lowCredit || test.pathCount <= polledPathCount && record.refreshCount > 0 {
			t.Errorf("%+v: %+v, expected gaps below %v, at most %d visits and a high credit", test, record, natTimeout, visitLimit)
		}
	}
}

func TestRefreshesStopInAnOutage(t *testing.T) {
	if record := recordVisits(t, MaxPathCount, true); record.refreshCount > maxCredit-minRefreshCredit+3 {
		t.Errorf("%d refreshes without any reply to a poll, expected only those before the outage", record.refreshCount)
	}
}
