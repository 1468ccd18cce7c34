package result

import (
	"fmt"

	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// PhaseSummary is one phase of the time table. A request belongs to the phase in which it was scheduled.
type PhaseSummary struct {
	checker.RunPhase
	FailedRequestFraction Number `json:"failed_request_fraction"`
	BrokenFlowFraction    Number `json:"broken_flow_fraction"`
	OfferedMbitS          Number `json:"offered_mbit_s"`
	GoodputMbitS          Number `json:"goodput_mbit_s"`
	DirectoryRequestsPerS Number `json:"directory_requests_per_s"`
	// TrafficClasses omits the classes without a request in the phase.
	TrafficClasses []ClassTimes `json:"traffic_classes"`
	// Datagrams is keyed by purpose.
	Datagrams map[string]DatagramRate `json:"datagrams"`
}

// ClassTimes holds the completion times of one traffic class beside their lower bounds. A failed request takes infinitely long.
type ClassTimes struct {
	Name           string `json:"name"`
	RequestCount   int64  `json:"request_count"`
	FailedFraction Number `json:"failed_fraction"`
	P50S           Number `json:"p50_s"`
	P99S           Number `json:"p99_s"`
	BoundP50S      Number `json:"bound_p50_s"`
	BoundP99S      Number `json:"bound_p99_s"`
	// BoundRatioP50 and BoundRatioP99 are quantiles of each request's time divided by its own bound.
	BoundRatioP50 Number `json:"bound_ratio_p50"`
	BoundRatioP99 Number `json:"bound_ratio_p99"`
	// Typical describes the requests from p40 to p60, and Slowest those above p99. Outside the measurement window, only the probes have them.
	Typical *RequestGroup `json:"typical,omitempty"`
	Slowest *RequestGroup `json:"slowest,omitempty"`
}

func summarizePhases(s *scenario.Scenario, output *checker.Output) (summaries []PhaseSummary) {
	for phaseIndex, phase := range checker.ListRunPhases(s) {
		summaries = append(summaries, summarizePhase(s, output, phaseIndex, phase))
	}
	return summaries
}

func summarizePhase(s *scenario.Scenario, output *checker.Output, phaseIndex int, phase checker.RunPhase) PhaseSummary {
	all := scopeReader{output, phase.NewQuery(0, scenario.All)}
	summary := PhaseSummary{
		RunPhase:              phase,
		FailedRequestFraction: all.getRatio(checker.FailedRequests, checker.Requests),
		BrokenFlowFraction:    all.getRatio(checker.BrokenFlows, checker.AcceptedFlows),
		OfferedMbitS:          all.getRate(checker.OfferedBytes) / BytesPerMbit,
		GoodputMbitS:          all.getRate(checker.GoodputBytes) / BytesPerMbit,
		DirectoryRequestsPerS: all.getRate(checker.DirectoryRequests),
		Datagrams:             summarizeDatagrams(s, output, phaseIndex, phase.Window),
	}
	for classIndex, class := range s.TrafficClasses {
		reader, bins := scopeReader{output, phase.NewClassQuery(s, checker.CompletionSeconds, classIndex)}, output.GetRequestBins(phaseIndex, classIndex)
		if samples := output.GetHistogram(reader.query); samples.Count > 0 {
			summary.TrafficClasses = append(summary.TrafficClasses, ClassTimes{
				Name: class.Name, RequestCount: samples.Count, FailedFraction: Number(samples.InfiniteCount) / Number(samples.Count),
				P50S: reader.getQuantile(checker.CompletionSeconds, 0.5), P99S: reader.getQuantile(checker.CompletionSeconds, 0.99),
				BoundP50S: reader.getQuantile(checker.BoundSeconds, 0.5), BoundP99S: reader.getQuantile(checker.BoundSeconds, 0.99),
				BoundRatioP50: reader.getQuantile(checker.BoundRatio, 0.5), BoundRatioP99: reader.getQuantile(checker.BoundRatio, 0.99),
				Typical: summarizeRequests(bins, 0.4, 0.6), Slowest: summarizeRequests(bins, 0.99, 1),
			})
		}
	}
	return summary
}

// findProbes returns the zero value if the phase has no probe.
func (p *PhaseSummary) findProbes() ClassTimes {
	for _, class := range p.TrafficClasses {
		if class.Name == scenario.ProbeClassName {
			return class
		}
	}
	return ClassTimes{}
}

func formatOptionalTime(seconds Number, hasSamples bool) string {
	if !hasSamples {
		return "-"
	}
	return seconds.formatMilliseconds()
}

// FormatWindow returns a window as the tables label it, without the unit.
func FormatWindow(window scenario.Window) string { return fmt.Sprintf("%v-%v", window[0], window[1]) }

// BuildTimeTables returns the tables that say, for each phase, how long requests took and why.
func (r *Result) BuildTimeTables() []Table {
	return removeEmptyTables(r.buildPhaseTable(), r.buildMachineTable(), r.buildLastMachineTable(), r.buildCPUTable(), r.buildBoundTable(),
		r.buildBreakdownTable("Where the time went, by stage (mean ms)", checker.StageNames[:], func(group *RequestGroup) map[string]Number { return group.StagesS }),
		r.buildBreakdownTable("Where the time went, by cause (mean ms)", checker.CauseNames[:], func(group *RequestGroup) map[string]Number { return group.CausesS }),
		r.buildDatagramTable())
}

func (r *Result) buildPhaseTable() Table {
	table := Table{Title: "Phases", Columns: []string{
		"seconds", "phase", "probe p50 (ms)", "bound", "p99 (ms)", "bound", "failed requests (%)", "broken flows (%)", "offered (Mbit/s)", "goodput (Mbit/s)", "lookups/s",
	}}
	table.Note = "A request belongs to the phase in which it was scheduled. A failed request takes infinitely long."
	for _, phase := range r.Phases {
		probes := phase.findProbes()
		formatTime := func(seconds Number) string { return formatOptionalTime(seconds, probes.RequestCount > 0) }
		table.addRow(FormatWindow(phase.Window), phase.Name, formatTime(probes.P50S), formatTime(probes.BoundP50S), formatTime(probes.P99S), formatTime(probes.BoundP99S),
			(100 * phase.FailedRequestFraction).formatShort(), (100 * phase.BrokenFlowFraction).formatShort(),
			phase.OfferedMbitS.formatShort(), phase.GoodputMbitS.formatShort(), phase.DirectoryRequestsPerS.formatShort())
	}
	return table
}

func (r *Result) buildBoundTable() Table {
	table := Table{Title: "Request times beside their lower bound", Columns: []string{
		"seconds", "class", "requests", "failed (%)", "p50 (ms)", "bound", "ratio", "p99 (ms)", "bound", "ratio", "each / own bound: p50", "p99",
	}}
	table.Note = "The bound is one round trip through the nearest relays, two with TLS, plus the origin's connect and delay, plus the bytes at the rate of the user's link."
	for _, phase := range r.Phases {
		for _, class := range phase.TrafficClasses {
			table.addRow(FormatWindow(phase.Window), class.Name, class.RequestCount, (100 * class.FailedFraction).formatShort(),
				class.P50S.formatMilliseconds(), class.BoundP50S.formatMilliseconds(), (class.P50S / class.BoundP50S).formatShort(),
				class.P99S.formatMilliseconds(), class.BoundP99S.formatMilliseconds(), (class.P99S / class.BoundP99S).formatShort(),
				class.BoundRatioP50.formatShort(), class.BoundRatioP99.formatShort())
		}
	}
	return table
}
