package latency

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestPercentilesAreWithinOneBucket(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var histogram Histogram
		histogram.Record(time.Hour)
		earlier, durations, scale := histogram, make([]time.Duration, 100*(1+random.IntN(20))), math.Pow(10, 7+2*random.Float64())
		for index := range durations {
			durations[index] = time.Duration(scale * math.Exp(random.NormFloat64()/2))
			histogram.Record(durations[index])
		}
		slices.Sort(durations)
		actual := histogram.SummarizeSince(&earlier)
		for percent, seconds := range map[int]float32{50: actual.P50Seconds, 99: actual.P99Seconds} {
			expected := durations[len(durations)*percent/100-1].Seconds()
			if ratio := float64(seconds) / expected; int(actual.SampleCount) != len(durations) || max(ratio, 1/ratio) > 1.28 {
				t.Errorf("seed %d gave %+v, expected %d samples with a p%d of %v s", seed, actual, len(durations), percent, expected)
			}
		}
	}
}

func TestExtremeDurations(t *testing.T) {
	var histogram Histogram
	if actual := histogram.SummarizeSince(&Histogram{}); actual != (Percentiles{}) {
		t.Errorf("an empty histogram gave %+v", actual)
	}
	histogram.Record(0)
	histogram.Record(time.Hour)
	if actual, expected := histogram.SummarizeSince(&Histogram{}), (Percentiles{2, 0.001, 50}); actual != expected {
		t.Errorf("the percentiles are %+v, expected %+v", actual, expected)
	}
}
