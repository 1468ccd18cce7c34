package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// A sudden delay on all paths may be a shared queue, which every resend and probe would lengthen. The session then holds
// back its credit, so that it sends one packet for each that is confirmed, and one per second. See docs/control-loop.md.
const (
	// holdTimeout is the time without any sign of a queue after which a hold ends.
	holdTimeout = 5 * time.Second
	// holdSpareCredit repairs a short burst of loss without a wait.
	holdSpareCredit = 2
	// A sender's hold ends early enough for its link tests, and for searchRoundTripCount round trips after them.
	maxHoldWatermarkAge  = flows.WatermarkTimeout - linkTestDuration - linkReturnDelay
	searchRoundTripCount = 4
)

// creditHold is the part of the credit that waits for evidence against a queue.
type creditHold struct {
	// From endAt on, amount returns in steps that double every probeInterval. releaseAt is the next step, or machine.Never without a hold.
	startAt, endAt, releaseAt machine.Time
	amount, step              float64
	// rtt is the last round trip before the hold.
	rtt time.Duration
	// lateSendTime and latePath describe the last late packet that no confirmed one had overtaken.
	lateSendTime machine.Time
	latePath     wire.PathID
	// wasLong is set once the round trip has exceeded maxDelayVariation.
	wasLong bool
}

// getHoldEnd implements role.
func (s *SenderSession) getHoldEnd(now machine.Time) machine.Time {
	return min(now.Add(holdTimeout+linkTestDuration), s.liveness.getTimerStart().Add(maxHoldWatermarkAge)).Add(-searchRoundTripCount * s.GetBaseRTT())
}

// getHoldEnd implements role. The sender's polls find the end of an outage.
func (*gatewaySession) getHoldEnd(now machine.Time) machine.Time { return now.Add(holdTimeout) }

// recordLatePacket starts a hold if a packet of another path is late too, and no confirmed packet is newer than either.
func (s *Session) recordLatePacket(now machine.Time, path *Path, sendTime machine.Time) {
	hold, confirmedSendTime := &s.rate.hold, s.monitor.confirmedSendTime
	if sendTime < confirmedSendTime {
		return
	}
	// A link that has just returned is more likely to be down again, and a hold would postpone the test that stops the flows' timer.
	followsOutage := s.traits.testsOwnLink && now.Sub(s.monitor.outageEndedAt) < linkSilenceTimeout
	if hold.latePath != path.ID && hold.lateSendTime >= confirmedSendTime && s.monitor.outageSince == 0 && !followsOutage {
		if s.startHold(now); s.traits.testsOwnLink && s.progress.dueAt == machine.Never {
			s.holdCredit(now, reservedCredit) // An idle sender has nothing to repair.
		}
	}
	hold.latePath, hold.lateSendTime = path.ID, sendTime
}

// recordAckAge starts a hold if the last acknowledgment took much longer than previousRTT, the round trip before it. Later ones end or extend the hold.
func (s *Session) recordAckAge(now machine.Time, previousRTT time.Duration) {
	hold, age, rtt := &s.rate.hold, s.getAckAge(now), s.rate.commonRTT.latest
	if age > min(previousRTT+minCommonQueue, maxDelayVariation) {
		s.startHold(now)
	}
	if s.isBehindLongQueue(now) {
		// One packet for each confirmed one would keep the queue's length. Other acknowledgments earn none, and the peer's clock may only have stopped.
		if s.monitor.confirmedAt == now {
			s.holdCredit(now, 1)
		}
		hold.wasLong = hold.wasLong || s.GetCongestedRTT(now) > maxDelayVariation
	}
	isLate, isMeasured := age > s.GetBaseRTT()+minCommonQueue, s.monitor.confirmedSendTime >= hold.startAt
	// A session may have nothing left to send, and its next message must not wait.
	wasSpurious := !isLate && s.peer.ackSentAt >= hold.startAt && s.monitor.confirmedSendTime >= hold.lateSendTime && rtt <= hold.rtt+minCommonQueue
	switch {
	case !s.loop.credit.isHeld:
	case wasSpurious || isMeasured && rtt <= hold.rtt+minOutageQueue && age <= hold.rtt+minOutageQueue:
		if hold.endAt = now; hold.wasLong && s.scheduler.backloggedSince != 0 && rtt < s.GetBaseRTT()+2*minOutageQueue {
			// The queue has drained, and a transfer would refill it at its old rate. The first packets must not wait, because only they earn credit.
			hold.amount = max(reservedCredit+holdSpareCredit-s.loop.credit.get(now), 0)
		}
		s.releaseCredit(now, maxCredit)
	case isLate && (!isMeasured || rtt > maxDelayVariation || s.HasBottleneck()):
		// Any other delay is a longer route or other traffic.
		hold.endAt, hold.releaseAt = now.Add(holdTimeout), now.Add(holdTimeout)
	}
}

// getAckAge returns the time that the last acknowledgment spent in the network.
func (s *Session) getAckAge(now machine.Time) time.Duration {
	return now.Sub(max(s.peer.ackSentAt, s.Host.GetLastPause().End))
}

// isBehindLongQueue reports whether the acknowledgment that has just arrived confirms the cause of a hold.
func (s *Session) isBehindLongQueue(now machine.Time) bool {
	return s.loop.credit.isHeld && s.getAckAge(now) > s.GetBaseRTT()+minOutageQueue
}

// startHold omits a session on a long route, whose flows have no time to spare.
func (s *Session) startHold(now machine.Time) {
	hold, credit, endAt := &s.rate.hold, &s.loop.credit, s.role.getHoldEnd(now)
	if baseRTT := s.GetBaseRTT(); credit.isHeld || endAt <= now || s.AwaitsRestart(now) || baseRTT == 0 || baseRTT > congestion.MaxBaseRTT {
		return
	}
	hold.startAt, hold.endAt, hold.releaseAt, hold.rtt = now, endAt, endAt, s.rate.commonRTT.latest
	hold.amount, hold.step, hold.wasLong, credit.isHeld = 0, 1, false, true
	s.holdCredit(now, reservedCredit+holdSpareCredit)
}

// holdCredit adds the credit beyond remainingAmount to the current hold, if there is one.
func (s *Session) holdCredit(now machine.Time, remainingAmount float64) {
	if credit := &s.loop.credit; credit.isHeld {
		amount := max(credit.get(now)-remainingAmount, 0)
		s.rate.hold.amount = min(s.rate.hold.amount+amount, maxCredit)
		credit.add(now, -amount)
	}
}

// getFaultPollTime returns when to poll after a path has become suspect. In a fade of the link all paths do
// within milliseconds, and polls that followed them at once would spend a hold's credit before the fade ends.
func (s *Session) getFaultPollTime(now machine.Time) machine.Time {
	if s.loop.credit.isHeld {
		return max(now, s.loop.polledAt.Add(minPollInterval))
	}
	return now
}

// releaseCredit returns up to amount of the held credit.
func (s *Session) releaseCredit(now machine.Time, amount float64) {
	hold, credit := &s.rate.hold, &s.loop.credit
	credit.add(now, min(amount, hold.amount))
	if hold.amount, hold.step, hold.releaseAt = hold.amount-amount, 2*amount, now.Add(probeInterval); hold.amount <= 0 {
		hold.releaseAt, credit.isHeld = machine.Never, false
	}
	s.resumeTransmission(now)
}
