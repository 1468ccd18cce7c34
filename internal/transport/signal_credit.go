package transport

import (
	"lirra.example/lirra/internal/transport/flows"
	"time"

	"lirra.example/lirra/internal/machine"
)

// minOutageQueue is the queueing delay of the gateway's packets that explains an outage during which they arrive.
const minOutageQueue = time.Second

// Credit pays for a sender's signals. The zero value is full.
type Credit credit

// GetCredit returns the credit that also pays for the session's polls and probes.
func (s *SenderSession) GetCredit() *Credit { return (*Credit)(&s.loop.credit) }

// GetTime returns from when Take succeeds. usesReserve includes the credit that is reserved for polls.
func (c *Credit) GetTime(usesReserve bool) machine.Time {
	if usesReserve {
		return (*credit)(c).getTime(1)
	}
	return (*credit)(c).getSpareTime()
}

// Take pays for one signal, and reports whether the credit allowed that.
func (c *Credit) Take(now machine.Time, usesReserve bool) bool {
	isPaid := now >= c.GetTime(usesReserve)
	if isPaid {
		c.Earn(now, -1)
	}
	return isPaid
}

// Earn adds the cost of signalCount signals.
func (c *Credit) Earn(now machine.Time, signalCount int) { (*credit)(c).add(now, float64(signalCount)) }

// IsLinkCongested reports whether the gateway's last acknowledgment has shown a queue or a shared bottleneck, or still may.
// Silence is then no sign that the sender's link is down, and more signals would prolong it.
func (s *SenderSession) IsLinkCongested() bool { return s.liveness.isCongested || s.liveness.isHolding }

// IsHoldingOutage reports whether a hold explains the current outage, and no prompt answer has ruled out a queue on the sender's link.
func (s *SenderSession) IsHoldingOutage() bool {
	return s.liveness.isHolding && s.monitor.outageSince != 0
}

// GetHoldStart returns since when a shared queue may explain the gateway's silence, or machine.Never.
func (s *SenderSession) GetHoldStart(now machine.Time) machine.Time {
	if now < s.rate.hold.endAt {
		return s.rate.hold.startAt
	}
	return machine.Never
}

// IsCreditLow reports whether many of the session's packets are lost or late.
func (s *SenderSession) IsCreditLow(now machine.Time) bool { return s.loop.credit.isLow(now) }

// getQuietEnd returns until when congestion explains, or explained, a silence.
func (s *SenderSession) getQuietEnd() machine.Time {
	if l := &s.liveness; l.lastSignalAt < s.rate.hold.startAt {
		return max(l.congestedUntil, s.rate.hold.endAt)
	}
	return s.liveness.congestedUntil
}

// RecordSignalDelay reports a directory's answer to a request that the sender sent at sentAt.
// A timely one shows that the last acknowledgment has waited at a relay or the gateway, and not in the sender's own link.
func (s *SenderSession) RecordSignalDelay(now, sentAt machine.Time) {
	switch queueDelay := now.Sub(max(sentAt, s.Host.GetLastPause().End)) - s.GetBaseRTT(); {
	case queueDelay > 2*maxDelayVariation:
		s.liveness.isCongested, s.liveness.congestedUntil = true, machine.Never
		s.recordLongQueue(now)
	case s.RecordPromptAnswer(now, sentAt):
		s.liveness.isCongested, s.liveness.congestedUntil = false, min(s.liveness.congestedUntil, max(now, s.getHoldEnd(now)))
	}
}

// RecordPromptAnswer reports whether the answer to a request of sentAt has met no long queue. A hold then no longer restrains the signals.
func (s *SenderSession) RecordPromptAnswer(now, sentAt machine.Time) bool {
	l, isPrompt := &s.liveness, now.Sub(max(sentAt, s.Host.GetLastPause().End))-s.GetBaseRTT() < minOutageQueue/2
	if isPrompt {
		l.promptSentAt, l.isHolding = max(l.promptSentAt, sentAt), l.isHolding && sentAt < s.rate.hold.startAt
	}
	return isPrompt
}

// GetLinkTestInterval returns the time between the link tests of a silent outage, and between its polls while the link counts as down.
// At first they are so many that no ordinary burst of loss imitates a failure of the link. They then slow down
// for as long as a queue may be the cause and could still deliver within the stall bound.
func (s *SenderSession) GetLinkTestInterval(now machine.Time) time.Duration {
	switch isDown := s.liveness.state == sessionLinkDown; {
	case isDown && now.Sub(s.monitor.outageSince) < flows.WatermarkTimeout:
		return outageTimeout
	case !isDown && now.Sub(s.getQuietEnd()) < linkTestDuration:
		return linkTestDuration / linkTestCount
	default:
		return outageTimeout / 2
	}
}

// recordAckDelay follows each acknowledgment.
func (s *SenderSession) recordAckDelay(now machine.Time) {
	l, queueDelay := &s.liveness, s.getAckAge(now)-s.GetBaseRTT()
	switch l.isCongested = true; {
	case s.monitor.outageSince != 0 && queueDelay > minOutageQueue:
		l.congestedUntil = machine.Never
	case s.HasBottleneck() || queueDelay > maxDelayVariation || s.loop.credit.isHeld && queueDelay > minCommonQueue:
		l.congestedUntil = max(now.Add(linkSilenceTimeout), s.getHoldEnd(now))
	default:
		l.isCongested, l.congestedUntil = false, 0
	}
	if l.isCongested && l.state == sessionLinkDown {
		s.RecordLinkRoundTrip(now, l.linkDownAt)
	}
	if queueDelay > maxDelayVariation {
		s.recordLongQueue(now)
	}
}

// recordLongQueue follows an answer that has waited for over maxDelayVariation. The flows keep only the time in which
// a link that has buffered its packets during an outage brings a new watermark.
func (s *SenderSession) recordLongQueue(now machine.Time) {
	l := &s.liveness
	if l.state == sessionLinkDown {
		l.applyInput(now, inputStale, 0)
	}
	l.shiftedStart = min(l.shiftedStart, max(now.Add(linkReturnDelay+2*s.GetBaseRTT()-flows.WatermarkTimeout), l.resumedAt.Add(recoveryDelay-flows.WatermarkTimeout)))
}
