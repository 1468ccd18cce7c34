package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

func TestProbeBehindAGrowingQueueIsNotRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		rtt, silence            time.Duration
		isOvertaken, isRepeated bool
	}{
		"queued":          {rtt: 2 * time.Second},
		"no queue":        {rtt: 100 * time.Millisecond, isRepeated: true},
		"overtaken":       {rtt: 2 * time.Second, isOvertaken: true, isRepeated: true},
		"no more answers": {rtt: 5 * time.Second, silence: maxResendBackoff, isRepeated: true},
	} {
		pair := newIdlePair(t)
		sender, path := pair.getSenderPath()
		probeAt, answerAt := pair.now, pair.now.Add(probeInterval)
		sender.applyPathEvent(probeAt, path, eventOverdue)
		sender.sendProbe(probeAt, path, smallPacketSize, byte(wire.FrameProbe))
		sender.rate.commonRTT.latest, sender.monitor.confirmedAt = test.rtt, answerAt
		if test.isOvertaken {
			sender.monitor.confirmedSendTime = probeAt + 1
		}
		sender.probePath(answerAt.Add(test.silence), path)
		if isRepeated := path.probes.lastAt != probeAt; isRepeated != test.isRepeated {
			t.Errorf("%s: probe repeated = %t, expected %t", name, isRepeated, test.isRepeated)
		}
	}
}
