package result

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

const (
	basisAdvisory = "advisory"
	// BytesPerMbit converts between bytes and megabits.
	BytesPerMbit = 1000 * scenario.BytesPerKbit
)

var quantileStatistics = map[string]float64{"p50": 0.5, "p95": 0.95, "p99": 0.99, "max": 1}

// Criterion is a scenario's criterion with its outcome.
type Criterion struct {
	scenario.Criterion
	Value  Number `json:"value"`
	Passed bool   `json:"passed"`
	// NoSamples marks a value of 0 that rests on no observation.
	NoSamples bool `json:"no_samples,omitempty"`
}

// GetVerdict returns "passed", "failed", or "missed" for an advisory criterion.
func (c Criterion) GetVerdict() string {
	switch {
	case c.Passed:
		return "passed"
	case c.Basis == basisAdvisory:
		return "missed"
	default:
		return "failed"
	}
}

func evaluateCriterion(s *scenario.Scenario, output *checker.Output, criterion scenario.Criterion) Criterion {
	value, hasSamples := computeValue(s, output, checker.PlanMeasurement(s, criterion), criterion.Statistic)
	passed := value <= criterion.Limit
	if criterion.Operator == ">=" {
		passed = value >= criterion.Limit
	}
	// A system that refuses no flow, or never sends into a blackhole, meets these limits. Any other criterion needs samples.
	passed = passed && (hasSamples || criterion.Metric == "refusal_s" || criterion.Metric == "eviction_s")
	return Criterion{Criterion: criterion, Value: Number(value), Passed: passed, NoSamples: !hasSamples}
}

func computeValue(s *scenario.Scenario, output *checker.Output, measurement checker.Measurement, statistic string) (value float64, hasSamples bool) {
	if measurement.Formula == checker.FormulaBalance {
		return computeBalance(output.GetSourceFlows(measurement.Numerator))
	}
	if measurement.Numerator.Quantity.IsSampled() {
		if measurement.Formula == checker.FormulaSampleMean {
			statistic = "mean"
		}
		samples := output.GetHistogram(measurement.Numerator)
		value = summarizeSamples(samples, statistic)
		if measurement.Denominator.Quantity.IsSampled() {
			value = ComputeRatio(value, summarizeSamples(output.GetHistogram(measurement.Denominator), statistic))
		}
		return value, samples.Count > 0
	}
	numerators, denominators := output.GetSeries(measurement.Numerator), output.GetSeries(measurement.Denominator)
	switch measurement.Formula {
	case checker.FormulaStatistic:
		return summarizeBuckets(numerators, statistic), true
	case checker.FormulaGrowth:
		if numerators[0] == 0 || denominators[0] == 0 {
			return math.Inf(1), false
		}
	case checker.FormulaCapacityRatio:
		denominators = computeCapacitySeries(s, measurement.Numerator)
	}
	var ratios []float64
	for index, denominator := range denominators {
		if denominator > 0 || (len(denominators) == 1 && numerators[0] > 0) {
			ratios = append(ratios, measurement.Factor*numerators[index]/denominator)
		}
	}
	return summarizeBuckets(ratios, statistic), len(ratios) > 0
}

func computeBalance(flowCounts map[netip.Addr]int64) (value float64, hasSamples bool) {
	smallest, total := int64(math.MaxInt64), int64(0)
	for _, count := range flowCounts {
		smallest, total = min(smallest, count), total+count
	}
	return ComputeRatio(float64(smallest)*float64(len(flowCounts)), float64(total)), total > 0
}

// ComputeRatio divides numerator by denominator, with 0/0 as 0.
func ComputeRatio(numerator, denominator float64) float64 {
	if numerator == 0 {
		return 0
	}
	return numerator / denominator
}

func summarizeSamples(samples *checker.Histogram, statistic string) float64 {
	switch statistic {
	case "total":
		return samples.GetSum()
	case "mean":
		return samples.GetMean()
	default:
		return samples.GetQuantile(quantileStatistics[statistic])
	}
}

func summarizeBuckets(values []float64, statistic string) float64 {
	if probability, isQuantile := quantileStatistics[statistic]; isQuantile && len(values) > 0 {
		slices.Sort(values)
		return values[checker.GetRank(probability, int64(len(values)))-1]
	}
	var sum float64
	for _, value := range values {
		sum += value
	}
	if statistic == "mean" {
		return ComputeRatio(sum, float64(len(values)))
	}
	return sum
}

// computeCapacitySeries returns the declared honest capacity in bytes for each bucket of query.
func computeCapacitySeries(s *scenario.Scenario, query checker.Query) []float64 {
	phases := slices.DeleteFunc(slices.Clone(s.LoadPhases), func(phase scenario.LoadPhase) bool { return phase.HonestCapacityMbitS == 0 })
	if index := slices.IndexFunc(phases, func(phase scenario.LoadPhase) bool { return phase.WindowS == query.Window }); index >= 0 {
		phases = phases[index : index+1]
	} else if len(phases) == 0 {
		phases = []scenario.LoadPhase{{HonestCapacityMbitS: s.ComputeHonestCapacity() / BytesPerMbit}}
	}
	series := make([]float64, query.GetBucketCount())
	for index := range series {
		bucket := query.GetBucketWindow(index)
		for start := bucket[0]; start < bucket[1]; start++ {
			width := min(bucket[1]-start, 1)
			series[index] += findPhase(phases, start+width/2).HonestCapacityMbitS * BytesPerMbit * width
		}
	}
	return series
}

// findPhase returns the shortest phase that contains seconds, or else the nearest.
func findPhase(phases []scenario.LoadPhase, seconds float64) scenario.LoadPhase {
	getDistance := func(window scenario.Window) float64 { return max(window[0]-seconds, seconds-window[1], 0) }
	return slices.MinFunc(phases, func(left, right scenario.LoadPhase) int {
		return cmp.Or(
			cmp.Compare(getDistance(left.WindowS), getDistance(right.WindowS)),
			cmp.Compare(left.WindowS.GetSeconds(), right.WindowS.GetSeconds()))
	})
}
