package checker

import (
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// getCellScope returns the scope that a criterion's cells value requires of a user.
func getCellScope(cells string) scopeID {
	return getScopeID(cellScope, 1+slices.Index([]string{scenario.CellsTargeted, scenario.CellsOther}, cells))
}

// SetTargeted records whether the latest gateway event hit a gateway that the user had a session with.
// It also applies to the flows that are already open, which share the scope lists.
func (u *UserMonitor) SetTargeted(isTargeted bool) {
	scope := getCellScope(scenario.CellsOther)
	if isTargeted {
		scope = getCellScope(scenario.CellsTargeted)
	}
	for _, scopes := range u.classScopes {
		scopes[len(scopes)-1] = scope
	}
}

// countSource also lists a source whose flows are all outside a query's window.
func (r *Recorder) countSource(scopes []scopeID, seconds float64, source netip.Addr) {
	for target := range r.findAccumulators(SourceFlows, scopes) {
		if target.sourceCounts == nil {
			target.sourceCounts = map[netip.Addr]int64{}
			r.output.SourceFlows[target.getKey()] = target.sourceCounts
		}
		count := target.sourceCounts[source]
		if target.Window.Contains(seconds) {
			count++
		}
		target.sourceCounts[source] = count
	}
}

// GetSourceFlows returns the flow count of each gateway address for a query of SourceFlows.
func (o *Output) GetSourceFlows(query Query) map[netip.Addr]int64 {
	return o.SourceFlows[query.getKey()]
}
