package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// sendPing sends a tracked packet on the session's first path.
func (e *testEnd) sendPing(pair *testPair) {
	path := e.session.paths[0]
	e.session.sendTracked(pair.now, path, append(e.session.beginPacket(path), byte(wire.FramePing)))
}

func TestBurstWithMoreGapsThanRangesLosesOnlyDroppedPackets(t *testing.T) {
	const dropCount = 5 * wire.MaxAckRanges
	pair := newIdlePair(t)
	for range dropCount {
		pair.gateway.sendPing(pair)
		pair.gateway.sent, pair.gateway.sentSizes = nil, nil
		pair.gateway.sendPing(pair)
		pair.deliver(&pair.gateway, &pair.sender, nil)
	}
	pair.runSteps(int(wire.MaxAckDelay.Milliseconds()), nil)
	if lostCount := pair.gateway.session.Counters.LostPackets; lostCount != dropCount {
		t.Errorf("the gateway declared %d packets lost, expected %d", lostCount, dropCount)
	}
}

func TestLastAckAloneConfirmsALosslessBurst(t *testing.T) {
	pair := newIdlePair(t)
	for range 4 * wire.MaxAckRanges * skipInterval {
		pair.gateway.sendPing(pair)
	}
	pair.deliver(&pair.gateway, &pair.sender, nil)
	pair.sender.sent, pair.sender.sentSizes = nil, nil
	pair.runSteps(int(wire.MaxAckDelay.Milliseconds()), nil)
	gateway := pair.gateway.session
	if path := gateway.paths[0]; gateway.Counters.LostPackets != 0 || path.inFlightBytes != 0 || path.skippedNumber == 0 {
		t.Errorf("%d packets are lost, %d bytes are in flight and skippedNumber = %d, expected 0, 0 and a number", gateway.Counters.LostPackets, path.inFlightBytes, path.skippedNumber)
	}
}

func TestSkippedNumberBetweenUntrackedPacketsIsNoLoss(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.sender.session, pair.sender.session.paths[0]
	for range 8 * skipInterval {
		sender.sendUntracked(pair.now, path, append(sender.beginPacket(path), byte(wire.FramePadding), 0))
		sender.sendUntracked(pair.now, path, append(sender.beginPacket(path), byte(wire.FramePadding)))
		pair.deliver(&pair.sender, &pair.gateway, nil)
		pair.gateway.session.transmitAck(pair.now)
		if pair.deliver(&pair.gateway, &pair.sender, nil); path.lease.loss.size != 0 {
			t.Fatalf("a packet before %d counts as lost with skippedNumber = %d", path.nextNumber, path.skippedNumber)
		}
	}
	if path.skippedNumber == 0 {
		t.Error("no packet number was skipped")
	}
}

func TestAckDelayFollowsTheRoundTrip(t *testing.T) {
	for rtt, expected := range map[time.Duration]time.Duration{
		10 * time.Millisecond: wire.MinAckDelay, 60 * time.Millisecond: 40 * time.Millisecond, 200 * time.Millisecond: wire.MaxAckDelay,
	} {
		s, now := newUnmeasuredSession(t)
		path := s.paths[0]
		s.rate.commonRTT.base.Update(now, rtt)
		s.acks.dueAt, path.rtt.Smoothed = machine.Never, rtt
		s.recordArrival(now, path, 1, true)
		if delay := s.acks.dueAt.Sub(now); delay != expected || delay > path.getAckDelay() {
			t.Errorf("at a round trip of %v the delay is %v and the peer allows %v, expected %v", rtt, delay, path.getAckDelay(), expected)
		}
	}
}
