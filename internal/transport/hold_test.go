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
