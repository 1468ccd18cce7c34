package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

func TestProbeIsSmallIfItsLeaseEndsWithinARoundTrip(t *testing.T) {
	for rtt, expectedSize := range map[time.Duration]int32{100 * time.Millisecond: congestion.PacketSize, 4 * time.Second: smallPacketSize} {
		pair := newIdlePair(t)
		sender, path := pair.getSenderPath()
		pair.dropLargePacket()
		sender.applyPathEvent(pair.now, path, eventOverdue)
		now := pair.now.Add(leaseDuration - 3*time.Second)
		sender.SetInitialRTT(rtt)
		path.received.highestAt = now
		if size := sender.getProbeSize(now, path); size != expectedSize {
			t.Errorf("probe size = %d at a round trip of %v, expected %d", size, rtt, expectedSize)
		}
	}
}

func TestProbeBesideAHealthyPathAllowsForAnUnmeasuredDelay(t *testing.T) {
	const limit = leaseDuration - maxDelayVariation
	for age, expectedSize := range map[time.Duration]int32{limit - time.Second: congestion.PacketSize, limit: smallPacketSize} {
		pair := newIdlePair(t)
		sender, path := pair.getSenderPath()
		pair.dropLargePacket()
		sender.applyPathEvent(pair.now, path, eventOverdue)
		now := pair.now.Add(age)
		sender.applyPathEvent(now, sender.AddPath(now, 2, relayAddress, 0, &RelayBudget{}), eventConfirmed)
		path.received.highestAt = now
		if size := sender.getProbeSize(now, path); size != expectedSize {
			t.Errorf("probe size = %d at a lease age of %v, expected %d", size, age, expectedSize)
		}
	}
}

// At a lease age of 11 s, a delay of 4.5 s carries a packet past evictionBound.
func TestSmallPacketsThatMayArriveAfterTheBoundStayWithinTheAllowance(t *testing.T) {
	const attemptCount = 3
	for name, entry := range map[string]struct {
		send      func(s *Session, now machine.Time, path *Path)
		lateCount int
	}{
		"acknowledgment": {func(s *Session, now machine.Time, _ *Path) { s.transmitAck(now) }, 0},
		"poll": {func(s *Session, now machine.Time, _ *Path) {
			if path := s.selectPollPath(now, true); path != nil {
				s.sendControl(now, controlPacket{path: path, request: wire.FrameProbe})
			}
		}, 1},
		"reply": {func(s *Session, now machine.Time, path *Path) { s.sendReply(now, path, smallPacketSize) }, 1},
	} {
		for rtt, expectedCount := range map[time.Duration]int{maxDelayVariation: attemptCount, 4500 * time.Millisecond: entry.lateCount} {
			pair := newIdlePair(t)
			sender, path := pair.getSenderPath()
			pair.dropLargePacket()
			sender.SetInitialRTT(rtt)
			for range attemptCount {
				entry.send(&sender.Session, pair.now.Add(leaseDuration-time.Second), path)
			}
			if count := len(pair.sender.sentSizes); count != expectedCount {
				t.Errorf("%s: %d packets left at a round trip of %v, expected %d", name, count, rtt, expectedCount)
			}
		}
	}
}

func TestPathThatEndsInAnOutageIsChargedForTheGatewaysPackets(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.getSenderPath()
	pair.dropLargePacket()
	sender.startOutage(pair.now)
	pair.now = pair.now.Add(gatewayTimeout)
	sender.RemovePath(pair.now, path)
	pair.now = pair.now.Add(leaseDuration - gatewayTimeout)
	sender.AddPath(pair.now, 1, relayAddress, 0, &pair.budget)
	pair.expectLargePackets(t, 3*time.Second, 0)
}
