package checker

import (
	"math"
	"slices"
	"strings"

	"lirra.example/lirra/internal/testing/fleet/scenario"
)

const (
	// A boundary is ignored if it would create a phase shorter than minRunPhaseS, or more than maxRunPhaseCount phases.
	minRunPhaseS     = 2
	maxRunPhaseCount = 16
)

// RunPhase is one row of the time table.
type RunPhase struct {
	Name   string          `json:"name"`
	Window scenario.Window `json:"window_s"`
}

// ListRunPhases returns the measurement window, followed by its parts if the events,
// the load phases or the criteria's windows divide the time in which requests are scheduled.
func ListRunPhases(s *scenario.Scenario) []RunPhase {
	boundaries := listPhaseBoundaries(s)
	phases := []RunPhase{{"measurement window", s.Run.GetMeasurementWindow()}}
	for index := 1; index < len(boundaries); index++ {
		if window := (scenario.Window{boundaries[index-1], boundaries[index]}); window != phases[0].Window {
			phases = append(phases, RunPhase{nameRunPhase(s, window), window})
		}
	}
	return phases
}

func listPhaseBoundaries(s *scenario.Scenario) []float64 {
	candidates := []float64{s.Run.MeasureEndS} // In descending order of precedence.
	for _, event := range s.Events {
		candidates = append(candidates, event.AtS, event.AtS+event.DurationS)
	}
	for _, phase := range s.LoadPhases {
		candidates = append(candidates, phase.WindowS[:]...)
	}
	for _, criterion := range s.Criteria {
		candidates = append(candidates, criterion.WindowS[:]...)
	}
	boundaries := []float64{s.Run.MeasureStartS, s.Run.GetArrivalEndS()}
	for _, candidate := range candidates {
		isNear := func(boundary float64) bool { return math.Abs(boundary-candidate) < minRunPhaseS }
		if candidate > boundaries[0] && candidate < boundaries[1] && len(boundaries) <= maxRunPhaseCount && !slices.ContainsFunc(boundaries, isNear) {
			boundaries = append(boundaries, candidate)
		}
	}
	slices.Sort(boundaries)
	return boundaries
}

// nameRunPhase lists the events whose duration_s covers the middle of window, or else names the last event that precedes it.
func nameRunPhase(s *scenario.Scenario, window scenario.Window) string {
	var names []string
	middleS, lastName, lastEndS := (window[0]+window[1])/2, "steady", math.Inf(-1)
	for _, event := range s.Events {
		name := event.Action
		if event.Target != scenario.All {
			name += " " + event.Target
		}
		switch endS := event.AtS + event.DurationS; {
		case event.AtS > middleS:
		case endS > middleS && !slices.Contains(names, name):
			names = append(names, name)
		case endS > lastEndS:
			lastName, lastEndS = "after "+name, endS
		}
	}
	if len(names) == 0 {
		return lastName
	}
	return strings.Join(names, ", ")
}

// NewQuery returns the query for a total over the phase.
func (p RunPhase) NewQuery(quantity Quantity, scope string) Query {
	return Query{Quantity: quantity, Scope: scope, Window: p.Window}
}

// NewClassQuery returns the query for the samples of the traffic class at classIndex. Outside the measurement window, only the main class is exact.
func (p RunPhase) NewClassQuery(s *scenario.Scenario, quantity Quantity, classIndex int) Query {
	query := p.NewQuery(quantity, s.TrafficClasses[classIndex].Name)
	query.IsCoarse = p.Window != s.Run.GetMeasurementWindow() && classIndex != GetMainClassIndex(s)
	return query
}

func listRunPhaseQueries(s *scenario.Scenario) (queries []Query) {
	for _, phase := range ListRunPhases(s) {
		for _, quantity := range []Quantity{
			Requests, FailedRequests, AcceptedFlows, BrokenFlows, OfferedBytes, GoodputBytes, RelayCapacityBytes, DirectoryRequests, NetworkRTTSeconds,
		} {
			queries = append(queries, phase.NewQuery(quantity, scenario.All))
		}
		for classIndex := range s.TrafficClasses {
			for _, quantity := range []Quantity{CompletionSeconds, BoundSeconds, BoundRatio} {
				queries = append(queries, phase.NewClassQuery(s, quantity, classIndex))
			}
		}
	}
	return queries
}

// PhaseTotals maps a name to its total in each of ListRunPhases.
type PhaseTotals map[string][]float64

// AddInterval divides amount evenly over interval, which must not be empty.
func (t PhaseTotals) AddInterval(phases []RunPhase, name string, interval scenario.Window, amount float64) {
	if t[name] == nil {
		t[name] = make([]float64, len(phases))
	}
	for index, phase := range phases {
		t[name][index] += amount * getOverlapSeconds(interval, phase.Window) / interval.GetSeconds()
	}
}

// GetTotal returns 0 for a name that was never added.
func (t PhaseTotals) GetTotal(name string, phaseIndex int) float64 {
	if phaseIndex >= len(t[name]) {
		return 0
	}
	return t[name][phaseIndex]
}

func mergePhaseTotals(target *PhaseTotals, source PhaseTotals) {
	mergeMaps((*map[string][]float64)(target), source, addVectors)
}

// RecordDatagrams adds totals to Output.DatagramCounts and Output.DatagramBytes.
func (r *Recorder) RecordDatagrams(counts, wireBytes PhaseTotals) {
	r.output.Merge(&Output{DatagramCounts: counts, DatagramBytes: wireBytes})
}
