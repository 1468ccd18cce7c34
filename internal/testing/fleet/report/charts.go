package report

import (
	"math"
	"slices"
	"strconv"

	"lirra.example/lirra/internal/chart"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

func buildCharts(s *scenario.Scenario, output *checker.Output, evaluated *result.Result) []chart.Chart {
	var charts []chart.Chart
	if evaluated.Summary.AllProbes.Count > 0 {
		charts = append(charts, buildLatencyChart(s, output), buildBreakdownChart(&evaluated.Summary))
	}
	charts = append(charts, buildRelayChart(s, output))
	for index := range charts {
		charts[index].Title = evaluated.AddWindow(charts[index].Title)
	}
	timeline := timelineReader{s, output}
	return append(charts,
		timeline.buildChart("Goodput", "Mbit/s",
			timeline.getRates("goodput", checker.GoodputBytes, 1.0/result.BytesPerMbit),
			timeline.getRates("offered", checker.OfferedBytes, 1.0/result.BytesPerMbit)),
		timeline.buildChart("Failed requests, by scheduled time", "requests/s", timeline.getRates("failed", checker.FailedRequests, 1)),
		timeline.buildChart("Directory lookups", "requests/s", timeline.getRates("lookups", checker.DirectoryRequests, 1)),
		timeline.buildChart("Hostile share", "% of bytes sent to relays",
			timeline.getShares("dropped by hostile relays", checker.SwallowedBytes),
			timeline.getShares("sent to hostile relays", checker.HostileInputBytes)),
	)
}

// buildLatencyChart plots quantiles against -log10(1 - probability), which spreads out the tail.
func buildLatencyChart(s *scenario.Scenario, output *checker.Output) chart.Chart {
	getCurve := func(name string, quantity checker.Quantity) chart.Series {
		samples, curve := output.GetHistogram(checker.NewSummaryQuery(s, quantity, scenario.ProbeClassName)), chart.Series{Name: name}
		for x := 0.0; x <= min(math.Log10(float64(samples.Count))+0.02, 4); x += 0.02 {
			if value := samples.GetQuantile(1 - math.Pow(10, -x)); !math.IsInf(value, 1) {
				curve.Points = append(curve.Points, chart.Point{X: x, Y: value})
			}
		}
		if samples.InfiniteCount > 0 {
			curve.Name += " (infinite beyond its end: " + strconv.FormatInt(samples.InfiniteCount, 10) + " failed)"
		}
		return curve
	}
	return chart.Chart{
		Title: "Probe completion time", XLabel: "percentile", YLabel: "seconds",
		XTicks: []chart.Tick{
			{Position: 0, Label: "0"}, {Position: math.Log10(2), Label: "50"}, {Position: 1, Label: "90"},
			{Position: 2, Label: "99"}, {Position: 3, Label: "99.9"}, {Position: 4, Label: "99.99"},
		},
		Series: []chart.Series{getCurve("measured", checker.CompletionSeconds), getCurve("ideal", checker.IdealSeconds), getCurve("lower bound", checker.BoundSeconds)},
	}
}

func buildBreakdownChart(summary *result.Summary) chart.Chart {
	getBars := func(name string, offset float64, phases []result.ProbePhase, getValue func(result.ProbePhase) result.Number) chart.Series {
		bars := chart.Series{Name: name}
		for index, phase := range phases {
			bars.Points = append(bars.Points, chart.Point{X: float64(index) + 0.5 + offset, Y: float64(getValue(phase))})
		}
		return bars
	}
	getMean := func(phase result.ProbePhase) result.Number { return phase.MeanS }
	return chart.Chart{
		Title: "Where the slowest 1% of probes spent their time", XLabel: "phase", YLabel: "mean seconds", Style: chart.StyleBars,
		XTicks: []chart.Tick{
			{Position: 0, Label: ""}, {Position: 0.5, Label: "connect"}, {Position: 1.5, Label: "request to first byte"},
			{Position: 2.5, Label: "transfer"}, {Position: 3, Label: ""},
		},
		Series: []chart.Series{
			getBars("slowest 1%", -0.2, summary.SlowestProbes.Phases, getMean),
			getBars("their ideal", 0, summary.SlowestProbes.Phases, func(phase result.ProbePhase) result.Number { return phase.IdealS }),
			getBars("all probes", 0.2, summary.AllProbes.Phases, getMean),
		},
	}
}

func buildRelayChart(s *scenario.Scenario, output *checker.Output) chart.Chart {
	groups := make([]chart.Series, len(s.RelayClasses)+1)
	lowest, highest := 2.0, 4.0
	for index := range s.Population.RelayCount {
		load := output.RelayLoads[index]
		if len(load) < 2 || load[1] <= 0 {
			continue
		}
		relay := s.GetRelay(index)
		group, name := &groups[relay.ClassIndex], relay.Class.Name
		if relay.Group != nil {
			group, name = &groups[len(groups)-1], "hostile"
		}
		x := math.Log10(float64(load[1]) / s.Run.GetMeasurementWindow().GetSeconds())
		group.Name, group.Points = name, append(group.Points, chart.Point{X: x, Y: 100 * float64(load[0]) / float64(load[1])})
		lowest, highest = min(lowest, math.Floor(x)), max(highest, math.Ceil(x))
	}
	relays := chart.Chart{
		Title: "Relay load against capacity", XLabel: "uplink capacity (Mbit/s)", YLabel: "% of capacity used", Style: chart.StylePoints,
		Series: slices.DeleteFunc(groups, func(group chart.Series) bool { return len(group.Points) == 0 }),
	}
	for exponent := lowest; exponent <= highest; exponent++ {
		relays.XTicks = append(relays.XTicks, chart.Tick{Position: exponent, Label: result.Number(math.Pow(10, exponent-3)).String()})
	}
	return relays
}

type timelineReader struct {
	scenario *scenario.Scenario
	output   *checker.Output
}

func (r timelineReader) getRates(name string, quantity checker.Quantity, factor float64) chart.Series {
	query, rates := checker.NewTimelineQuery(r.scenario, quantity), chart.Series{Name: name}
	for index, value := range r.output.GetSeries(query) {
		bucket := query.GetBucketWindow(index)
		rates.Points = append(rates.Points, chart.Point{X: (bucket[0] + bucket[1]) / 2, Y: factor * value / bucket.GetSeconds()})
	}
	return rates
}

func (r timelineReader) getShares(name string, quantity checker.Quantity) chart.Series {
	shares, totals := r.getRates(name, quantity, 100), r.getRates("", checker.RelayInputBytes, 1)
	for index, total := range totals.Points {
		shares.Points[index].Y = min(result.ComputeRatio(shares.Points[index].Y, total.Y), 100)
	}
	return shares
}

func (r timelineReader) buildChart(title, yLabel string, lines ...chart.Series) chart.Chart {
	run := r.scenario.Run
	return chart.Chart{
		Title: title, XLabel: "seconds (the measurement window is shaded)", YLabel: yLabel,
		XTicks: chart.ComputeTicks(run.DrainEndS), Series: lines, Shaded: run.GetMeasurementWindow(), Markers: buildMarkers(r.scenario),
	}
}
