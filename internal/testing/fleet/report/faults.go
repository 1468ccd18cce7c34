package report

import (
	"cmp"
	"fmt"
	"slices"

	"lirra.example/lirra/internal/chart"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// fault is an event, or the activity of a hostile group. Its number in the report is its index plus one.
type fault struct {
	startS, endS   float64
	action, target string
}

func listFaults(s *scenario.Scenario) []fault {
	var faults []fault
	for _, group := range s.HostileGroups {
		action := "hostile relays: " + group.Behavior
		if group.ActiveS > 0 && group.InactiveS > 0 {
			action += fmt.Sprintf(" for %v of every %v s", group.ActiveS, group.ActiveS+group.InactiveS)
		}
		faults = append(faults, fault{group.StartS, s.Run.DrainEndS, action, fmt.Sprintf("%s (%d)", group.Name, group.RelayCount)})
	}
	for _, event := range s.Events {
		endS := min(event.AtS+event.DurationS, s.Run.DrainEndS)
		if population.IsPermanent(&event) {
			endS = s.Run.DrainEndS
		}
		faults = append(faults, fault{event.AtS, endS, event.Action, fmt.Sprintf("%v%% of %s", result.Number(100*event.Share), event.Target)})
	}
	slices.SortStableFunc(faults, func(a, b fault) int { return cmp.Compare(a.startS, b.startS) })
	return slices.DeleteFunc(faults, func(f fault) bool { return f.startS >= s.Run.DrainEndS })
}

func buildFaultTable(s *scenario.Scenario) result.Table {
	table := result.Table{Title: "Faults; the charts mark the start and the end of each with its number", Columns: []string{"number", "seconds", "fault", "target"}}
	for index, listed := range listFaults(s) {
		table.Rows = append(table.Rows, []string{fmt.Sprint(index + 1), fmt.Sprintf("%v-%v", listed.startS, listed.endS), listed.action, listed.target})
	}
	return table
}

// buildMarkers marks every start and end of a fault.
func buildMarkers(s *scenario.Scenario) []chart.Tick {
	var markers []chart.Tick
	for index, listed := range listFaults(s) {
		markers = append(markers, chart.Tick{Position: listed.startS, Label: fmt.Sprint(index+1, " starts")})
		if listed.endS > listed.startS && listed.endS < s.Run.DrainEndS {
			markers = append(markers, chart.Tick{Position: listed.endS, Label: fmt.Sprint(index+1, " ends")})
		}
	}
	return markers
}
