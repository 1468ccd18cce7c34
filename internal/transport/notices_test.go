package transport

import (
	"slices"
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
		gateway.insertFlow(flow, 1<<31+wire.FlowID(index))
		flow.reason, flow.isClosed, flow.endedAt = wire.ReasonStalled, true, pair.now.Add(-age)
	}
	for index := range 2 * MaxPathCount {
		gateway.closingPaths = append(gateway.closingPaths, closingPath{1<<31 + wire.PathID(index), pair.now.Add(-age)})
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

// messageSocket produces one message.
type messageSocket struct {
	endlessSocket
	byteCount int
}

func (m *messageSocket) Read([][]byte) (int, error) { return m.byteCount, nil }

func TestRepairedTailEndsTheWait(t *testing.T) {
	const segmentCount = 2
	pair := newTestPair(t)
	pair.gateway.socket.isSource = false
	pair.runSteps(100, nil)
	flow := pair.gateway.session.flows[0]
	flow.socket = &messageSocket{byteCount: segmentCount * wire.MaxSegmentSize}
	flow.HandleSocketEvents(pair.now, machine.Readable)
	pair.gateway.session.Advance(pair.now)
	packetCount := 0
	pair.deliver(&pair.gateway, &pair.sender, func(datagram []byte) {
		if packetCount++; packetCount == segmentCount {
			datagram[len(datagram)-1]++
		}
	})
	pair.sender.session.Advance(pair.now)
	if waitingSince := pair.sender.session.flows[0].receive.waitingSince; pair.sender.socket.writtenBytes != segmentCount*wire.MaxSegmentSize || waitingSince != 0 {
		t.Errorf("written bytes = %d and waitingSince = %d, expected the whole message and 0", pair.sender.socket.writtenBytes, waitingSince)
	}
}

func TestNoPathServesAsLastResortWithoutLease(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	sender, now := pair.sender.session, pair.now.Add(dataLease)
	sender.paths[0].received.highestAt = now
	if count := len(sender.rankPaths(now, 1)); count != 0 {
		t.Errorf("%d paths may carry control frames, expected 0", count)
	}
}

// newIdlePair returns a session with one open flow that has carried no data.
func newIdlePair(t testing.TB) *testPair {
	pair := newTestPair(t)
	pair.gateway.socket.isSource = false
	pair.runSteps(100, nil)
	return pair
}

func buildNoticeAck(sendTime machine.Time, notices ...wire.Notice) []byte {
	frame := appendAckHeader(sendTime, nil)
	frame[len(frame)-1] = wire.AckHasNotices
	return append(frame, appendNotices([]byte{0}, notices...)...)
}

func TestNewGapsInLongIdleFlowsAreNotOverdue(t *testing.T) {
	pair := newIdlePair(t)
	for range 2 * maxListedFlowCount {
		pair.sender.session.AddFlow(pair.now, NewFlow(pair.now, wire.Target{Host: "origin.test", Port: 1}, &pair.sender, &Counters{}))
	}
	pair.runSteps(20_000, nil)
	for _, flow := range pair.sender.session.flows {
		pair.injectFrames(append(wire.AppendSegmentHeader(nil, wire.FrameStreamTail, flow.id, 1), 1))
	}
	gateway := pair.gateway.session
	gateway.Advance(pair.now)
	gateway.updateOverdueFlows(pair.now)
	if age := pair.now.Sub(gateway.overdue.unlistedSince); age != 0 {
		t.Errorf("the age of the unlisted flows is %v, expected 0", age)
	}
}

func TestNoticeOnCompleteUploadCausesNoScanOfAllFlows(t *testing.T) {
	pair := newIdlePair(t)
	pair.runSteps(20_000, nil)
	pair.injectFramesFrom(&pair.gateway, &pair.sender, buildNoticeAck(pair.now, wire.Notice{Kind: wire.NoticeDataAwaited, Age: stallTimeout}))
	if stallAt := pair.sender.session.stallAt; stallAt <= pair.now {
		t.Errorf("stallAt is %v in the past, expected a future time", pair.now.Sub(stallAt))
	}
}

func TestPeerTimeFollowsClockDriftAcrossTickOverflow(t *testing.T) {
	const oneWayDelay, duration = 50 * time.Millisecond, 14 * 24 * time.Hour
	for _, driftDivisor := range []time.Duration{-2000, 2000} {
		var peer peerState
		for elapsed := time.Hour; elapsed < duration; elapsed += maxKeepaliveInterval {
			echoAt := machine.Time(elapsed)
			peerTime, now := convertToTicks(echoAt.Add(elapsed/driftDivisor)), echoAt.Add(oneWayDelay)
			peer.addClockSample(now, peerTime-convertToTicks(echoAt.Add(-oneWayDelay)))
			if difference := echoAt.Sub(peer.convertToLocalTime(now, peerTime)); difference < 0 || difference > 2*oneWayDelay {
				t.Fatalf("after %v, the bound is %v before the send time, expected 0 to %v", elapsed, difference, 2*oneWayDelay)
			}
		}
	}
}

func TestOpenTimeoutIncludesTheWaitForASession(t *testing.T) {
	pair := newIdlePair(t)
	openedAt := pair.now.Add(-9 * time.Second)
	flow := NewFlow(openedAt, wire.Target{}, &pair.sender, &Counters{})
	pair.sender.session.AddFlow(pair.now, flow)
	flow.confirmState(1)
	if timeout := flow.getStallDeadline().Sub(openedAt); timeout != openTimeout {
		t.Errorf("timeout = %v, expected %v", timeout, openTimeout)
	}
}

func TestSessionWithoutPathsAssumesNoLocalOutage(t *testing.T) {
	pair := newIdlePair(t)
	sender := pair.sender.session
	sender.RemovePath(pair.now, sender.paths[0])
	pair.runSteps(10_000, nil)
	if !pair.sender.socket.isReset {
		t.Error("the flow is open 10 s after the removal of the last path, expected a reset")
	}
}

func TestLateDuplicateIsListedOrUnconfirmed(t *testing.T) {
	pair := newIdlePair(t)
	for range 2 * maxOptionalFlowCount {
		pair.sender.session.AddFlow(pair.now, NewFlow(pair.now, wire.Target{Host: "origin.test", Port: 1}, &pair.sender, &Counters{}))
	}
	pair.runSteps(1000, nil)
	gateway := pair.gateway.session
	sendFirstByte := func(flow *Flow) response {
		return gateway.handleSegment(pair.now, gateway.paths[0], wire.Segment{Flow: flow.id, Data: []byte{1}}, true)
	}
	for _, flow := range gateway.flows {
		sendFirstByte(flow)
	}
	gateway.serviceFlows(pair.now)
	pair.now = pair.now.Add(5 * time.Second)
	var confirmed []*Flow
	for _, flow := range slices.Backward(gateway.flows) {
		if sendFirstByte(flow) == responseAck {
			confirmed = append(confirmed, flow)
		} else if flow.receive.reportedOffset != 1 {
			t.Errorf("flow %d: reportedOffset = %d, expected 1", flow.id, flow.receive.reportedOffset)
		}
	}
	gateway.updateOverdueFlows(pair.now)
	if slices.Reverse(confirmed); len(confirmed) != maxOptionalFlowCount || !slices.Equal(confirmed, gateway.overdue.flows) {
		t.Errorf("%d duplicates are confirmed, expected those of the %d listed flows", len(confirmed), len(gateway.overdue.flows))
	}
}

func TestConfirmationOfDiscardedBytesCarriesTheReset(t *testing.T) {
	pair := newIdlePair(t)
	gateway, flow := pair.gateway.session, pair.sender.session.flows[0]
	gateway.flows[0].Fail(pair.now, wire.ReasonStalled)
	gateway.Advance(pair.now)
	pair.gateway.sent, pair.gateway.sentSizes = nil, nil
	pair.injectFrames(append(wire.AppendSegmentHeader(nil, wire.FrameStreamTail, flow.id, 0), 1))
	gateway.updateOverdueFlows(pair.now)
	gateway.transmitAck(pair.now)
	pair.deliver(&pair.gateway, &pair.sender, nil)
	if flow.reason != wire.ReasonStalled {
		t.Errorf("the sender's reason = %v, expected %v", flow.reason, wire.ReasonStalled)
	}
}

func TestAckWithoutFlowNoticesDoesNotRestartTheStallTimer(t *testing.T) {
	pair := newIdlePair(t)
	sender, gateway := pair.sender.session, pair.gateway.session
	for range maxOptionalFlowCount {
		sender.AddFlow(pair.now, NewFlow(pair.now, wire.Target{Host: "origin.test", Port: 1}, &pair.sender, &Counters{}))
	}
	pair.runSteps(10_000, nil)
	flow, path := sender.flows[0], gateway.paths[0]
	path.state, path.doubt.size, path.doubt.since = pathSuspect, 2*smallPacketSize, pair.now.Add(-maxUnprovenAge)
	for _, reset := range gateway.flows {
		reset.Fail(pair.now, wire.ReasonStalled)
	}
	gateway.Advance(pair.now)
	pair.sender.socket.isSource = true
	flow.HandleSocketEvents(pair.now, machine.Readable)
	sender.Advance(pair.now)
	pair.deliver(&pair.sender, &pair.gateway, nil)
	pendingSince := pair.now.Add(-5 * time.Second)
	flow.startStallTimer(pendingSince)
	pair.gateway.sent, pair.gateway.sentSizes, path.budget.smallPaidAt = nil, nil, 0
	gateway.transmitAck(pair.now)
	pair.deliver(&pair.gateway, &pair.sender, nil)
	if start := flow.send.buffer.GetStart(); start == 0 || flow.progressAt != pendingSince {
		t.Errorf("%d bytes are confirmed and the timer moved by %v, expected a confirmation and 0s", start, flow.progressAt.Sub(pendingSince))
	}
}
