package daemon

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/wire"
)

// An idle gateway's memory per user matters, and a busy gateway's CPU time. Flows and paths allocate in proportion to
// the traffic, so the heap may exceed its live size by the traffic of headroomDuration (journal/gateway-cpu-profile.md).
const (
	headroomDuration           = 300 * time.Millisecond
	minGCPercent, maxGCPercent = 8, 48
	// initialGCPercent lasts for one tuningInterval, in which a successor's heap grows from nothing to a whole cell's.
	initialGCPercent = 100
	// gcPercentStep makes changes rare, because each one stops all event loops.
	gcPercentStep  = 4
	tuningInterval = 3 * time.Second
)

// selectGCPercent returns current unless it is at least gcPercentStep away from the percentage that trafficRate calls for.
func selectGCPercent(current int, trafficRate wire.Rate, liveBytes uint64) int {
	target := min(100*float64(trafficRate.GetByteCount(headroomDuration))/float64(max(liveBytes, 1)), maxGCPercent)
	if selected := max(int(target), minGCPercent); selected == minGCPercent || max(selected-current, current-selected) >= gcPercentStep {
		return selected
	}
	return current
}

// tuneCollector adapts the garbage collector to the gateway's traffic until ctx ends.
func tuneCollector(ctx context.Context, getStatus func() gateway.Status) {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var previousBytes uint64
	for percent, ticks := initialGCPercent, time.Tick(tuningInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		counters := getStatus().Transport
		trafficBytes := counters.SentBytes + counters.ReceivedBytes
		metrics.Read(liveHeap)
		if selected := selectGCPercent(percent, wire.ComputeRate(int64(trafficBytes-previousBytes), tuningInterval), liveHeap[0].Value.Uint64()); selected != percent {
			percent = selected
			debug.SetGCPercent(percent)
		}
		previousBytes = trafficBytes
	}
}
