package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
)

func TestOutageTimerResumesOnlyAfterATimelyConfirmation(t *testing.T) {
	for _, test := range []struct {
		estimatedRTT, confirmationAge time.Duration
		isResumed                     bool
	}{
		{2 * time.Second, 2 * time.Second, true},
		{time.Second, 2 * time.Second, false},
		{100 * time.Millisecond, time.Second, false},
	} {
		pair := newIdlePair(t)
		session, _ := pair.getSenderPath()
		sender, common := session.role.(*SenderSession), &session.rate.commonRTT
		common.base, common.latest, common.previous = congestion.BaseDelay{}, test.estimatedRTT, test.estimatedRTT
		common.base.Update(pair.now, 100*time.Millisecond)
		start := pair.now.Add(time.Second)
		sender.sendKeepalive(start.Add(probeInterval))
		now := start.Add(test.confirmationAge)
		sender.monitor.confirmedSendTime = start
		sender.recordConfirmation(now)
		sender.resumeOutageTimer(now)
		if isResumed := sender.monitor.outageAt != machine.Never; isResumed != test.isResumed {
			t.Errorf("%+v: isResumed = %t", test, isResumed)
		}
	}
}
