package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A link that is down earns polls beyond the credit, but only for a session with a flow, and whatever the number of paths.
func TestPollRateIsBoundedWhileTheLinkIsDown(t *testing.T) {
	const settleDuration, duration = 20 * time.Second, 40 * time.Second
	for hasFlow, rates := range map[bool]struct{ minRate, maxRate float64 }{true: {2, 4.4}, false: {0.5, 1.1}} {
		for _, pathCount := range []wire.RelayID{minLinkTestPathCount, 24} {
			pair := newIdlePair(t)
			session := pair.sender.session
			if !hasFlow {
				session.flows.Find(0).Abort(pair.now)
				pair.runSteps(1000, nil)
			}
			for relay := range pathCount - 1 {
				session.AddPath(pair.now, 2+relay, relayAddress, 0, &RelayBudget{})
			}
			countPackets := func(duration time.Duration) uint64 {
				initialCount := session.Counters.SentPackets
				for end := pair.now.Add(duration); pair.now < end; pair.now = pair.now.Add(time.Millisecond) {
					session.Advance(pair.now)
				}
				return session.Counters.SentPackets - initialCount
			}
			countPackets(settleDuration)
			rate, state := float64(countPackets(duration))/duration.Seconds(), session.role.(*SenderSession).liveness.state
			if rate < rates.minRate || rate > rates.maxRate || state != sessionLinkDown {
				t.Errorf("hasFlow = %t, %d paths: %v packets/s in state %d, expected %+v in state %d", hasFlow, pathCount, rate, state, rates, sessionLinkDown)
			}
		}
	}
}

func TestProbeBehindAQueueIsNotRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		rtt, silence                     time.Duration
		hasData, isOvertaken, isRepeated bool
	}{
		"long round trip": {rtt: 2 * time.Second},
		"no queue":        {rtt: 100 * time.Millisecond, isRepeated: true},
		"queued data":     {rtt: 100 * time.Millisecond, hasData: true},
		"overtaken":       {rtt: 100 * time.Millisecond, hasData: true, isOvertaken: true, isRepeated: true},
		"no more answers": {rtt: 100 * time.Millisecond, hasData: true, silence: outageTimeout, isRepeated: true},
	} {
		pair := newIdlePair(t)
		sender, path := pair.getSenderPath()
		probeAt, answerAt := pair.now, pair.now.Add(probeInterval)
		sender.applyPathEvent(probeAt, path, eventOverdue)
		sender.rate.commonRTT.latest, sender.rate.commonRTT.previous = test.rtt, test.rtt
		sender.sendProbe(probeAt, controlPacket{path: path, request: wire.FrameProbe, size: smallPacketSize})
		if sender.monitor.confirmedAt, path.lastDataAt = answerAt, machine.Time(0); test.hasData {
			path.lastDataAt = probeAt
		}
		if test.isOvertaken {
			sender.monitor.confirmedSendTime = probeAt + 1
		}
		if isRepeated := sender.sendDueProbe(answerAt.Add(test.silence), path); isRepeated != test.isRepeated {
			t.Errorf("%s: probe repeated = %t, expected %t", name, isRepeated, test.isRepeated)
		}
	}
}
