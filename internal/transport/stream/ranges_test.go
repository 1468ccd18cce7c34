package stream

import "testing"

func TestRangeSetsShareStorage(t *testing.T) {
	pool := NewPool()
	allocationCount := testing.AllocsPerRun(10, func() {
		var set RangeSet
		if set.AcquireStorage(pool); !set.IsEmpty() {
			t.Errorf("the acquired storage holds %v, expected no range", set.First())
		}
		set.Add(Range{1, 2})
		set.ReleaseStorage(pool)
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations per set, expected 0", allocationCount)
	}
}
