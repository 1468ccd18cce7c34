package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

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

func TestBlackholeDoesNotRaiseTheSharedLoss(t *testing.T) {
	var monitor pathMonitor
	var path Path
	table := pathTable{paths: []*Path{&path}}
	large, small := &sentPacket{size: 1000}, &sentPacket{size: 100}
	large.sendTime, small.sendTime = machine.Time(time.Hour), machine.Time(2*time.Hour)
	monitor.recordOutcome(&path, large, false)
	path.lease.loss.recordLost(large)
	monitor.recordOutcome(&path, small, true)
	afterSmall := table.getSharedLoss(nil, 0)
	if monitor.recordOutcome(&path, large, true); afterSmall != 0 || table.getSharedLoss(nil, 0) != 0.75 {
		t.Errorf("the loss is %v after a small confirmation and %v after a large one, expected 0 and 0.75", afterSmall, table.getSharedLoss(nil, 0))
	}
	if own := table.getSharedLoss(&path, 0); own != 0 {
		t.Errorf("the loss without the only path is %v, expected 0", own)
	}
}

func TestUnlikelyLossDependsOnTheSharedLoss(t *testing.T) {
	for _, test := range []struct {
		lostCount, count int
		sharedLoss       float64
		expected         bool
	}{
		{0, 0, 0, false}, {0, 32, 0, false}, {4, 4, 0, true}, {4, 4, 0.05, true}, {4, 4, 0.1, false}, {12, 12, 0.36, true},
		{8, 32, 0.02, true}, {8, 32, 0.1, false}, {0, 32, 0.9, false}, {32, 32, 1, false},
	} {
		if result := isUnlikelyLoss(test.lostCount, test.count, test.sharedLoss); result != test.expected {
			t.Errorf("%+v: the result is %t", test, result)
		}
	}
}

func TestPersistentLossNeedsOtherPathsThatDeliver(t *testing.T) {
	for otherCount, expected := range map[uint8]bool{0: false, lossHistorySize / 2: false, lossHistorySize: true} {
		var session Session
		path := &Path{state: pathSuspect, history: lossHistory{0xaaaaaaaa, lossHistorySize, lossStreak{recoveryCount: maxStreakRecoveries}}}
		session.paths = []*Path{path, {history: lossHistory{count: otherCount}}}
		if result := session.hasPersistentLoss(path); result != expected {
			t.Errorf("the result is %t beside %d confirmed packets of another path", result, otherCount)
		}
	}
}
