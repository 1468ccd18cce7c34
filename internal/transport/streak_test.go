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
