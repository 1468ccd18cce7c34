package transport

import "testing"

func TestBulkDataUsesSlowPathsOnlyWhileFastPathsAreFull(t *testing.T) {
	for fastRoom, expectedQuota := range []int{maxBurstPackets, 0} {
		options := []pathOption{{room: fastRoom}, {start: 2 * maxBulkLag, room: 1}, {start: 2 * maxOverflowLag, room: 1}}
		assignBulkQuotas(options, maxOverflowLag)
		if options[1].quota != expectedQuota || options[2].quota != 0 {
			t.Errorf("with room for %d packets on the fast path, the slow paths have quotas of %d and %d, expected %d and 0",
				fastRoom, options[1].quota, options[2].quota, expectedQuota)
		}
	}
}
