package directory

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lirra.example/lirra/internal/discovery"
)

const (
	historyInterval = 2 * time.Second
	historyLength   = 900
)

// Status is a snapshot of a replica and of the fleet as it sees it.
type Status struct {
	Time           time.Time `json:"time"`
	ManifestSerial uint64    `json:"manifest_serial"`
	LookupCount    uint64    `json:"lookup_count"`
	CellCount      int       `json:"cell_count"`
	// Total sums the live cells.
	Total discovery.CellSummary   `json:"total"`
	Cells []discovery.CellSummary `json:"cells,omitempty"`
}

// GetStatus returns a snapshot. The replica is ready once CellCount is positive.
func (s *Server) GetStatus() Status {
	status := Status{Time: time.Now(), ManifestSerial: s.config.Store.Get().Serial, LookupCount: s.metrics.lookupCount.Load(), Cells: s.cells.listSummaries()}
	status.CellCount = len(status.Cells)
	for _, cell := range status.Cells {
		status.Total.RelayCount += cell.RelayCount
		status.Total.UserCount += cell.UserCount
		status.Total.FlowCount += cell.FlowCount
		status.Total.ExcludedRelayCount += cell.ExcludedRelayCount
		status.Total.Capacity += cell.Capacity
		status.Total.Load += cell.Load
		status.Total.RefusedFlowCount += cell.RefusedFlowCount
		status.Total.BlackholeCount += cell.BlackholeCount
	}
	return status
}

type metrics struct {
	lookupCount                        *atomic.Uint64
	refusals, introductions, evictions prometheus.Counter
	collectors                         []prometheus.Collector
}

func newMetrics(server *Server) metrics {
	m := metrics{
		lookupCount:   new(atomic.Uint64),
		refusals:      prometheus.NewCounter(prometheus.CounterOpts{Name: "lirra_directory_refusals_total", Help: "Senders' requests refused with a retry delay."}),
		introductions: prometheus.NewCounter(prometheus.CounterOpts{Name: "lirra_directory_introductions_total", Help: "Introductions queued for gateways."}),
		evictions:     prometheus.NewCounter(prometheus.CounterOpts{Name: "lirra_directory_evicted_connections_total", Help: "Connections closed at the connection limit."}),
	}
	m.collectors = []prometheus.Collector{
		m.refusals, m.introductions, m.evictions,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "lirra_directory_connections", Help: "Open TCP connections."},
			func() float64 { return float64(server.sockets.getSocketCount()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "lirra_directory_lookups_total", Help: "Senders' candidate lookups."},
			func() float64 { return float64(m.lookupCount.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "lirra_directory_cells", Help: "Gateways that are pushing relay tables."},
			func() float64 { return float64(server.GetStatus().CellCount) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "lirra_directory_relays", Help: "Relays in the live cells."},
			func() float64 { return float64(server.GetStatus().Total.RelayCount) }),
	}
	return m
}

// GetCollectors returns the replica's Prometheus metrics.
func (s *Server) GetCollectors() []prometheus.Collector { return s.metrics.collectors }

// history holds the fleet totals of the last half hour.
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
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		status := s.GetStatus()
		status.Cells = nil
		s.history.mutex.Lock()
		s.history.samples = append(s.history.samples[max(len(s.history.samples)+1-historyLength, 0):], status)
		s.history.mutex.Unlock()
	}
}
