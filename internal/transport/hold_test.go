package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestHoldNeedsLatePacketsOnTwoPathsThatNoConfirmationHasOvertaken(t *testing.T) {
	for name, c := range map[string]struct {
		secondPath          wire.PathID
		isOvertaken, isHeld bool
	}{"one path": {1, false, false}, "two paths": {2, false, true}, "overtaken": {2, true, false}} {
		pair := newIdlePair(t)
		session, sendTime := pair.gateway.session, pair.now
		session.recordLatePacket(pair.now, &Path{ID: 1}, sendTime)
		if c.isOvertaken {
			session.monitor.confirmedSendTime = sendTime + 1
		}
		session.recordLatePacket(pair.now, &Path{ID: c.secondPath}, sendTime+2)
		if room := session.loop.credit.getDataRoom(pair.now); (room == holdSpareCredit) != c.isHeld {
			t.Errorf("%s: the credit admits %d data packets, expected isHeld = %t", name, room, c.isHeld)
		}
	}
}

func TestOnlyATimelyPacketOfTheHoldEndsIt(t *testing.T) {
	pair := newIdlePair(t)
	session, start := pair.gateway.session, pair.now
	session.startHold(start)
	for _, c := range []struct {
		sendOffset, rtt time.Duration
		isHeld          bool
	}{{-time.Millisecond, 800 * time.Millisecond, true}, {0, 2 * time.Second, true}, {2 * time.Second, 100 * time.Millisecond, false}} {
		sendTime := start.Add(c.sendOffset)
		now := sendTime.Add(c.rtt)
		session.monitor.confirmedSendTime, session.peer.ackSentAt = sendTime, now.Add(-c.rtt/2)
		session.rate.commonRTT.latest = c.rtt
		session.recordAckAge(now, c.rtt)
		if credit := &session.loop.credit; credit.isLow(now) != c.isHeld {
			t.Errorf("%+v: the credit is %.1f, and isLow = %t", c, credit.get(now), !c.isHeld)
		}
	}
}

func TestSuspectPathsPollAtIntervalsOnlyDuringAHold(t *testing.T) {
	for isHeld, expectedDelay := range map[bool]time.Duration{false: 0, true: minPollInterval} {
		pair := newIdlePair(t)
		session, now := pair.gateway.session, pair.now.Add(2*recentConfirmation)
		if isHeld {
			session.startHold(now)
		}
		session.loop.polledAt, session.loop.pollAt = now, machine.Never
		session.abandonOutstanding(now, session.paths[0])
		if delay := session.loop.pollAt.Sub(now); delay != expectedDelay {
			t.Errorf("isHeld = %t: the poll is due after %v, expected %v", isHeld, delay, expectedDelay)
		}
	}
}

// prepareSenderForHold gives the pair's sender the measured round trip and the fresh watermark that a hold needs.
func prepareSenderForHold(pair *testPair) *SenderSession {
	session := pair.sender.session.role.(*SenderSession)
	session.rate.commonRTT, session.liveness.watermark = commonRTT{}, pair.now
	session.rate.commonRTT.addSample(pair.now, 1, pair.now, 10*time.Millisecond)
	return session
}

func TestLatePacketsStartNoHoldAtASenderRightAfterAnOutage(t *testing.T) {
	for _, c := range []struct {
		isSender  bool
		outageAge time.Duration
		isHeld    bool
	}{{true, linkSilenceTimeout - time.Millisecond, false}, {true, linkSilenceTimeout, true}, {false, 0, true}} {
		pair := newIdlePair(t)
		session := pair.gateway.session
		if c.isSender {
			session = &prepareSenderForHold(pair).Session
		}
		session.monitor.outageEndedAt = pair.now.Add(-c.outageAge)
		session.recordLatePacket(pair.now, &Path{ID: 1}, pair.now)
		session.recordLatePacket(pair.now, &Path{ID: 2}, pair.now)
		if isHeld := session.loop.credit.isHeld; isHeld != c.isHeld {
			t.Errorf("%+v: isHeld = %t", c, isHeld)
		}
	}
}

func TestOnlyAnAcknowledgmentFromALongQueueHoldsTheLastCredits(t *testing.T) {
	for queueDelay, expectedCredit := range map[time.Duration]float64{minOutageQueue / 2: reservedCredit + holdSpareCredit, 2 * minOutageQueue: 1} {
		pair := newIdlePair(t)
		session := pair.gateway.session
		session.loop.credit, session.peer.ackSentAt, session.monitor.confirmedAt = credit{}, pair.now.Add(-queueDelay), pair.now
		session.recordAckAge(pair.now, session.GetBaseRTT())
		if amount := session.loop.credit.get(pair.now); amount != expectedCredit {
			t.Errorf("queueDelay = %v: the credit is %.2f, expected %.0f", queueDelay, amount, expectedCredit)
		}
		session.releaseCredit(pair.now, maxCredit)
		if amount := session.loop.credit.get(pair.now); amount != maxCredit {
			t.Errorf("queueDelay = %v: the credit is %.2f after the hold, expected %d", queueDelay, amount, maxCredit)
		}
	}
}

// The first acknowledgment of a peer whose clock has stopped in a suspend seems as old as the suspend was long.
func TestOldAcknowledgmentWithoutConfirmationLeavesCreditForData(t *testing.T) {
	pair := newIdlePair(t)
	session := pair.gateway.session
	session.loop.credit, session.peer.ackSentAt = credit{}, pair.now.Add(-2*maxDelayVariation)
	session.monitor.confirmedAt = session.peer.ackSentAt
	session.recordAckAge(pair.now, session.GetBaseRTT())
	if credit := &session.loop.credit; !credit.isHeld || credit.getDataRoom(pair.now) != holdSpareCredit {
		t.Errorf("isHeld = %t and the credit admits %d data packets, expected a hold and %d", credit.isHeld, credit.getDataRoom(pair.now), holdSpareCredit)
	}
}

func TestOnlyATransferMustEarnItsCreditAfterALongQueueHasDrained(t *testing.T) {
	const longRTT, shortRTT = 2 * maxDelayVariation, 100 * time.Millisecond
	for _, isBacklogged := range []bool{false, true} {
		pair := newIdlePair(t)
		session, start := pair.gateway.session, pair.now
		if session.scheduler.backloggedSince = 0; isBacklogged {
			session.scheduler.backloggedSince = start
		}
		session.startHold(start)
		for _, rtt := range []time.Duration{longRTT, shortRTT} {
			session.SetInitialRTT(rtt)
			session.monitor.confirmedAt, session.monitor.confirmedSendTime, session.peer.ackSentAt = start.Add(longRTT), start, start.Add(longRTT-rtt/2)
			session.recordAckAge(start.Add(longRTT), rtt)
		}
		if credit := &session.loop.credit; credit.isHeld || credit.isLow(start.Add(longRTT)) != isBacklogged {
			t.Errorf("isBacklogged = %t: isHeld = %t and the credit is %.2f", isBacklogged, credit.isHeld, credit.get(start.Add(longRTT)))
		}
		if session.loop.credit.getDataRoom(start.Add(longRTT)) == 0 {
			t.Errorf("isBacklogged = %t: the credit admits no data packet after the hold", isBacklogged)
		}
	}
}

func TestOnlyAPromptAnswerToARequestOfTheHoldFreesTheSignals(t *testing.T) {
	for _, c := range []struct {
		sendOffset, rtt time.Duration
		isCongested     bool
	}{{-time.Millisecond, 10 * time.Millisecond, true}, {0, 2 * minOutageQueue, true}, {2 * time.Second, 10 * time.Millisecond, false}} {
		pair := newIdlePair(t)
		session := prepareSenderForHold(pair)
		session.startHold(pair.now)
		sendTime := pair.now.Add(c.sendOffset)
		now := sendTime.Add(c.rtt)
		session.RecordPromptAnswer(now, sendTime)
		session.RecordLocalLink(now)
		if session.advanceRole(now); session.IsLinkCongested() != c.isCongested {
			t.Errorf("%+v: IsLinkCongested() = %t", c, !c.isCongested)
		}
	}
}
