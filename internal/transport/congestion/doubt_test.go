package congestion

import (
	"math/rand/v2"
	"testing"
)

func TestDoubtEndsAtLowLossAndRarelyAtAThird(t *testing.T) {
	const trialCount, packetCount = 10_000, 300
	random := rand.New(rand.NewPCG(1, 2))
	countEndedDoubts := func(lossFraction float64) (endedCount int) {
		for range trialCount {
			var doubt Doubt
			doubt.RecordLoss(true)
			for index := 0; index < packetCount && doubt.Level > 0; index++ {
				if random.Float64() < lossFraction {
					doubt.RecordLoss(true)
				} else {
					doubt.RecordDeliveries(1, true)
				}
			}
			if doubt.GetDelay() == 0 {
				endedCount++
			}
		}
		return endedCount
	}
	if honestCount, droppingCount := countEndedDoubts(0.02), countEndedDoubts(0.3); honestCount < trialCount || droppingCount > trialCount/200 {
		t.Errorf("%d doubts ended at 2%% of loss and %d at 30%%, expected all %d and at most 0.5%%", honestCount, droppingCount, trialCount)
	}
}

func TestOnlyOwnPacketsEndTheDoubtFromAnOwnLoss(t *testing.T) {
	for _, isOwnLoss := range []bool{false, true} {
		var doubt Doubt
		doubt.RecordLoss(isOwnLoss)
		if doubt.RecordDeliveries(1000, false); (doubt.Level > 0) != isOwnLoss {
			t.Errorf("isOwnLoss = %t: level %d after the peer's packets", isOwnLoss, doubt.Level)
		}
		if doubt.RecordDeliveries(firstLossDebt, true); doubt != (Doubt{}) {
			t.Errorf("isOwnLoss = %t: %+v after %d own packets, expected no doubt", isOwnLoss, doubt, firstLossDebt)
		}
	}
}
