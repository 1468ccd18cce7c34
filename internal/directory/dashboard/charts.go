package dashboard

import (
	"slices"

	"lirra.example/lirra/internal/chart"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/wire"
)

type quantity struct {
	name     string
	getValue func(directory.Status) float64
}

var chartDefinitions = []struct {
	title, unit string
	// isCounter plots the increase per second.
	isCounter  bool
	quantities []quantity
}{
	{"Throughput over 1 s", "Mbit/s", false, []quantity{
		{"load", func(s directory.Status) float64 { return float64(s.Total.Load) / float64(wire.Mbit) }},
		{"relay capacity", func(s directory.Status) float64 { return float64(s.Total.Capacity) / float64(wire.Mbit) }},
	}},
	{"Users and flows", "count", false, []quantity{
		{"users", func(s directory.Status) float64 { return float64(s.Total.UserCount) }},
		{"open flows", func(s directory.Status) float64 { return float64(s.Total.FlowCount) }},
	}},
	{"Relays", "count", false, []quantity{
		{"registered", func(s directory.Status) float64 { return float64(s.Total.RelayCount) }},
		{"excluded", func(s directory.Status) float64 { return float64(s.Total.ExcludedRelayCount) }},
		{"silent", func(s directory.Status) float64 { return float64(s.Total.Health.SilentRelayCount) }},
	}},
	{"Reporting cells", "count", false, []quantity{{"cells", func(s directory.Status) float64 { return float64(s.CellCount) }}}},
	{"Lookups over 2 s", "per second", true, []quantity{{"at this directory", func(s directory.Status) float64 { return float64(s.LookupCount) }}}},
	{"Blackholes and refusals over 2 s", "per second", true, []quantity{
		{"blackhole verdicts", func(s directory.Status) float64 { return float64(s.Total.BlackholeCount) }},
		{"refused flows", func(s directory.Status) float64 { return float64(s.Total.RefusedFlowCount) }},
	}},
}

func getAgeMinutes(history []directory.Status, sample directory.Status) float64 {
	return history[len(history)-1].Time.Sub(sample.Time).Minutes()
}

// newHistoryChart returns a chart without series, whose X is getAgeMinutes. The newest sample is on the right.
func newHistoryChart(title, unit string, history []directory.Status) chart.Chart {
	maxAge := 1.0
	if len(history) > 0 {
		maxAge = max(maxAge, getAgeMinutes(history, history[0]))
	}
	ticks := chart.ComputeTicks(maxAge)
	slices.Reverse(ticks)
	return chart.Chart{Title: title, XLabel: "minutes ago", YLabel: unit, XTicks: ticks}
}

func buildCharts(history []directory.Status) (charts []chart.Chart) {
	for _, definition := range chartDefinitions {
		built := newHistoryChart(definition.title, definition.unit, history)
		for _, plotted := range definition.quantities {
			built.Series = append(built.Series, plotted.buildSeries(history, definition.isCounter))
		}
		charts = append(charts, built)
	}
	return charts
}

func (q quantity) buildSeries(history []directory.Status, isCounter bool) chart.Series {
	series := chart.Series{Name: q.name}
	followsGap := false
	for index, sample := range history {
		followsGap = followsGap || sample.FollowsGap
		value := q.getValue(sample)
		if isCounter {
			// A sum over the cells jumps when a cell appears, disappears or restarts.
			previous := history[max(index-1, 0)]
			if !sample.Time.After(previous.Time) || sample.CellCount != previous.CellCount || value < q.getValue(previous) {
				continue
			}
			value = (value - q.getValue(previous)) / sample.Time.Sub(previous.Time).Seconds()
		}
		series.Points = append(series.Points, chart.Point{X: getAgeMinutes(history, sample), Y: value, FollowsGap: followsGap})
		followsGap = false
	}
	return series
}
