package flows

import "lirra.example/lirra/internal/wire"

// Counters are cumulative totals of the flows that share them.
type Counters struct {
	// DeliveredBytes counts the bytes that the far end's TCP peer acknowledged.
	DeliveredBytes uint64 `json:"delivered_bytes"`
	OpenedFlows    uint64 `json:"opened_flows"`
	FinishedFlows  uint64 `json:"finished_flows"`
	RefusedFlows   uint64 `json:"refused_flows"`
	BrokenFlows    uint64 `json:"broken_flows"`
	// ResetFlows counts the opened flows that ended with a reset and are not broken.
	ResetFlows uint64 `json:"reset_flows"`
	// ResumedFlows counts the flows that continued after a restart of their gateway.
	ResumedFlows uint64 `json:"resumed_flows"`
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.DeliveredBytes += other.DeliveredBytes
	c.OpenedFlows += other.OpenedFlows
	c.FinishedFlows += other.FinishedFlows
	c.RefusedFlows += other.RefusedFlows
	c.BrokenFlows += other.BrokenFlows
	c.ResetFlows += other.ResetFlows
	c.ResumedFlows += other.ResumedFlows
}

// countResult counts a refusal that loses bytes as both refused and broken.
func (c *Counters) countResult(result Result) {
	if result.IsRefused {
		c.RefusedFlows++
	}
	switch {
	case result.Reason == wire.ReasonNone:
		c.FinishedFlows++
	case result.IsBroken():
		c.BrokenFlows++
	case !result.IsRefused:
		c.ResetFlows++
	}
}
