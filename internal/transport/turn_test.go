package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

// startRate lets 16 other users vote for a queue of delay, which starts the lowest rate.
func startRate(t *testing.T, bottleneck *congestion.Bottleneck, now machine.Time, delay time.Duration) {
	t.Helper()
	for user := range wire.UserID(16) {
		vote := &congestion.Vote{}
		bottleneck.OpenVote(vote, 100+user)
		vote.AddDelay(delay, 0)
	}
	if bottleneck.Update(now, 10, 0, machine.Pause{End: -machine.Time(time.Hour)}); !bottleneck.IsLimiting() {
		t.Fatalf("a delay of %v has started no rate", delay)
	}
}

func TestBothEndsKeepToTheGatewaysRate(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	gateway, sender := pair.gateway.session, pair.sender.session
	startRate(t, &gateway.Resources.Bottleneck, pair.now, 400*time.Millisecond)
	countPackets := func() uint64 { return gateway.Counters.SentPackets + gateway.Counters.ReceivedPackets }
	for end := pair.now.Add(2 * time.Second); pair.now < end; {
		pair.runSteps(1, nil)
	}
	startCount, startBytes := countPackets(), pair.sender.socket.writtenBytes
	for end := pair.now.Add(20 * time.Second); pair.now < end; {
		pair.runSteps(1, nil)
	}
	// The rate is 16 packets per second.
	count, byteCount := int(countPackets()-startCount), pair.sender.socket.writtenBytes-startBytes
	if !sender.HasBottleneck() || count < 250 || count > 370 || byteCount < count*wire.MaxSegmentSize/2 {
		t.Errorf("HasBottleneck = %t, and %d packets carried %d bytes, expected 250 to 370 packets that are half full", sender.HasBottleneck(), count, byteCount)
	}
}

func TestLimitPostponesAnOutageAndEndsWithIt(t *testing.T) {
	for _, hasLimit := range []bool{false, true} {
		pair := newIdlePair(t)
		sender := pair.sender.session
		if hasLimit {
			startRate(t, &pair.gateway.session.Resources.Bottleneck, pair.now, 400*time.Millisecond)
		}
		sender.sendPoll(pair.now)
		for end := pair.now.Add(100 * time.Millisecond); pair.now < end; {
			pair.runSteps(1, nil)
		}
		if sender.HasBottleneck() != hasLimit {
			t.Fatalf("hasLimit = %t: the answer to a poll has left HasBottleneck %t", hasLimit, !hasLimit)
		}
		start := sender.monitor.confirmedAt
		for sender.requestPoll(start); sender.GetOutageStart() == 0 && pair.now.Sub(start) < time.Minute; sender.Advance(pair.now) {
			pair.now = pair.now.Add(10 * time.Millisecond)
		}
		sender.Advance(pair.now)
		if delay := pair.now.Sub(start); delay >= urgentProgressAge != hasLimit || delay > urgentProgressAge+outageTimeout || sender.HasBottleneck() {
			t.Errorf("hasLimit = %t: the outage started after %v, and HasBottleneck = %t", hasLimit, delay, sender.HasBottleneck())
		}
	}
}
