package volunteer

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

func TestReservationCoversOnlyObservedTrafficOnAFastDisk(t *testing.T) {
	for _, rateLimit := range []wire.Rate{0, 100 * wire.Mbit} {
		demand, now := demandEstimate{peakWriteDuration: time.Millisecond}, time.Unix(2e9, 0)
		for _, counter := range []uint64{0, 3000, 50_000, 1_000_000} {
			if now = now.Add(time.Millisecond); demand.update(now, counter, rateLimit) != 4*counter {
				t.Errorf("rate limit %v: the estimate after %d bytes in the first second is %+v", rateLimit, counter, demand)
			}
		}
		demand.peakWriteDuration = time.Second
		if reservedBytes := demand.update(now, 1_000_000, rateLimit); reservedBytes < uint64(2*max(rateLimit, minPeakRate)) {
			t.Errorf("rate limit %v: a slow disk reserves only %d bytes", rateLimit, reservedBytes)
		}
	}
}
