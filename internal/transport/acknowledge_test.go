package transport

import (
	"testing"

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
