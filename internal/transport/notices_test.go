package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestLaggingGatewayStillSuspectsPaths(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	gateway := pair.gateway.session
	path := gateway.paths[0]
	for end := pair.now.Add(unprovenNoticeAge); path.IsHealthy(); pair.now = pair.now.Add(10 * time.Millisecond) {
		if pair.now > end {
			t.Fatalf("a path without confirmations is still healthy after %v", unprovenNoticeAge)
		}
		// Other paths and sessions keep confirming, late.
		gateway.Resources.inputLag, gateway.lastConfirmAt = inputLag{lag: 2 * lagThreshold, intervalEnd: pair.now}, pair.now
		gateway.Advance(pair.now)
	}
}

func TestPeerTimeConvertsToALowerBound(t *testing.T) {
	const clockOffset, oneWayDelay = 40 * time.Hour, 50 * time.Millisecond
	var peer peerState
	start := machine.Time(time.Hour)
	peer.addClockSample(start, wire.Ticks((clockOffset+oneWayDelay)/wire.TickDuration))
	peer.addClockSample(start.Add(5*time.Second), wire.Ticks((clockOffset+5*time.Second)/wire.TickDuration))
	sentAt := start.Add(6 * time.Second)
	actual := peer.convertToLocalTime(sentAt.Add(7*time.Second), convertToTicks(sentAt.Add(clockOffset)))
	if difference := sentAt.Sub(actual); difference < 0 || difference > 2*oneWayDelay {
		t.Errorf("the bound is %v before the send time, expected 0 to %v", difference, 2*oneWayDelay)
	}
}

func TestNoticesOfManyOverdueFlowsFitOnePacket(t *testing.T) {
	const age = 5 * time.Second
	pair := newTestPair(t)
	gateway := pair.gateway.session
	for index := range MaxFlowCount {
		flow := newFlow(gateway.Counters)
		gateway.insertFlow(flow, wire.FlowID(1<<31+index))
		flow.reason, flow.isClosed, flow.endedAt = wire.ReasonStalled, true, pair.now.Add(-age)
	}
	for index := range 2 * MaxPathCount {
		gateway.closingPaths = append(gateway.closingPaths, closingPath{wire.PathID(1<<31 + index), pair.now.Add(-age)})
	}
	encoded := gateway.encodeNotices(pair.now)
	reader := wire.NewReader(encoded)
	var last wire.Notice
	for range reader.ReadUint(1) {
		last = reader.ReadNotice()
	}
	if expected := (wire.Notice{Kind: wire.NoticeUnlisted, Age: age}); len(encoded) > maxNoticesSize || reader.Len() > 0 || last != expected {
		t.Errorf("%d bytes end with %+v, expected at most %d and %+v", len(encoded), last, maxNoticesSize, expected)
	}
}
