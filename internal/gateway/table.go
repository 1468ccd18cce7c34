package gateway

import (
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
)

// BuildTable is CaptureTable followed by FinishTable, for a caller whose loop may block.
func (g *Gateway) BuildTable(now machine.Time) discovery.CellTable {
	g.CaptureTable(now)
	return g.FinishTable()
}

// CaptureTable copies what FinishTable needs of the event loop's state.
func (g *Gateway) CaptureTable(now machine.Time) { g.registry.CaptureTable(now, &g.tableSource) }

// FinishTable returns what the gateway pushes to the directories, and updates its own lookups and offers.
// It may run on any goroutine, once after each CaptureTable and before the next.
func (g *Gateway) FinishTable() discovery.CellTable {
	now, table, status := g.tableSource.GetTime(), g.tableSource.BuildTable(), g.GetStatus()
	summary := &table.Summary
	summary.UserCount, summary.FlowCount = status.activeSessionCount, status.FlowCount+g.countInheritedFlows()
	summary.RefusedFlowCount, summary.BlackholeCount = status.Transport.RefusedFlows, status.BlackholeCount
	summary.Pressure = g.overload.getPressure()
	summary.Saturated, summary.Impaired, summary.Draining = status.Saturated, status.Impaired, status.Draining
	g.health.fillHealth(now, &status.Latency, summary)
	sampler := discovery.NewSampler(table)
	g.sampler.Store(sampler)
	g.updateOffers(now, table, sampler)
	return table
}
