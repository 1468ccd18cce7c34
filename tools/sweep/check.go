package main

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"

	"lirra.example/lirra/internal/testing/seeded"
)

// unrecordedSeedCount sizes the block of a case whose cost is unknown.
const unrecordedSeedCount = 8

func checkRates(ctx context.Context, o *options, packages []*testPackage) error {
	var caseCount, seedCount, failedCount atomic.Int64
	err := visitCases(ctx, packages, func(p *testPackage, caseName string) error {
		verdict, err := buildTrial(ctx, o, p, caseName).Judge()
		caseCount.Add(1)
		seedCount.Add(int64(len(verdict.Outcomes)))
		if example := verdict.Example; example != nil {
			failedCount.Add(1)
			fmt.Printf("FAIL %s: %v\n\tseed %d: %.300s\n", caseName, verdict, example.Seed, example.Failure)
		} else if err == nil && o.isVerbose {
			fmt.Printf("ok   %s: %v\n", caseName, verdict)
		}
		return err
	})
	if err != nil {
		return err
	}
	summary := fmt.Sprintf("%d of %d cases failed, in %d runs with --first-seed %d", failedCount.Load(), caseCount.Load(), seedCount.Load(), o.firstSeed)
	if failedCount.Load() > 0 {
		return fmt.Errorf("%s", summary)
	}
	fmt.Fprintln(os.Stderr, summary)
	return nil
}

func buildTrial(ctx context.Context, o *options, p *testPackage, caseName string) seeded.Trial {
	record, isRecorded := p.baseline[caseName]
	count := min(o.seedCount, unrecordedSeedCount)
	if isRecorded {
		count = o.getSeedCount(record.SeedCost, 1)
	}
	trial := seeded.Trial{
		FirstSeeds: seeded.ListSeeds(o.firstSeed, count), ConfirmationSeed: o.firstSeed + uint64(count), MaxConfirmationCount: 2 * record.SeedCount,
		// A larger block is meant to find smaller rises.
		MinRise: seeded.MinRise * 100 / float64(max(count, 100)),
		RunSeeds: func(seeds []uint64) ([]seeded.Outcome, error) {
			return p.RunSeeds(ctx, caseName, seeds, record.SeedCost)
		},
		GetReference: record.GetReference,
	}
	if _, found := p.parent.cases[caseName]; found {
		var outcomes []seeded.Outcome
		trial.MaxConfirmationCount = max(trial.MaxConfirmationCount, 10*count)
		trial.GetReference = func(seeds []uint64) (seeded.Counts, error) {
			added, err := p.parent.RunSeeds(ctx, caseName, seeds[len(outcomes):], record.SeedCost)
			outcomes = append(outcomes, added...)
			return seeded.CountOutcomes(outcomes), err
		}
	}
	return trial
}
