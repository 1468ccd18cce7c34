package transport

import "testing"

// The other paths lose the same fraction in both cases.
func TestSharedBurstsExplainTwoBurstsOnOnePath(t *testing.T) {
	for otherBits, expected := range map[uint32]bool{0x00001f00: false, 0x01111100: true} {
		var session Session
		path := &Path{state: pathSuspect, history: lossHistory{0xbd801be0, lossHistorySize, lossStreak{recoveryCount: maxStreakRecoveries}}}
		session.paths = []*Path{path}
		for _, lostBits := range []uint32{otherBits, 0, 0, 0} {
			session.paths = append(session.paths, &Path{history: lossHistory{lostBits: lostBits, count: lossHistorySize}})
		}
		if result := session.hasPersistentLoss(path); result != expected {
			t.Errorf("the result is %t beside the losses %032b, expected %t", result, otherBits, expected)
		}
	}
}
