package congestion

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A fifth of the users send through wireless relays, which add loss and delay that no limit would remove.
func TestLossyRelaysOfManyUsersLimitNoSession(t *testing.T) {
	const baseRTT, relayDelay, lossInterval = 100 * time.Millisecond, 120 * time.Millisecond, 16
	var b Bottleneck
	votes, now := make([]Vote, 100), machine.Time(time.Hour)
	for tick := range 100 {
		for index := range votes {
			vote, hasLossyRelays, delay := &votes[index], index < 20 && tick > 0, time.Duration(0)
			if hasLossyRelays {
				delay = relayDelay
			}
			b.OpenVote(vote, wire.UserID(index))
			vote.AddRTT(now, baseRTT+delay, baseRTT+delay, false)
			vote.AddDelay(delay, 0)
			if vote.meanLoss = 0; hasLossyRelays {
				vote.meanLoss = 1.0 / lossInterval
			}
		}
		now = now.Add(modelTick)
		b.Update(now, len(votes), 0, machine.Pause{})
		if limit := b.GetLimit(now, &votes[0]); limit.PacketCount != 0 {
			t.Fatalf("the limit is %+v in tick %d, expected none", limit, tick)
		}
	}
}
