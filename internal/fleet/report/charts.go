package report

import (
	"math"
	"slices"
	"strconv"

	"lirra.example/lirra/internal/fleet/checker"
	"lirra.example/lirra/internal/fleet/result"
	"lirra.example/lirra/internal/fleet/scenario"
)

func buildCharts(s *scenario.Scenario, output *checker.Output, evaluated *result.Result) []chart {
	var charts []chart
	if evaluated.Summary.AllProbes.Count > 0 {
		charts = append(charts, buildLatencyChart(s, output), buildBreakdownChart(&evaluated.Summary))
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
		buildRelayChart(s, output),
	)
}

// buildLatencyChart plots quantiles against -log10(1 - probability), which spreads out the tail.
func buildLatencyChart(s *scenario.Scenario, output *checker.Output) chart {
	getCurve := func(name string, quantity checker.Quantity) series {
		samples, curve := output.GetHistogram(checker.NewSummaryQuery(s, quantity, scenario.ProbeClassName)), series{name: name}
		for x := 0.0; x <= min(math.Log10(float64(samples.Count))+0.02, 4); x += 0.02 {
			if value := samples.GetQuantile(1 - math.Pow(10, -x)); !math.IsInf(value, 1) {
				curve.points = append(curve.points, point{x, value})
			}
		}
		if samples.InfiniteCount > 0 {
			curve.name += " (infinite beyond its end: " + strconv.FormatInt(samples.InfiniteCount, 10) + " failed)"
		}
		return curve
	}
	return chart{
		title: "Probe completion time", xLabel: "percentile", yLabel: "seconds",
		xTicks: []tick{{0, "0"}, {math.Log10(2), "50"}, {1, "90"}, {2, "99"}, {3, "99.9"}, {4, "99.99"}},
		series: []series{getCurve("measured", checker.CompletionSeconds), getCurve("ideal", checker.IdealSeconds)},
	}
}

func buildBreakdownChart(summary *result.Summary) chart {
	getBars := func(name string, offset float64, phases []result.ProbePhase, getValue func(result.ProbePhase) result.Number) series {
		bars := series{name: name}
		for index, phase := range phases {
			bars.points = append(bars.points, point{float64(index) + 0.5 + offset, float64(getValue(phase))})
		}
		return bars
	}
	getMean := func(phase result.ProbePhase) result.Number { return phase.MeanS }
	return chart{
		title: "Where the slowest 1% of probes spent their time", xLabel: "phase", yLabel: "mean seconds", style: styleBars,
		xTicks: []tick{{0, ""}, {0.5, "connect"}, {1.5, "request to first byte"}, {2.5, "transfer"}, {3, ""}},
		series: []series{
			getBars("slowest 1%", -0.2, summary.SlowestProbes.Phases, getMean),
			getBars("their ideal", 0, summary.SlowestProbes.Phases, func(phase result.ProbePhase) result.Number { return phase.IdealS }),
			getBars("all probes", 0.2, summary.AllProbes.Phases, getMean),
		},
	}
}

func buildRelayChart(s *scenario.Scenario, output *checker.Output) chart {
	groups := make([]series, len(s.RelayClasses)+1)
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
		group.name, group.points = name, append(group.points, point{x, 100 * float64(load[0]) / float64(load[1])})
		lowest, highest = min(lowest, math.Floor(x)), max(highest, math.Ceil(x))
	}
	relays := chart{
		title: "Relay load against capacity", xLabel: "uplink capacity (Mbit/s)", yLabel: "% of capacity used", style: stylePoints,
		series: slices.DeleteFunc(groups, func(group series) bool { return len(group.points) == 0 }),
	}
	for exponent := lowest; exponent <= highest; exponent++ {
		relays.xTicks = append(relays.xTicks, tick{exponent, result.Number(math.Pow(10, exponent-3)).String()})
	}
	return relays
}

type timelineReader struct {
	scenario *scenario.Scenario
	output   *checker.Output
}

func (r timelineReader) getRates(name string, quantity checker.Quantity, factor float64) series {
	query, rates := checker.NewTimelineQuery(r.scenario, quantity), series{name: name}
	for index, value := range r.output.GetSeries(query) {
		bucket := query.GetBucketWindow(index)
		rates.points = append(rates.points, point{(bucket[0] + bucket[1]) / 2, factor * value / bucket.GetSeconds()})
	}
	return rates
}

func (r timelineReader) getShares(name string, quantity checker.Quantity) series {
	shares, totals := r.getRates(name, quantity, 100), r.getRates("", checker.RelayInputBytes, 1)
	for index, total := range totals.points {
		shares.points[index].y = min(result.ComputeRatio(shares.points[index].y, total.y), 100)
	}
	return shares
}

func (r timelineReader) buildChart(title, yLabel string, lines ...series) chart {
	run := r.scenario.Run
	timeline := chart{
		title: title, xLabel: "seconds (the measurement window is shaded)", yLabel: yLabel,
		xTicks: computeTicks(run.DrainEndS), series: lines, shaded: run.GetMeasurementWindow(),
	}
	for _, event := range r.scenario.Events {
		if event.AtS <= run.DrainEndS {
			timeline.markers = append(timeline.markers, tick{event.AtS, event.Action})
		}
	}
	return timeline
}
