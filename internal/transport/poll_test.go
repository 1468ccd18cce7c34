package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

func TestOutageTimerResumesOnlyAfterATimelyConfirmation(t *testing.T) {
	for _, test := range []struct {
		estimatedRTT, confirmationAge time.Duration
		isResumed                     bool
	}{
		{2 * time.Second, 2 * time.Second, true},
		{time.Second, 2 * time.Second, false},
		{100 * time.Millisecond, time.Second, false},
	} {
		pair := newIdlePair(t)
		session, _ := pair.getSenderPath()
		sender, common := session.role.(*SenderSession), &session.rate.commonRTT
		common.base, common.latest, common.previous = congestion.BaseDelay{}, test.estimatedRTT, test.estimatedRTT
		common.base.Update(pair.now, 100*time.Millisecond)
		start := pair.now.Add(time.Second)
		sender.sendPoll(start.Add(probeInterval))
		now := start.Add(test.confirmationAge)
		sender.monitor.confirmedSendTime = start
		sender.recordConfirmation(now)
		sender.resumeOutageTimer(now)
		if isResumed := sender.monitor.outageAt != machine.Never; isResumed != test.isResumed {
			t.Errorf("%+v: isResumed = %t", test, isResumed)
		}
	}
}

func (s *Session) sendPoll(now machine.Time) {
	s.requestPoll(now)
	s.transmitPoll(now)
}

// countPollsByPath selects count paths for a waiting flow, one per flows.ProgressInterval.
func countPollsByPath(s *Session, now machine.Time, count int) map[*Path]int {
	counts := map[*Path]int{}
	for index := range count {
		path := s.selectPollPath(now, true)
		path.probes.lastAt = now.Add(time.Duration(index-count) * flows.ProgressInterval)
		counts[path]++
	}
	return counts
}

func TestWaitingFlowPollsSuspectPathsUntilTheirLeasesEnd(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.getSenderPath()
	pair.dropLargePacket()
	sender.startOutage(pair.now)
	for age, expected := range map[time.Duration]*Path{2 * time.Second: path, leaseDuration: nil} {
		if selected := sender.selectPollPath(pair.now.Add(age), true); selected != expected {
			t.Errorf("at a lease age of %v, a path is selected = %t", age, selected != nil)
		}
	}
}

func TestRequestsThatNeedPaddingStayOffSuspectPaths(t *testing.T) {
	for minSize, expectedCount := range map[int32]int{0: 1, congestion.PacketSize: 0} {
		pair := newIdlePair(t)
		gateway := pair.gateway.session
		pair.pushMessage()
		gateway.flows.ProcessEvents(pair.now)
		gateway.progress.recordSegment(pair.now, minSize)
		gateway.applyPathEvent(pair.now, gateway.paths[0], eventOverdue)
		frames, _, round := gateway.buildControlFrames(pair.now.Add(2*time.Second), controlPacket{path: gateway.paths[0], request: wire.FrameProbe})
		if round.RequestCount != expectedCount || len(frames)+packetOverhead > smallPacketSize {
			t.Errorf("minSize %d: %d requests in %d bytes, expected %d in at most %d", minSize, round.RequestCount, len(frames)+packetOverhead, expectedCount, smallPacketSize)
		}
	}
}

func TestWaitingFlowAvoidsAnOvertakenPath(t *testing.T) {
	s, now := newUnmeasuredSession(t)
	for _, path := range s.paths {
		path.state, path.leaseStart = pathActive, now
	}
	s.paths[0].trackedSince, s.monitor.confirmedSendTime = now.Add(-2*flows.ProgressInterval), now
	if counts := countPollsByPath(s, now, 6); counts[s.paths[1]] != 3 || counts[s.paths[2]] != 3 {
		t.Errorf("counts = %v, expected 3 for each of the last two paths", counts)
	}
}

func TestWaitingFlowUsesPathsWithRecordedLosses(t *testing.T) {
	s, now := newUnmeasuredSession(t)
	for _, path := range s.paths {
		path.state, path.leaseStart, path.rtt.Smoothed, path.window.LossFraction = pathActive, now, 3*time.Second, 0.4
	}
	s.paths[0].window.LossFraction = 0 // No acknowledgment reports the losses of a dead relay.
	if count := len(countPollsByPath(s, now, len(s.paths))); count != len(s.paths) {
		t.Errorf("the polls use %d paths, expected %d", count, len(s.paths))
	}
}

func TestReportOnASuspectPathIsRepeatedOnAnother(t *testing.T) {
	for state, expectedCount := range map[pathState]uint64{pathActive: 1, pathSuspect: 2} {
		s, now := newUnmeasuredSession(t)
		for _, path := range s.paths {
			path.state, path.leaseStart = pathActive, now
		}
		path, sentCount := s.paths[0], s.Counters.SentPackets
		path.state, s.controlAt = state, machine.Never
		s.handleFrames(now, path, 1, wire.ProgressRequest{Segment: wire.Segment{Flow: s.flows.Find(0).GetID()}}.Append(nil))
		if s.controlAt = machine.Never; now >= s.acks.dueAt {
			s.transmitAck(now)
		}
		if count := s.Counters.SentPackets - sentCount; count != expectedCount || path.nextNumber != 2 || s.progress.reports != nil {
			t.Errorf("state %d: %d packets, %d of them on the request's path, expected %d and 1", state, count, path.nextNumber-1, expectedCount)
		}
	}
}
