package congestion

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestJitterIsDelayThatAllOfManySessionsShare(t *testing.T) {
	const delay = 80 * time.Millisecond
	for name, test := range map[string]struct {
		sessionCount, delayedCount wire.UserID
		isJitter                   bool
	}{
		"all sessions": {20, 20, true}, "all but one": {20, 19, false}, "few sessions": {3, 3, false},
	} {
		var jitter CommonJitter
		now := machine.Time(time.Hour)
		for range 200 {
			now = now.Add(10 * time.Millisecond)
			for session := range test.sessionCount {
				sample := delay
				if session >= test.delayedCount {
					sample = 0
				}
				jitter.AddSample(now, now.Add(-2*delay), session, sample)
			}
		}
		if estimate := jitter.Get(now); (estimate > delay*9/10) != test.isJitter || estimate > delay || jitter.Get(now.Add(jitterDecay)) != 0 {
			t.Errorf("%s: the estimate is %v, and %v after jitterDecay", name, estimate, jitter.Get(now.Add(jitterDecay)))
		}
	}
}
