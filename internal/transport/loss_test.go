package transport

import "testing"

func TestOnlyARecoveryFromDataLossExtendsAStreak(t *testing.T) {
	var streak lossStreak
	for expectedCount := int8(1); expectedCount <= maxStreakRecoveries; expectedCount++ {
		streak.recordOutcome(false)
		for range maxStreakRecoveries {
			streak.recordRecovery()
		}
		if streak.recoveryCount != expectedCount {
			t.Fatalf("recoveryCount = %d, expected %d", streak.recoveryCount, expectedCount)
		}
	}
}

func TestBlackholeDoesNotRaiseTheCommonLoss(t *testing.T) {
	var monitor pathMonitor
	var path Path
	large, small := &sentPacket{size: 1000}, &sentPacket{size: 100}
	monitor.recordOutcome(&path, large, false)
	path.lease.loss.recordLost(large)
	monitor.recordOutcome(&path, small, true)
	afterSmall := monitor.loss.getFraction()
	if monitor.recordOutcome(&path, large, true); afterSmall != 0 || monitor.loss.getFraction() != 0.5 {
		t.Errorf("the loss is %v after a small confirmation and %v after a large one, expected 0 and 0.5", afterSmall, monitor.loss.getFraction())
	}
}
