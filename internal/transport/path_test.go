package transport

import (
	"testing"
	"time"
)

func TestSenderAvoidsRetiringPathUntilTimeout(t *testing.T) {
	pair := newIdlePair(t)
	sender := pair.sender.session
	sender.RequestRetirement(pair.now, sender.paths[0])
	for elapsed, isExpected := range map[time.Duration]bool{0: false, retirementTimeout: true} {
		now := pair.now.Add(elapsed)
		options, _ := sender.planPaths(now, demand{packetCount: 1, maxQueueDelay: shortQueueDelay})
		if hasData, hasPoll := len(options) > 0, sender.selectPollPath(now, false) != nil; hasData != isExpected || hasPoll != isExpected {
			t.Errorf("after %v: data = %t, poll = %t, expected %t", elapsed, hasData, hasPoll, isExpected)
		}
	}
}
