package placement

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

const startTime = machine.Time(time.Hour)

// weightFixture updates an estimator as often as a gateway does.
type weightFixture struct {
	estimator WeightEstimator
	elapsed   time.Duration
}

func (f *weightFixture) runFor(duration time.Duration, usage Usage, medians *MedianDelays) (weight float64) {
	for end := f.elapsed + duration; f.elapsed < end; f.elapsed += 250 * time.Millisecond {
		weight = f.estimator.Update(startTime.Add(f.elapsed), usage, medians)
	}
	return weight
}

func TestWeightAfterFifteenSeconds(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		usage    Usage
		medians  *MedianDelays
		expected float64
	}{
		"healthy":                        {Usage{Delay: 5 * ms, LimitShare: lowLimitShare}, &MedianDelays{}, 1},
		"slower than its region":         {Usage{Delay: 16 * ms}, &MedianDelays{}, minDelayWeight},
		"as slow as the fleet":           {Usage{Delay: 90 * ms}, &MedianDelays{90 * ms, 90 * ms}, 1},
		"in a slightly slow region":      {Usage{Delay: 16 * ms}, &MedianDelays{Region: 16 * ms}, 1},
		"in a very slow region":          {Usage{Delay: 40 * ms}, &MedianDelays{Region: 40 * ms}, minDelayWeight},
		"slow without a directory":       {Usage{Delay: 90 * ms}, nil, 1},
		"halfway to a limit":             {Usage{LimitShare: (lowLimitShare + fullLimitShare) / 2}, &MedianDelays{}, 0.5},
		"at a limit without a directory": {Usage{LimitShare: 1}, nil, 0},
	} {
		if actual := new(weightFixture).runFor(15*time.Second, c.usage, c.medians); math.Abs(actual-c.expected) > 1e-9 {
			t.Errorf("%s: weight = %v, expected %v", name, actual, c.expected)
		}
	}
}

func TestWeightRecoversGradually(t *testing.T) {
	for _, usage := range []Usage{{Delay: time.Second}, {LimitShare: 1}} {
		var f weightFixture
		f.runFor(time.Minute, usage, &MedianDelays{})
		if weight := f.runFor(2*time.Second, Usage{}, &MedianDelays{}); weight <= 0 || weight >= SlowWeight {
			t.Errorf("2 s after %+v: weight = %v, expected between 0 and %v", usage, weight, SlowWeight)
		}
		if weight := f.runFor(weightRecoveryTime, Usage{}, &MedianDelays{}); weight != 1 {
			t.Errorf("%v after %+v: weight = %v, expected 1", weightRecoveryTime, usage, weight)
		}
	}
}

func TestWeightNeverRisesWithUsage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var lighter, heavier weightFixture
	for range 10_000 {
		usage, medians := Usage{time.Duration(random.ExpFloat64() * 2e6), random.Float64()}, &MedianDelays{}
		lighterWeight := lighter.runFor(time.Second, usage, medians)
		usage.Delay, usage.LimitShare = usage.Delay+time.Duration(random.Int64N(1e6)), usage.LimitShare+random.Float64()/10
		if heavierWeight := heavier.runFor(time.Second, usage, medians); heavierWeight < 0 || heavierWeight > lighterWeight || lighterWeight > 1 {
			t.Fatalf("the weights are %v and %v, expected in ascending order between 0 and 1", heavierWeight, lighterWeight)
		}
	}
}
