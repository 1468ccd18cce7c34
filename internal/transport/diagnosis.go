package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// PathSummary describes the healthy paths of a session for the operator.
type PathSummary struct {
	PathCount int
	// RTT is the session's base round trip, and LossFraction the mean loss of its paths' data packets.
	RTT          time.Duration
	LossFraction float64
	// RelayRate is the sum of the relays' rates, and BusyRelayRate that of the relays with a queue of any user's packets.
	RelayRate, BusyRelayRate wire.Rate
	// IsLinkFull is set while the user's link has a queue, or its rate control avoids one.
	IsLinkFull bool
}

// SummarizePaths changes no state.
func (s *Session) SummarizePaths(now machine.Time) PathSummary {
	summary := PathSummary{RTT: s.GetBaseRTT(), IsLinkFull: s.rate.access.IsFull()}
	for _, path := range s.paths {
		if !path.IsHealthy() {
			continue
		}
		summary.PathCount++
		summary.LossFraction += float64(path.window.LossFraction)
		rate := path.pacer.GetRate()
		if summary.RelayRate += rate; path.pacer.GetBacklog(now) > 0 {
			summary.BusyRelayRate += rate
		}
	}
	summary.LossFraction /= float64(max(summary.PathCount, 1))
	return summary
}
