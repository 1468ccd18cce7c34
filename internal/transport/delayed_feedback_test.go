package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// After a drop of the link's rate, the first sample may wait for seconds in the other direction's queue.
func TestFlightShrinksWhileNothingIsConfirmed(t *testing.T) {
	for silence, isRoomExpected := range map[time.Duration]bool{0: true, 4 * time.Second: false} {
		s, now := newUnmeasuredSession(t)
		s.scheduler.backloggedSince, s.monitor.confirmedSendTime = now.Add(-time.Minute), now.Add(-silence)
		path := s.paths[0]
		path.state, path.inFlightBytes = pathActive, s.rate.access.GetInFlightLimit(0)-2*congestion.PacketSize
		s.markBusy(path.getShortID())
		if room, _ := s.getAccessRoom(now, s.flows.Find(0), demand{maxQueueDelay: bulkQueueDelay}); room > 0 != isRoomExpected {
			t.Errorf("after %v without a confirmation, the link admits %d packets", silence, room)
		}
	}
}

func TestHeavyLossDoublesThePollsOfAllFlows(t *testing.T) {
	for lostBits, expected := range map[uint32]time.Duration{0: flows.ProgressInterval, 0x8888_8888: flows.ProgressInterval / 2} {
		s, now := newUnmeasuredSession(t)
		s.paths[0].history = lossHistory{lostBits: lostBits, count: lossHistorySize}
		s.finishProgressPacket(now, s.paths[0], flows.Round{RequestCount: 1, VisitedCount: s.flows.Len()}, smallPacketSize)
		if interval := s.progress.dueAt.Sub(now); interval != expected {
			t.Errorf("lostBits %#x: the next poll follows after %v, expected %v", lostBits, interval, expected)
		}
	}
}

func TestSecondProbePrecedesTheExpiryOfAnUnusedAttachment(t *testing.T) {
	const rtt, attachmentLifetime = 5900 * time.Millisecond, 10 * time.Second
	s, now := newUnmeasuredSession(t)
	s.rate.commonRTT.latest, s.rate.commonRTT.previous = rtt, rtt
	path := s.paths[0]
	s.countProbe(now, path)
	if spacing := path.probes.nextAt.Sub(now); spacing < rtt || spacing >= attachmentLifetime {
		t.Errorf("the second probe follows after %v, expected %v to %v", spacing, rtt, attachmentLifetime)
	}
}

// One late acknowledgment has freed most of the window.
func TestRelayOfUnknownRateGetsNoBurstAtALongRoundTrip(t *testing.T) {
	s, now := newUnmeasuredSession(t)
	path := s.paths[0]
	path.window, path.rtt.Smoothed, path.lastDataAt, path.inFlightBytes = congestion.NewWindow(), 3*time.Second, now, minBurstPackets*congestion.PacketSize
	path.window.Restart(10*wire.Mbit, path.rtt.Smoothed)
	request := demand{maxQueueDelay: bulkQueueDelay, packetCount: 100}
	first := path.buildOption(now, request)
	if first.isWindowFull || first.room != 0 || first.readyAt <= now {
		t.Fatalf("the option is %+v directly after a packet, expected a wait despite an open window", first)
	}
	if room := path.buildOption(first.readyAt, request).room; room != 2 {
		t.Errorf("the path admits %d packets after the wait, expected 2", room)
	}
}
