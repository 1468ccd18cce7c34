package transport

import (
	"testing"
	"time"
)

func TestBulkDataAvoidsPathsWhoseFirstPacketArrivesLate(t *testing.T) {
	options := []pathOption{
		{start: 20 * time.Millisecond, packetInterval: 10 * time.Millisecond},
		{start: 200 * time.Millisecond, packetInterval: 100 * time.Millisecond},
		{start: 500 * time.Millisecond, packetInterval: time.Millisecond},
		{start: 0, packetInterval: 500 * time.Millisecond},
	}
	assignBulkQuotas(options)
	for index, expectedQuota := range []int{maxBurstPackets, maxBurstPackets, 0, 0} {
		if options[index].quota != expectedQuota {
			t.Errorf("option %d has a quota of %d, expected %d", index, options[index].quota, expectedQuota)
		}
	}
}
