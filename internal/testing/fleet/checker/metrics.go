package checker

import "lirra.example/lirra/internal/testing/fleet/scenario"

// Formula says how a Measurement's queries combine into a value.
type Formula uint8

// The formulas.
const (
	// FormulaStatistic is a statistic of the numerator's samples or buckets.
	FormulaStatistic Formula = iota
	// FormulaSampleMean is the mean of the numerator's samples.
	FormulaSampleMean
	// FormulaRatio is Factor × numerator / denominator, in total or for each bucket.
	FormulaRatio
	// FormulaCapacityRatio is FormulaRatio with the load phases' capacity as denominator.
	FormulaCapacityRatio
	// FormulaGrowth is numerator / denominator, and infinite if either was not sampled.
	FormulaGrowth
	// FormulaBalance is the smallest count of a source divided by the mean count.
	FormulaBalance
)

// Measurement lists the observations that one criterion needs.
type Measurement struct {
	Formula   Formula
	Numerator Query
	// Denominator is the zero value if there is none.
	Denominator Query
	Factor      float64
}

var directMetrics = map[string]Quantity{
	"integrity_error_count":     IntegrityErrors,
	"silent_truncation_count":   SilentTruncations,
	"overcounted_bytes":         OvercountedBytes,
	"stall_s":                   StallSeconds,
	"eviction_s":                EvictionSeconds,
	"completion_s":              CompletionSeconds,
	"refusal_s":                 RefusalSeconds,
	"relay_utilization":         RelayUtilization,
	"user_overhead_bytes_per_s": UserOverheadRate,
	"starved_user_fraction":     UserStarvation,
}

var ratioMetrics = map[string][2]Quantity{
	"failed_request_fraction":        {FailedRequests, Requests},
	"broken_flow_fraction":           {BrokenFlows, AcceptedFlows},
	"late_request_fraction":          {LateRequests, Requests},
	"swallowed_byte_fraction":        {SwallowedBytes, RelayInputBytes},
	"offer_byte_fraction":            {OfferBytes, RelayInputBytes},
	"goodput_to_offered_ratio":       {GoodputBytes, OfferedBytes},
	"relay_bytes_per_goodput_byte":   {RelayInputBytes, GoodputBytes},
	"directory_requests_per_user_s":  {DirectoryRequests, UserMilliseconds},
	"directory_bytes_per_user_s":     {DirectoryBytes, UserMilliseconds},
	"collapsed_time_fraction":        {CollapsedMilliseconds, RelayMilliseconds},
	"source_address_change_fraction": {MultiAddressSessions, MultiFlowSessions},
}

// PlanMeasurement translates a validated criterion into queries.
func PlanMeasurement(s *scenario.Scenario, criterion scenario.Criterion) Measurement {
	metric, scope := criterion.Metric, criterion.Scope
	window := scenario.Window{criterion.WindowS[0], min(criterion.WindowS[1], s.Run.DrainEndS)}
	isAggregate := criterion.Statistic == "total" || criterion.Statistic == "mean"
	newQuery := func(quantity Quantity, scope string) Query {
		query := Query{Quantity: quantity, Scope: scope, Cells: criterion.Cells, Window: window}
		if !isAggregate && !quantity.IsSampled() {
			query.BucketS = 1
		}
		return query
	}
	if quantities, found := ratioMetrics[metric]; found {
		measurement := Measurement{FormulaRatio, newQuery(quantities[0], scope), newQuery(quantities[1], scope), 1}
		if quantities[1] == UserMilliseconds {
			measurement.Factor = 1000
		}
		return measurement
	}
	switch {
	case metric == "goodput_share":
		quantity := GoodputBytes
		if resolveScope(s, quantity, scope) == scopeAll && scope != scenario.All {
			quantity = RelayInputBytes // Links cannot tell goodput from other encrypted bytes.
		}
		return Measurement{FormulaRatio, newQuery(quantity, scope), newQuery(quantity, scenario.All), 1}
	case metric == "goodput_to_capacity_ratio":
		return Measurement{Formula: FormulaCapacityRatio, Numerator: newQuery(GoodputBytes, scope), Factor: 1}
	case metric == "memory_growth_ratio":
		width := min(window.GetSeconds(), 1)
		first := Query{Quantity: SystemRSSByteSeconds, Scope: scenario.All, Window: scenario.Window{window[0], window[0] + width}}
		last := Query{Quantity: SystemRSSByteSeconds, Scope: scenario.All, Window: scenario.Window{window[1] - width, window[1]}}
		return Measurement{FormulaGrowth, last, first, 1}
	case metric == "relay_utilization" && isAggregate:
		return Measurement{FormulaRatio, newQuery(RelayUplinkBytes, scope), newQuery(RelayCapacityBytes, scope), 1}
	case metric == "starved_user_fraction", metric == "user_overhead_bytes_per_s" && isAggregate:
		return Measurement{Formula: FormulaSampleMean, Numerator: newQuery(directMetrics[metric], scope)}
	case metric == "cell_balance_ratio":
		return Measurement{Formula: FormulaBalance, Numerator: newQuery(SourceFlows, scope)}
	case criterion.RelativeToWindowS != scenario.Window{}:
		reference := Query{Quantity: CompletionSeconds, Scope: scope, Window: criterion.RelativeToWindowS}
		return Measurement{FormulaStatistic, newQuery(CompletionSeconds, scope), reference, 1}
	case criterion.RelativeToIdeal:
		return Measurement{FormulaStatistic, newQuery(CompletionSeconds, scope), newQuery(IdealSeconds, scope), 1}
	}
	query := newQuery(directMetrics[metric], scope)
	if criterion.Statistic == "mean" && !query.Quantity.IsSampled() {
		query.BucketS = 1 // The mean of a count is its mean per second.
	}
	return Measurement{Formula: FormulaStatistic, Numerator: query}
}
