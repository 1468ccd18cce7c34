package gateway

import "testing"

func TestUserFlowLimitFallsWithTheSessionCount(t *testing.T) {
	limits := Limits{MaxFlowCount: 20_000, MaxUserFlowCount: 2048}
	for sessionCount, expected := range map[int64]int64{0: 2048, 100: 2048, 1000: 640, 3750: 256, 100_000: 256} {
		if limit := limits.getUserFlowLimit(sessionCount); limit != expected {
			t.Errorf("getUserFlowLimit(%d) = %d, expected %d", sessionCount, limit, expected)
		}
	}
}
