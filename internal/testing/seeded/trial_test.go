package seeded

import (
	"math/rand/v2"
	"testing"
)

func drawOutcomes(random *rand.Rand, count int, class Class, probability float64) []Outcome {
	outcomes := make([]Outcome, count)
	for index := range outcomes {
		if outcomes[index].Class = Passed; random.Float64() < probability {
			outcomes[index].Class = class
		}
	}
	return outcomes
}

// measureFailedFraction repeats a trial, each time with a newly drawn baseline of recordedCount seeds.
func measureFailedFraction(t *testing.T, trialCount, recordedCount, firstCount int, oldRate, newRate float64) float64 {
	random, failedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range trialCount {
		record := Record{Counts: CountOutcomes(drawOutcomes(random, recordedCount, OtherFailure, oldRate))}
		verdict, err := Trial{
			FirstSeeds: ListSeeds(0, firstCount), MaxConfirmationCount: 2 * record.SeedCount, MinRise: MinRise, GetReference: record.GetReference,
			RunSeeds: func(seeds []uint64) ([]Outcome, error) {
				return drawOutcomes(random, len(seeds), OtherFailure, newRate), nil
			},
		}.Judge()
		if err != nil {
			t.Fatal(err)
		}
		if verdict.Example != nil {
			failedCount++
		}
	}
	return float64(failedCount) / float64(trialCount)
}

func TestUnchangedRateIsRarelyReported(t *testing.T) {
	for _, rate := range []float64{0.0005, 0.003, 0.01, 0.08, 0.35, 0.9, 1} {
		if fraction := measureFailedFraction(t, 5000, 1000, 100, rate, rate); fraction > 0.0005 {
			t.Errorf("rate %v: %v of the trials failed, expected at most 0.0005", rate, fraction)
		}
	}
}

func TestUnchangedRateIsRarelyReportedAgainstASmallRecord(t *testing.T) {
	for _, recordedCount := range []int{3, 12, 30, 100, 300} {
		for _, rate := range []float64{0.003, 0.01, 0.03, 0.1, 0.3} {
			fraction := measureFailedFraction(t, 5000, recordedCount, recordedCount/3, rate, rate)
			if t.Logf("rate %v, %d recorded seeds: %v of the trials failed", rate, recordedCount, fraction); fraction > 0.005 {
				t.Error("expected at most 0.005")
			}
		}
	}
}

func TestRiseIsReported(t *testing.T) {
	for _, test := range []struct {
		firstCount                    int
		oldRate, newRate, minFraction float64
	}{
		{100, 0, 0.05, 0.98}, {100, 0.0005, 0.05, 0.98}, {100, 0.01, 0.06, 0.93}, {100, 0, 0.02, 0.6}, {100, 0.08, 0.16, 0.85}, {100, 0.35, 0.5, 0.95},
		{4, 0, 0.05, 0.15}, {1, 0, 1, 1},
	} {
		fraction := measureFailedFraction(t, 1000, 1000, test.firstCount, test.oldRate, test.newRate)
		if t.Logf("%+v: %v of the trials failed", test, fraction); fraction < test.minFraction {
			t.Error("expected at least minFraction")
		}
	}
}

func TestFisherTestAtItsThreshold(t *testing.T) {
	// With equal samples and no failure in the reference, the p-value is slightly below 2^-failureCount.
	if reference := (rate{0, 1000}); (rate{13, 1000}).isAbove(reference, riseSignificance) || !(rate{14, 1000}).isAbove(reference, riseSignificance) {
		t.Error("expected 14 failures of 1,000 to be the least that exceed 0 of 1,000")
	}
}

func TestConfirmationUsesEachSeedOnce(t *testing.T) {
	runCounts := map[uint64]int{}
	verdict, err := Trial{
		FirstSeeds: ListSeeds(0, 4), ConfirmationSeed: 100, MaxConfirmationCount: 50, MinRise: MinRise,
		GetReference: Record{Counts: Counts{SeedCount: 10}}.GetReference,
		RunSeeds: func(seeds []uint64) (outcomes []Outcome, _ error) {
			for _, seed := range seeds {
				runCounts[seed]++
				outcomes = append(outcomes, Outcome{Seed: seed, Class: []Class{OtherFailure, Passed, Passed, Passed}[seed%4]})
			}
			return outcomes, nil
		},
	}.Judge()
	if err != nil || len(runCounts) != 54 || len(verdict.Outcomes) != 54 {
		t.Errorf("error %v, %d distinct seeds in %d runs, expected 54", err, len(runCounts), len(verdict.Outcomes))
	}
}
