package result

import (
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// Summary describes the measurement window, except where noted.
type Summary struct {
	ProbeP50S                   Number `json:"probe_p50_s"`
	ProbeP99S                   Number `json:"probe_p99_s"`
	IdealProbeP99S              Number `json:"ideal_probe_p99_s"`
	OfferedMbitS                Number `json:"offered_mbit_s"`
	GoodputMbitS                Number `json:"goodput_mbit_s"`
	OpenFlowCount               Number `json:"open_flow_count"`
	OperatorGbitSPerCore        Number `json:"operator_gbit_s_per_core"`
	OperatorRSSBytes            Number `json:"operator_rss_bytes"`
	OperatorBytesPerGoodputByte Number `json:"operator_bytes_per_goodput_byte"`

	// ProbeRatioP50 and ProbeRatioP99 are quantiles of each probe's time divided by its own ideal time.
	ProbeRatioP50             Number `json:"probe_ratio_p50"`
	ProbeRatioP99             Number `json:"probe_ratio_p99"`
	FailedRequestFraction     Number `json:"failed_request_fraction"`
	RelayBytesPerGoodputByte  Number `json:"relay_bytes_per_goodput_byte"`
	SwallowedByteFraction     Number `json:"swallowed_byte_fraction"`
	OfferByteFraction         Number `json:"offer_byte_fraction"`
	DirectoryRequestsPerUserS Number `json:"directory_requests_per_user_s"`

	// These describe the whole run.
	IntegrityErrorCount   Number             `json:"integrity_error_count"`
	SilentTruncationCount Number             `json:"silent_truncation_count"`
	OvercountedBytesMax   Number             `json:"overcounted_bytes_max"`
	AcceptedFlowCount     Number             `json:"accepted_flow_count"`
	BrokenFlowCount       Number             `json:"broken_flow_count"`
	StallP99S             Number             `json:"stall_p99_s"`
	StallMaxS             Number             `json:"stall_max_s"`
	ProxyStallMaxS        Number             `json:"proxy_stall_max_s,omitempty"`
	EvictionP99S          Number             `json:"eviction_p99_s"`
	EvictionMaxS          Number             `json:"eviction_max_s"`
	GeneratorLagP99S      Number             `json:"generator_lag_p99_s"`
	LinkLagP99S           Number             `json:"link_lag_p99_s"`
	HostCPUFractionMax    Number             `json:"host_cpu_fraction_max"`
	FailureReasons        map[string]int64   `json:"failure_reasons"`
	Counters              map[string]float64 `json:"counters"`

	TrafficClasses []TrafficClassSummary `json:"traffic_classes"`
	RelayClasses   []RelayClassSummary   `json:"relay_classes"`
	NetworkPaths   []NetworkPath         `json:"network_paths,omitempty"`
	// SlowestProbes describes the slowest 1% of the probes, and AllProbes all of them.
	SlowestProbes ProbeBreakdown `json:"slowest_probes"`
	AllProbes     ProbeBreakdown `json:"all_probes"`
}

// TrafficClassSummary describes the requests of one traffic class.
type TrafficClassSummary struct {
	Name           string `json:"name"`
	RequestCount   Number `json:"request_count"`
	P50S           Number `json:"p50_s"`
	P95S           Number `json:"p95_s"`
	P99S           Number `json:"p99_s"`
	FailedFraction Number `json:"failed_fraction"`
	LateFraction   Number `json:"late_fraction"`
	OfferedMbitS   Number `json:"offered_mbit_s"`
	GoodputMbitS   Number `json:"goodput_mbit_s"`
	// RequestGoodputMbitS is the bytes of the successful requests over the sum of their completion times.
	RequestGoodputMbitS Number `json:"request_goodput_mbit_s"`
}

// RelayClassSummary describes the honest relays of one class.
type RelayClassSummary struct {
	Name                  string `json:"name"`
	CapacityMbitS         Number `json:"capacity_mbit_s"`
	Utilization           Number `json:"utilization"`
	CollapsedTimeFraction Number `json:"collapsed_time_fraction"`
}

// scopeReader reads the totals of one scope over one window.
type scopeReader struct {
	output *checker.Output
	// query selects the scope and the window. Each read replaces its Quantity.
	query checker.Query
}

func newSummaryReader(s *scenario.Scenario, output *checker.Output, scope string) scopeReader {
	return scopeReader{output, checker.NewSummaryQuery(s, 0, scope)}
}

func (r scopeReader) buildQuery(quantity checker.Quantity) checker.Query {
	query := r.query
	query.Quantity = quantity
	return query
}

func (r scopeReader) getTotal(quantity checker.Quantity) Number {
	return Number(r.output.GetSeries(r.buildQuery(quantity))[0])
}

func (r scopeReader) getRate(quantity checker.Quantity) Number {
	return r.getTotal(quantity) / Number(r.query.Window.GetSeconds())
}

func (r scopeReader) getRatio(numerator, denominator checker.Quantity) Number {
	return Number(ComputeRatio(float64(r.getTotal(numerator)), float64(r.getTotal(denominator))))
}

func (r scopeReader) getQuantile(quantity checker.Quantity, probability float64) Number {
	return Number(r.output.GetHistogram(r.buildQuery(quantity)).GetQuantile(probability))
}

func buildSummary(s *scenario.Scenario, output *checker.Output) Summary {
	all, probes := newSummaryReader(s, output, scenario.All), newSummaryReader(s, output, scenario.ProbeClassName)
	summary := Summary{
		ProbeP50S:      probes.getQuantile(checker.CompletionSeconds, 0.5),
		ProbeP99S:      probes.getQuantile(checker.CompletionSeconds, 0.99),
		IdealProbeP99S: probes.getQuantile(checker.IdealSeconds, 0.99),
		ProbeRatioP50:  probes.getQuantile(checker.IdealRatio, 0.5),
		ProbeRatioP99:  probes.getQuantile(checker.IdealRatio, 0.99),
		OfferedMbitS:   all.getRate(checker.OfferedBytes) / BytesPerMbit,
		GoodputMbitS:   all.getRate(checker.GoodputBytes) / BytesPerMbit,
		OpenFlowCount:  all.getRate(checker.OpenFlowMilliseconds) / 1000,
		// One byte per microsecond is 0.008 Gbit/s.
		OperatorGbitSPerCore: all.getRatio(checker.GoodputBytes, checker.OperatorCPUMicroseconds) * 0.008,
		OperatorRSSBytes:     all.getRate(checker.OperatorRSSByteSeconds),
		OperatorBytesPerGoodputByte: all.getRatio(checker.OperatorWireBytes, checker.GoodputBytes) +
			all.getRatio(checker.DirectoryBytes, checker.GoodputBytes),
		FailedRequestFraction:     all.getRatio(checker.FailedRequests, checker.Requests),
		RelayBytesPerGoodputByte:  all.getRatio(checker.RelayInputBytes, checker.GoodputBytes),
		SwallowedByteFraction:     all.getRatio(checker.SwallowedBytes, checker.RelayInputBytes),
		OfferByteFraction:         all.getRatio(checker.OfferBytes, checker.RelayInputBytes),
		DirectoryRequestsPerUserS: all.getRate(checker.DirectoryRequests) / Number(s.Population.UserCount),
		NetworkPaths:              listNetworkPaths(output),
		SlowestProbes:             buildProbeBreakdown(s, output, 0.01),
		AllProbes:                 buildProbeBreakdown(s, output, 1),
	}
	summary.addRunTotals(s, output)
	summary.addClasses(s, output)
	return summary
}

func (summary *Summary) addRunTotals(s *scenario.Scenario, output *checker.Output) {
	run := scopeReader{output, checker.NewRunQuery(s, 0)}
	summary.IntegrityErrorCount = run.getTotal(checker.IntegrityErrors)
	summary.SilentTruncationCount = run.getTotal(checker.SilentTruncations)
	summary.OvercountedBytesMax = run.getQuantile(checker.OvercountedBytes, 1)
	summary.AcceptedFlowCount, summary.BrokenFlowCount = run.getTotal(checker.AcceptedFlows), run.getTotal(checker.BrokenFlows)
	summary.StallP99S, summary.StallMaxS = run.getQuantile(checker.StallSeconds, 0.99), run.getQuantile(checker.StallSeconds, 1)
	summary.ProxyStallMaxS = run.getQuantile(checker.ProxyStallSeconds, 1)
	summary.EvictionP99S, summary.EvictionMaxS = run.getQuantile(checker.EvictionSeconds, 0.99), run.getQuantile(checker.EvictionSeconds, 1)
	summary.GeneratorLagP99S = run.getQuantile(checker.GeneratorLagSeconds, 0.99)
	summary.LinkLagP99S = run.getQuantile(checker.LinkLagSeconds, 0.99)
	summary.FailureReasons, summary.Counters = output.FailureReasons, output.Diagnostics
	for _, fraction := range output.HostCPU {
		summary.HostCPUFractionMax = max(summary.HostCPUFractionMax, Number(fraction))
	}
}

func (summary *Summary) addClasses(s *scenario.Scenario, output *checker.Output) {
	for index, class := range s.TrafficClasses {
		reader := newSummaryReader(s, output, class.Name)
		var transfers [2]int64
		copy(transfers[:], output.Transfers[index])
		summary.TrafficClasses = append(summary.TrafficClasses, TrafficClassSummary{
			Name:                class.Name,
			RequestCount:        reader.getTotal(checker.Requests),
			P50S:                reader.getQuantile(checker.CompletionSeconds, 0.5),
			P95S:                reader.getQuantile(checker.CompletionSeconds, 0.95),
			P99S:                reader.getQuantile(checker.CompletionSeconds, 0.99),
			FailedFraction:      reader.getRatio(checker.FailedRequests, checker.Requests),
			LateFraction:        reader.getRatio(checker.LateRequests, checker.Requests),
			OfferedMbitS:        reader.getRate(checker.OfferedBytes) / BytesPerMbit,
			GoodputMbitS:        reader.getRate(checker.GoodputBytes) / BytesPerMbit,
			RequestGoodputMbitS: Number(ComputeRatio(float64(transfers[0])*8, float64(transfers[1]))),
		})
	}
	for _, class := range s.RelayClasses {
		reader := newSummaryReader(s, output, class.Name)
		summary.RelayClasses = append(summary.RelayClasses, RelayClassSummary{
			Name:                  class.Name,
			CapacityMbitS:         reader.getRate(checker.RelayCapacityBytes) / BytesPerMbit,
			Utilization:           reader.getRatio(checker.RelayUplinkBytes, checker.RelayCapacityBytes),
			CollapsedTimeFraction: reader.getRatio(checker.CollapsedMilliseconds, checker.RelayMilliseconds),
		})
	}
}
