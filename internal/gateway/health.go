package gateway

import (
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/machine"
)

// healthSnapshotInterval is the step in which samples leave a healthWindow.
const healthSnapshotInterval = 2 * time.Second

type healthSnapshot struct {
	time       machine.Time
	histograms latency.Histograms
	// peakRelayCount is the highest number of usable relays until the next snapshot.
	peakRelayCount int
}

// healthWindow derives the figures of the last discovery.HealthWindow from cumulative histograms.
type healthWindow struct {
	// snapshots starts with the newest.
	snapshots [discovery.HealthWindow / healthSnapshotInterval]healthSnapshot
	// busyCellLoad is the cell's load while that exceeds saturatedLoadShare of its capacity, and else zero. All shards read it.
	busyCellLoad atomic.Int64
}

// fillHealth completes summary.Health. It runs for each table.
func (w *healthWindow) fillHealth(now machine.Time, histograms *latency.Histograms, summary *discovery.CellSummary) {
	if summary.Load > summary.Capacity.Scale(saturatedLoadShare) {
		w.busyCellLoad.Store(int64(summary.Load))
	} else {
		w.busyCellLoad.Store(0)
	}
	newest := &w.snapshots[0]
	if now.Sub(newest.time) >= healthSnapshotInterval {
		copy(w.snapshots[1:], w.snapshots[:])
		*newest = healthSnapshot{time: now, histograms: *histograms}
	}
	newest.peakRelayCount = max(newest.peakRelayCount, summary.CountUsableRelays())
	oldest := newest
	for index := range w.snapshots {
		if snapshot := &w.snapshots[index]; snapshot.time != 0 && now.Sub(snapshot.time) <= discovery.HealthWindow {
			oldest, summary.Health.PeakRelayCount = snapshot, max(summary.Health.PeakRelayCount, snapshot.peakRelayCount)
		}
	}
	for phase := range histograms {
		summary.Health.Latency[phase] = histograms[phase].SummarizeSince(&oldest.histograms[phase])
	}
}
