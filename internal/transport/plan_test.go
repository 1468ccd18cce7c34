package transport

import "testing"

func TestBulkDataUsesSlowPathsOnlyWhileFastPathsAreFull(t *testing.T) {
	for fastRoom, slowQuota := range []int{maxBurstPackets, 0} {
		options := []pathOption{{room: fastRoom}, {start: maxBulkLag}, {start: 2 * maxBulkLag, room: 1}, {start: 2 * maxOverflowLag, room: 1}}
		assignBulkQuotas(options, maxOverflowLag)
		for index, expectedQuota := range []int{maxBurstPackets, maxBurstPackets, slowQuota, 0} {
			if options[index].quota != expectedQuota {
				t.Errorf("with room for %d packets on the fast path, option %d has a quota of %d, expected %d", fastRoom, index, options[index].quota, expectedQuota)
			}
		}
	}
}
