package scenario

import (
	"math"
	"math/rand/v2"
)

// Distribution is a distribution of non-negative numbers. The zero value is the constant 0.
type Distribution struct {
	Kind   string  `key:"kind" enum:",constant,uniform,exponential,weibull,choice,bounded_pareto,lognormal"`
	Value  float64 `key:"value"`
	Min    float64 `key:"min"`
	Max    float64 `key:"max"`
	Mean   float64 `key:"mean"`
	Shape  float64 `key:"shape"`
	Scale  float64 `key:"scale"`
	Alpha  float64 `key:"alpha"`
	Median float64 `key:"median"`
	Sigma  float64 `key:"sigma"`
	// Values is in ascending order after loading, so that quantiles are monotonic.
	Values  []float64 `key:"values"`
	Weights []float64 `key:"weights"`
}

// quadratureStepCount is the number of quantiles in numeric integrals.
const quadratureStepCount = 2048

// IsZero reports whether every sample is 0, which disables a limit or an interval.
func (d *Distribution) IsZero() bool { return d.GetQuantile(1-1e-12) == 0 }

// IsContinuous reports whether samples take other values than those written in the file.
func (d *Distribution) IsContinuous() bool {
	return d.Kind != "constant" && d.Kind != "choice" && !d.IsZero()
}

// Sample draws one value. It consumes exactly one number of random.
func (d *Distribution) Sample(random *rand.Rand) float64 { return d.GetQuantile(random.Float64()) }

// SampleCount draws one value and rounds it to the nearest integer.
func (d *Distribution) SampleCount(random *rand.Rand) int64 {
	return int64(math.Round(min(d.Sample(random), 1e15)))
}

// GetQuantile returns the inverse distribution function at probability, in [0, 1).
func (d *Distribution) GetQuantile(probability float64) float64 {
	switch d.Kind {
	case "uniform":
		return d.Min + probability*(d.Max-d.Min)
	case "exponential":
		return -d.Mean * math.Log1p(-probability)
	case "weibull":
		return d.Scale * math.Pow(-math.Log1p(-probability), 1/d.Shape)
	case "choice":
		return d.Values[pickWeighted(d.Weights, func(weight *float64) float64 { return *weight }, probability)]
	case "bounded_pareto":
		return d.Min * math.Pow(1-probability*(1-math.Pow(d.Min/d.Max, d.Alpha)), -1/d.Alpha)
	case "lognormal":
		deviation := math.Sqrt2 * math.Erfinv(2*max(probability, 1e-15)-1)
		value := max(d.Median*math.Exp(d.Sigma*deviation), d.Min)
		if d.Max > 0 {
			return min(value, d.Max)
		}
		return value
	default:
		return d.Value
	}
}

// GetMean returns the expected value. For a lognormal it integrates numerically, so cache the result.
func (d *Distribution) GetMean() float64 {
	switch d.Kind {
	case "uniform":
		return (d.Min + d.Max) / 2
	case "exponential":
		return d.Mean
	case "weibull":
		return d.Scale * math.Gamma(1+1/d.Shape)
	case "choice":
		var sum, totalWeight float64
		for index, weight := range d.Weights {
			sum += weight * d.Values[index]
			totalWeight += weight
		}
		return sum / totalWeight
	case "bounded_pareto":
		return d.getParetoMean()
	case "lognormal":
		var sum float64
		for step := range quadratureStepCount {
			sum += d.GetQuantile((float64(step) + 0.5) / quadratureStepCount)
		}
		return sum / quadratureStepCount
	default:
		return d.Value
	}
}

func (d *Distribution) getParetoMean() float64 {
	ratio := d.Min / d.Max
	switch {
	case ratio == 1:
		return d.Min
	case d.Alpha == 1:
		return -d.Min * math.Log(ratio) / (1 - ratio)
	default:
		return d.Min * d.Alpha / (d.Alpha - 1) * (1 - math.Pow(ratio, d.Alpha-1)) / (1 - math.Pow(ratio, d.Alpha))
	}
}

// SampleResidual draws the time from a random instant to the next renewal of a
// stationary process with these intervals: a uniform part of a length-biased interval.
func (d *Distribution) SampleResidual(random *rand.Rand) float64 {
	switch d.Kind {
	case "", "constant":
		return random.Float64() * d.Value
	case "exponential":
		return d.Sample(random)
	case "uniform":
		return random.Float64() * math.Sqrt(d.Min*d.Min+random.Float64()*(d.Max*d.Max-d.Min*d.Min))
	}
	// The substitution probability = 1 - tail^3 resolves the upper tail, where
	// length bias puts most of the weight.
	var values, weights [quadratureStepCount]float64
	for step := range quadratureStepCount {
		tail := (float64(step) + 0.5) / quadratureStepCount
		values[step] = d.GetQuantile(1 - tail*tail*tail)
		weights[step] = values[step] * tail * tail
	}
	index := pickWeighted(weights[:], func(weight *float64) float64 { return *weight }, random.Float64())
	return random.Float64() * values[index]
}
