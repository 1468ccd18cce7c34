package seeded

import (
	"fmt"
	"math"
	"slices"
)

const (
	// MinRise is the rise of a failure rate that a trial should not miss.
	MinRise = 0.05
	// riseSignificance is the p-value that confirms a rise. It is small because a suite has hundreds of cases.
	riseSignificance = 1e-4
	// finalSignificance replaces it after the last confirmation seed, if the reference has no failure. Otherwise a small reference could confirm no rise.
	finalSignificance = 0.01
	// excessSignificance is the p-value, against the reference's rate, at which failures deserve further seeds.
	excessSignificance = 0.3
	// missProbability bounds the chance that a confirmation ends early although the rate has risen by Trial.MinRise.
	missProbability = 0.001
	// firstConfirmationCount is the size of the first block of new seeds. Each further block doubles their total.
	firstConfirmationCount = 16
)

// failureClasses have a rate each.
var failureClasses = []Class{OtherFailure, KnownFailure}

// Trial is a sequential test of whether one case fails more often than a reference.
type Trial struct {
	// FirstSeeds can only raise a suspicion. Up to MaxConfirmationCount seeds from ConfirmationSeed on decide it, and at least one block.
	FirstSeeds           []uint64
	ConfirmationSeed     uint64
	MaxConfirmationCount int
	MinRise              float64
	RunSeeds             func(seeds []uint64) ([]Outcome, error)
	// GetReference receives all seeds that have run. A reference without seeds allows no failure.
	GetReference func(seeds []uint64) (Counts, error)
}

// Verdict is the result of a Trial.
type Verdict struct {
	Outcomes  []Outcome
	Reference Counts
	// Example is nil if the case passes, and otherwise an outcome that shows why it fails.
	Example *Outcome
}

func (v Verdict) String() string {
	counts := CountOutcomes(v.Outcomes)
	switch {
	case v.Example != nil && v.Example.Class == Unsafe:
		return fmt.Sprintf("seed %d shows a failure that no seed may show", v.Example.Seed)
	case v.Reference.SeedCount == 0 && counts == Counts{SeedCount: counts.SeedCount}:
		return fmt.Sprintf("%v seeds failed", counts)
	case v.Reference.SeedCount == 0:
		return fmt.Sprintf("%v seeds failed, and the case has no recorded failure rate (see docs/testing.md)", counts)
	case v.Example != nil:
		return fmt.Sprintf("the failure rate has risen: %v seeds failed, and %v before", counts, v.Reference)
	}
	return fmt.Sprintf("%v seeds failed, and %v before", counts, v.Reference)
}

// Judge runs seeds until it has confirmed a rise of either class of failures, or has no more reason to suspect one.
func (t Trial) Judge() (verdict Verdict, err error) {
	var allSeeds []uint64
	maxConfirmationCount := max(t.MaxConfirmationCount, firstConfirmationCount)
	for seeds := t.FirstSeeds; len(seeds) > 0; {
		outcomes, err := t.RunSeeds(seeds)
		if err != nil {
			return Verdict{}, err
		}
		allSeeds, verdict.Outcomes = append(allSeeds, seeds...), append(verdict.Outcomes, outcomes...)
		total := CountOutcomes(verdict.Outcomes)
		if verdict.Example = findOutcome(outcomes, Unsafe); verdict.Example != nil || total.KnownCount+total.OtherCount == 0 {
			break
		}
		if verdict.Reference, err = t.GetReference(allSeeds); err != nil {
			return Verdict{}, err
		}
		confirmation, isSuspect := CountOutcomes(verdict.Outcomes[len(t.FirstSeeds):]), false
		for _, class := range failureClasses {
			reference, significance := verdict.Reference.getRate(class), riseSignificance
			if reference.failureCount == 0 && confirmation.SeedCount == maxConfirmationCount {
				significance = finalSignificance
			}
			if reference.seedCount == 0 && total.getRate(class).failureCount > 0 || confirmation.getRate(class).isAbove(reference, significance) {
				verdict.Example = findOutcome(verdict.Outcomes, class)
				return verdict, nil
			}
			isSuspect = isSuspect || total.getRate(class).suggestsRise(reference, t.MinRise)
		}
		if !isSuspect {
			break
		}
		count := confirmation.SeedCount
		seeds = ListSeeds(t.ConfirmationSeed+uint64(count), min(max(count, firstConfirmationCount), maxConfirmationCount-count))
	}
	return verdict, nil
}

func findOutcome(outcomes []Outcome, class Class) *Outcome {
	if index := slices.IndexFunc(outcomes, func(o Outcome) bool { return o.Class == class }); index >= 0 {
		return &outcomes[index]
	}
	return nil
}

// IsBelow reports whether c has significantly fewer failures than other.
func (c Counts) IsBelow(other Counts) bool {
	return rate{other.KnownCount + other.OtherCount, other.SeedCount}.isAbove(rate{c.KnownCount + c.OtherCount, c.SeedCount}, riseSignificance)
}

// HasRisenFrom reports whether c has significantly more failures of either class than other.
func (c Counts) HasRisenFrom(other Counts) bool {
	return slices.ContainsFunc(failureClasses, func(class Class) bool { return c.getRate(class).isAbove(other.getRate(class), riseSignificance) })
}

// rate is a sample of a binomial distribution.
type rate struct{ failureCount, seedCount int }

func (c Counts) getRate(class Class) rate {
	if class == KnownFailure {
		return rate{c.KnownCount, c.SeedCount}
	}
	return rate{c.OtherCount, c.SeedCount}
}

// isAbove is Fisher's exact test, one-sided. It treats reference as a sample too: a true rate of 1 in 2,000 usually shows 0 of 1,000.
func (r rate) isAbove(reference rate, significance float64) bool {
	failureCount, pValue := r.failureCount+reference.failureCount, 0.0
	for count := r.failureCount; count <= min(failureCount, r.seedCount); count++ {
		pValue += math.Exp(computeLogBinomial(r.seedCount, count) + computeLogBinomial(reference.seedCount, failureCount-count) -
			computeLogBinomial(r.seedCount+reference.seedCount, failureCount))
	}
	return pValue <= significance
}

// suggestsRise reports whether r exceeds reference, and Wald's sequential test cannot yet rule out a rise by minRise.
func (r rate) suggestsRise(reference rate, minRise float64) bool {
	if r.failureCount*reference.seedCount <= reference.failureCount*r.seedCount {
		return false
	}
	// Half a failure and half a pass keep the logarithms finite.
	probability := (float64(reference.failureCount) + 0.5) / float64(reference.seedCount+1)
	pValue := 0.0
	for count := r.failureCount; count <= r.seedCount && reference.failureCount > 0; count++ {
		pValue += math.Exp(computeLogBinomial(r.seedCount, count) + rate{count, r.seedCount}.computeLogLikelihood(probability))
	}
	risenProbability := min(probability+minRise, (1+probability)/2)
	return pValue <= excessSignificance && r.computeLogLikelihood(risenProbability)-r.computeLogLikelihood(probability) > math.Log(missProbability)
}

func (r rate) computeLogLikelihood(probability float64) float64 {
	return float64(r.failureCount)*math.Log(probability) + float64(r.seedCount-r.failureCount)*math.Log1p(-probability)
}

// computeLogBinomial returns the logarithm of n choose k.
func computeLogBinomial(n, k int) float64 {
	computeLogFactorial := func(value int) float64 {
		result, _ := math.Lgamma(float64(value + 1))
		return result
	}
	return computeLogFactorial(n) - computeLogFactorial(k) - computeLogFactorial(n-k)
}
