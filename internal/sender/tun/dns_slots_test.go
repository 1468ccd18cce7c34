package tun

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnansweredLookupsYieldTheirSlotsOnlyWhenNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newLookupSlots()
		ctx, cancel := context.WithCancel(t.Context())
		var lookups sync.WaitGroup
		var endedCount atomic.Int64
		for range maxLookupCount {
			lookups.Go(func() {
				slots.runLookup(ctx, func(ctx context.Context) { <-ctx.Done() })
				endedCount.Add(1)
			})
		}
		synctest.Wait()
		start := time.Now()
		for range 10 {
			slots.runLookup(ctx, func(context.Context) {})
			synctest.Wait()
		}
		if elapsed := time.Since(start); elapsed != minLookupDuration || endedCount.Load() != 1 {
			t.Errorf("further lookups took %v and ended %d others, expected %v and 1", elapsed, endedCount.Load(), minLookupDuration)
		}
		cancel()
		lookups.Wait()
		if synctest.Wait(); len(slots.taken) != 0 {
			t.Errorf("%d slots remain taken", len(slots.taken))
		}
	})
}
