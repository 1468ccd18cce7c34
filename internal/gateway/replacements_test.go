package gateway

import "testing"

func TestReplacementsMatchTheLostPaths(t *testing.T) {
	for _, test := range []struct {
		pathCounts    []int
		expectedCount uint8
	}{
		{[]int{10, 12}, 0},
		{[]int{10, 9}, 1},
		{[]int{10, 9, 10, 9}, 2},
		{[]int{60, 1}, candidatesPerMessage},
	} {
		var state replacementState
		for _, count := range test.pathCounts {
			state.recordPathCount(count)
		}
		if state.neededCount != test.expectedCount {
			t.Errorf("neededCount = %d after the path counts %v, expected %d", state.neededCount, test.pathCounts, test.expectedCount)
		}
	}
}
