package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

func TestLimitedGatewayStillSuspectsPaths(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	gateway := pair.gateway.session
	path := gateway.paths[0]
	startRate(t, &gateway.Resources.Bottleneck, pair.now, 400*time.Millisecond)
	for end := pair.now.Add(listedAge); path.IsHealthy(); pair.now = pair.now.Add(10 * time.Millisecond) {
		if pair.now > end {
			t.Fatalf("a path without confirmations is still healthy after %v", listedAge)
		}
		// Other paths and sessions keep confirming, late.
		gateway.monitor.confirmedAt = pair.now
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
	actual := peer.convertToLocalTime(sentAt.Add(7*time.Second), wire.ConvertToTicks(sentAt.Add(clockOffset)))
	if difference := sentAt.Sub(actual); difference < 0 || difference > 2*oneWayDelay {
		t.Errorf("the bound is %v before the send time, expected 0 to %v", difference, 2*oneWayDelay)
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
	flow := pair.gateway.session.flows.Find(0)
	flow.Attach(pair.now, &messageSocket{byteCount: segmentCount * wire.MaxSegmentSize})
	flow.HandleSocketEvents(pair.now, machine.Readable)
	pair.gateway.session.Advance(pair.now)
	packetCount := 0
	pair.deliver(&pair.gateway, &pair.sender, func(datagram []byte) {
		if packetCount++; packetCount == segmentCount {
			datagram[len(datagram)-1]++
		}
	})
	pair.sender.session.Advance(pair.now)
	if waitingSince := pair.sender.session.flows.Find(0).GetStatus().WaitingSince; pair.sender.socket.writtenBytes != segmentCount*wire.MaxSegmentSize || waitingSince != 0 {
		t.Errorf("written bytes = %d and waitingSince = %d, expected the whole message and 0", pair.sender.socket.writtenBytes, waitingSince)
	}
}

func TestNoPathServesAsLastResortWithoutLease(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	sender, now := pair.sender.session, pair.now.Add(leaseDuration)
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

func TestPeerTimeFollowsClockDriftAcrossTickOverflow(t *testing.T) {
	const oneWayDelay, duration = 50 * time.Millisecond, 14 * 24 * time.Hour
	for _, driftDivisor := range []time.Duration{-2000, 2000} {
		var peer peerState
		for elapsed := time.Hour; elapsed < duration; elapsed += maxPollInterval {
			echoAt := machine.Time(elapsed)
			peerTime, now := wire.ConvertToTicks(echoAt.Add(elapsed/driftDivisor)), echoAt.Add(oneWayDelay)
			peer.addClockSample(now, peerTime-wire.ConvertToTicks(echoAt.Add(-oneWayDelay)))
			if difference := echoAt.Sub(peer.convertToLocalTime(now, peerTime)); difference < 0 || difference > 2*oneWayDelay {
				t.Fatalf("after %v, the bound is %v before the send time, expected 0 to %v", elapsed, difference, 2*oneWayDelay)
			}
		}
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

func TestLivenessTransitions(t *testing.T) {
	now := machine.Time(time.Hour)
	for state := range livenessStateCount {
		for input, expected := range map[livenessInput]livenessState{inputFresh: sessionLive, inputStale: sessionProbing, inputSilence: sessionLinkDown, inputTimeout: sessionClosed} {
			if state == sessionClosed {
				expected = sessionClosed
			} else if state == sessionLive && input == inputSilence {
				expected = sessionProbing
			}
			l := liveness{state: state}
			if l.applyInput(now, input, now); l.state != expected {
				t.Errorf("input %d in state %d gives state %d, expected %d", input, state, l.state, expected)
			}
		}
	}
}

func TestLinkOutageStopsTheTimerWithoutRestartingIt(t *testing.T) {
	start := machine.Time(time.Hour)
	for age, expected := range map[time.Duration]time.Duration{time.Second: recoveryDelay, 6 * time.Second: flows.WatermarkTimeout - 6*time.Second - linkReturnDelay} {
		l, end := liveness{state: sessionProbing, watermark: start.Add(-age)}, start.Add(time.Minute)
		l.applyInput(start.Add(linkSilenceTimeout), inputSilence, start)
		l.applyInput(end, inputStale, start)
		if remaining := l.getTimerStart().Add(flows.WatermarkTimeout).Sub(end); remaining != expected {
			t.Errorf("%v remain after an outage at a watermark age of %v, expected %v", remaining, age, expected)
		}
	}
}

// pushMessage makes the origin of the gateway's first flow send 1,000 bytes.
func (p *testPair) pushMessage() {
	flow := p.gateway.session.flows.Find(0)
	flow.Attach(p.now, &messageSocket{byteCount: 1000})
	flow.HandleSocketEvents(p.now, machine.Readable)
}

func TestWatermarkStaysAtAnUnconfirmedMessageOrReset(t *testing.T) {
	for name, act := range map[string]func(*testPair){
		"message": (*testPair).pushMessage,
		"reset":   func(p *testPair) { p.gateway.session.flows.Find(0).Fail(p.now, wire.ReasonStalled) },
	} {
		pair := newIdlePair(t)
		pair.runSteps(1000, nil)
		act(pair)
		gateway := pair.gateway.session
		gateway.Advance(pair.now)
		if watermark := gateway.getWatermarkBesideOtherSessions(pair.now.Add(5 * time.Second)); watermark != pair.now {
			t.Errorf("%s: the watermark is %v after the event, expected 0s", name, watermark.Sub(pair.now))
		}
	}
}

func TestMessageAfterAPauseDatesFromItsStart(t *testing.T) {
	pair := newIdlePair(t)
	pause := machine.Pause{Start: pair.now, End: pair.now.Add(4 * time.Second)}
	pair.gateway.pause, pair.now = pause, pause.End
	pair.pushMessage()
	pair.gateway.session.Advance(pair.now)
	if watermark := pair.gateway.session.getWatermarkBesideOtherSessions(pair.now.Add(time.Second)); watermark != pause.Start {
		t.Errorf("the watermark is %v after the start of the pause, expected 0s", watermark.Sub(pause.Start))
	}
}

func TestAnnouncementMovesTheWaitToTheSender(t *testing.T) {
	pair := newIdlePair(t)
	pair.runSteps(1000, nil)
	pair.pushMessage()
	gateway, pushedAt := pair.gateway.session, pair.now
	gateway.flows.ProcessEvents(pair.now)
	// The scheduler gives the flow no turn, and no progress request is due yet.
	gateway.scheduler = newScheduler()
	pair.runSteps(int(flows.MinProgressAge.Milliseconds())-1, nil)
	waitingSince := pair.sender.session.flows.Find(0).GetStatus().WaitingSince
	if age := pair.now.Sub(gateway.getWatermarkBesideOtherSessions(pair.now)); age > maxWatermarkLag || waitingSince > pushedAt || pushedAt.Sub(waitingSince) > wire.AgeUnit {
		t.Errorf("the watermark is %v old and the sender waits from %v after the push, expected about 0s each", age, waitingSince.Sub(pushedAt))
	}
	// The wait lasts until progress requests have delivered the message.
	for flow := pair.sender.session.flows.Find(0); pair.now.Sub(pushedAt) < 4*time.Second; {
		pair.runSteps(1, nil)
		isWaiting := flow.GetStatus().WaitingSince != 0
		if age := pair.now.Sub(gateway.getWatermarkBesideOtherSessions(pair.now)); age > maxWatermarkLag || isWaiting != (pair.sender.socket.writtenBytes < 1000) {
			t.Fatalf("%v after the push, the watermark is %v old and isWaiting = %t with %d bytes, expected about 0s and a wait until 1000 bytes",
				pair.now.Sub(pushedAt), age, isWaiting, pair.sender.socket.writtenBytes)
		}
	}
}

func TestConfirmedLateDuplicateIsNoProgress(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.getSenderPath()
	flow, deliveredAt := sender.flows.Find(0), pair.now
	flow.Attach(pair.now, &messageSocket{byteCount: 10})
	flow.HandleSocketEvents(pair.now, machine.Readable)
	sender.Advance(pair.now)
	pair.deliver(&pair.sender, &pair.gateway, nil)
	pair.gateway.session.Advance(pair.now)
	pair.now = pair.now.Add(5 * time.Second)
	sender.discardOlderThan(pair.now, path, machine.Never)
	pair.runSteps(100, nil)
	if timeout := flow.GetStatus().ProgressAt.Add(flows.StallTimeout).Sub(deliveredAt); flow.GetStatus().HasPendingBytes || timeout > flows.ReceiveStallTimeout {
		t.Errorf("hasPendingBytes = %t, and the timer expires %v after the delivery", flow.GetStatus().HasPendingBytes, timeout)
	}
}

func TestOutageFollowsTheRoundTripAndLeavesTimeForTheLinkTest(t *testing.T) {
	for _, rtt := range []time.Duration{1200 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		pair := newTestPair(t)
		sender := pair.sender.session
		sender.SetInitialRTT(rtt)
		sender.Advance(pair.now)
		if timeout, limit := sender.monitor.outageAt.Sub(pair.now), flows.WatermarkTimeout-maxPollInterval-linkSilenceTimeout; timeout <= rtt+outageTimeout || timeout >= limit {
			t.Errorf("outage timeout = %v at a round trip of %v, expected %v to %v", timeout, rtt, rtt+outageTimeout, limit)
		}
	}
}

func TestPauseDuringALinkOutageIsExcludedOnce(t *testing.T) {
	start := machine.Time(time.Hour)
	l := liveness{state: sessionProbing, watermark: start.Add(-6 * time.Second), resumedAt: start.Add(5 * time.Second)}
	l.excludeInterval(l.getTimerStart(), start, l.resumedAt)
	end := l.resumedAt.Add(linkSilenceTimeout)
	l.applyInput(end, inputSilence, start)
	l.applyInput(end, inputStale, start)
	if age, expected := end.Sub(l.getTimerStart()), 6*time.Second+linkReturnDelay; age != expected {
		t.Errorf("the timer has run for %v, expected %v", age, expected)
	}
}

func TestWrongClockSampleDoesNotShortenAWait(t *testing.T) {
	const wait = 5 * time.Second
	var peer peerState
	now := machine.Time(time.Hour)
	// A starved peer has stamped a packet with a time before its arrival.
	peer.addClockSample(now, wire.ConvertToTicks(now.Add(-time.Second))-wire.ConvertToTicks(now))
	peer.recordAckTime(now, wire.ConvertToTicks(now))
	if age := now.Sub(peer.convertToLocalTime(now, wire.ConvertToTicks(now.Add(-wait)))); age < wait {
		t.Errorf("a wait of %v converts to %v", wait, age)
	}
}

func TestRepairSymbolIsNoTailWhileTheSocketHasMore(t *testing.T) {
	pair := newIdlePair(t)
	gateway, flow := pair.gateway.session, pair.gateway.session.flows.Find(0)
	pair.gateway.socket.isSource = true
	flow.HandleSocketEvents(pair.now, machine.Readable)
	gateway.flows.ProcessEvents(pair.now)
	end := wire.Offset(flow.CountUnsentBytes())
	flow.EncodeRepair(stream.Range{Start: end - 2*wire.MaxSegmentSize, End: end}, 1)
	gateway.sendNextPacket(pair.now, gateway.paths[0], flow)
	pair.deliver(&pair.gateway, &pair.sender, nil)
	if status := pair.sender.session.flows.Find(0).GetStatus(); status.LastDataAt != pair.now || status.TailOffset != 0 {
		t.Errorf("tailOffset = %d after the symbol, expected 0", status.TailOffset)
	}
}

// The confirmation restarts the sender's stall timer, so it may precede the write only if the origin has just had bytes.
func TestGatewayPostponesAWriteOnlyAfterRecentProgress(t *testing.T) {
	for _, gap := range []time.Duration{flows.MaxUnwrittenAge / 2, flows.MaxUnwrittenAge} {
		pair := newIdlePair(t)
		socket, offset := &pair.gateway.socket, wire.Offset(0)
		sendSegment := func() {
			segment := wire.Segment{Offset: offset, Data: make([]byte, 1000)}
			pair.gateway.session.handleSegment(pair.now, pair.gateway.session.paths[0], segment, false)
			pair.gateway.session.Advance(pair.now)
			offset += 1000
		}
		for offset < flows.MinWriteSize {
			sendSegment()
		}
		pair.now = pair.now.Add(gap)
		sendSegment()
		if isWritten := socket.writtenBytes == int(offset); isWritten != (gap == flows.MaxUnwrittenAge) {
			t.Errorf("after a gap of %v, %d of %d bytes are written", gap, socket.writtenBytes, offset)
		}
	}
}
