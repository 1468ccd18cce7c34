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
		if hasData, hasKeepalive := len(options) > 0, sender.findLeastRecentlyProbedPath(now) != nil; hasData != isExpected || hasKeepalive != isExpected {
			t.Errorf("after %v: data = %t, keepalive = %t, expected %t", elapsed, hasData, hasKeepalive, isExpected)
		}
	}
}
