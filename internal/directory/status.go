package directory

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/wire"
)

const (
	historyInterval = 2 * time.Second
	historyLength   = 900
)

// Status is a snapshot of a replica and of the fleet as it sees it.
type Status struct {
	Time                   time.Time `json:"time"`
	ManifestSerial         uint64    `json:"manifest_serial"`
	LookupCount            uint64    `json:"lookup_count"`
	CellCount              int       `json:"cell_count"`
	ConnectionCount        int       `json:"connection_count"`
	RefusalCount           uint64    `json:"refusal_count"`
	IntroductionCount      uint64    `json:"introduction_count"`
	EvictedConnectionCount uint64    `json:"evicted_connection_count"`
	// DuplicateGateways have more than one running process.
	DuplicateGateways []wire.GatewayID `json:"duplicate_gateways,omitempty"`
	// FollowsGap marks the first sample of the history after a pause of the replica.
	FollowsGap bool `json:"-"`
	// Total sums the live cells.
	Total discovery.CellSummary   `json:"total"`
	Cells []discovery.CellSummary `json:"cells,omitempty"`
	// Latencies replaces Cells in the history.
	Latencies []CellLatency `json:"-"`
}

// CellLatency is the discovery.CellHealth.Latency of one cell.
type CellLatency struct {
	Gateway wire.GatewayID
	Phases  [latency.PhaseCount]latency.Percentiles
}

// GetStatus returns a snapshot. The replica is ready once CellCount is positive.
func (s *Server) GetStatus() Status {
	status := Status{Time: time.Now(), ManifestSerial: s.config.Store.Get().GetLatestSerial(), LookupCount: s.metrics.lookupCount.Load(), Cells: s.cells.listSummaries()}
	status.CellCount, status.ConnectionCount = len(status.Cells), s.sockets.getSocketCount()
	status.RefusalCount, status.IntroductionCount, status.EvictedConnectionCount = s.metrics.refusals.Load(), s.metrics.introductions.Load(), s.metrics.evictions.Load()
	status.DuplicateGateways = s.instances.listDuplicates()
	for index := range status.Cells {
		cell := &status.Cells[index]
		cell.Capacity = max(cell.Capacity, cell.Load) // The estimate lags behind a rising load.
		if !cell.Draining {
			status.Total.UserCount += cell.UserCount // The users of a draining cell also have a session in their next one.
		}
		status.Total.RelayCount += cell.RelayCount
		status.Total.FlowCount += cell.FlowCount
		status.Total.ExcludedRelayCount += cell.ExcludedRelayCount
		status.Total.Health.SilentRelayCount += cell.Health.SilentRelayCount
		status.Total.Capacity += cell.Capacity
		status.Total.Load += cell.Load
		status.Total.RefusedFlowCount += cell.RefusedFlowCount
		status.Total.BlackholeCount += cell.BlackholeCount
	}
	return status
}

type metrics struct {
	lookupCount, refusals, introductions, evictions atomic.Uint64
}

// history holds the fleet totals and the cells' latencies of the last half hour.
type history struct {
	mutex   sync.Mutex
	samples []Status
}

// GetHistory returns the recent snapshots, oldest first, without their Cells.
func (s *Server) GetHistory() []Status {
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	return slices.Clone(s.history.samples)
}

func (s *Server) recordHistory(ctx context.Context) {
	ticker := time.NewTicker(historyInterval)
	defer ticker.Stop()
	for tickTime, resumeTime, followsGap := time.Now(), time.Now(), false; ; tickTime = time.Now() {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		status := s.GetStatus()
		// After a pause of this process all tables are old, although the cells have kept running.
		if status.Time.Sub(tickTime) > historyInterval+discovery.PushInterval {
			resumeTime, followsGap = status.Time, true
		}
		if status.Time.Sub(resumeTime) < summaryLifetime {
			continue
		}
		status.Latencies = make([]CellLatency, len(status.Cells))
		for index, cell := range status.Cells {
			status.Latencies[index] = CellLatency{cell.Gateway, cell.Health.Latency}
		}
		status.Cells, status.FollowsGap, followsGap = nil, followsGap, false
		s.history.mutex.Lock()
		s.history.samples = append(s.history.samples[max(len(s.history.samples)+1-historyLength, 0):], status)
		s.history.mutex.Unlock()
	}
}
