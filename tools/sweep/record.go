package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/testing/seeded"
)

const (
	// minRecordedSeedCount lets a trial confirm that a case now always fails.
	minRecordedSeedCount = 12
	// closingSeedCount is the number of seeds without a failure that closes a known bug.
	closingSeedCount = 1000
)

// loggedOutcome is a line of the file at options.outcomePath.
type loggedOutcome struct {
	Package string `json:"package"`
	Case    string `json:"case"`
	seeded.Outcome
}

// outcomeLog makes a sweep resumable.
type outcomeLog struct {
	file *os.File
	// previous has the outcomes that file had at the start, by package and case.
	previous map[[2]string][]seeded.Outcome
}

func openOutcomeLog(path string) (*outcomeLog, error) {
	file, err := os.OpenFile(cmp.Or(path, os.DevNull), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	log := &outcomeLog{file, map[[2]string][]seeded.Outcome{}}
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line loggedOutcome
		if err := decoder.Decode(&line); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
		}
		key := [2]string{line.Package, line.Case}
		log.previous[key] = append(log.previous[key], line.Outcome)
	}
	return log, nil
}

func computeMeanCost(outcomes []seeded.Outcome) (cost time.Duration) {
	for _, outcome := range outcomes {
		cost += outcome.Cost
	}
	return cost / time.Duration(max(len(outcomes), 1))
}

// collectOutcomes returns the outcomes of the seeds that follow those of base, and runs the ones that the log lacks.
// It takes small steps, so that all cases advance together.
func (l *outcomeLog) collectOutcomes(ctx context.Context, o *options, p *testPackage, caseName string, base seeded.Record) ([]seeded.Outcome, error) {
	const stepCount = 10
	packageName, firstSeed := filepath.Base(p.Directory), o.firstSeed+uint64(base.SeedCount)
	outcomes := slices.DeleteFunc(l.previous[[2]string{packageName, caseName}], func(outcome seeded.Outcome) bool { return outcome.Seed < firstSeed })
	for {
		count, nextSeed, seedCost := 1, firstSeed+uint64(len(outcomes)), cmp.Or(computeMeanCost(outcomes), base.SeedCost)
		if doneCount := base.SeedCount + len(outcomes); doneCount > 0 {
			targetCount := o.getSeedCount(seedCost, minRecordedSeedCount)
			count = min(targetCount-doneCount, targetCount/stepCount+1)
		}
		if count <= 0 {
			return outcomes, nil
		}
		added, err := p.RunSeeds(ctx, caseName, seeded.ListSeeds(nextSeed, count), seedCost)
		if err != nil {
			return nil, err
		}
		for _, outcome := range added {
			if err := json.NewEncoder(l.file).Encode(loggedOutcome{packageName, caseName, outcome}); err != nil {
				return nil, err
			}
			outcome.Output = ""
			outcomes = append(outcomes, outcome)
		}
	}
}

// recordRates measures the cases without a record, and with options.testPattern also the selected ones that have failed before.
// With options.extendsRecords it instead adds seeds to every selected record.
func recordRates(ctx context.Context, o *options, packages []*testPackage) error {
	log, err := openOutcomeLog(o.outcomePath)
	if err != nil {
		return err
	}
	defer log.file.Close()
	var mutex sync.Mutex
	err = visitCases(ctx, packages, func(p *testPackage, caseName string) error {
		mutex.Lock()
		old, isRecorded := p.baseline[caseName]
		mutex.Unlock()
		var base seeded.Record
		if o.extendsRecords {
			base = old
		} else if isRecorded && (o.testPattern == "" || old.KnownCount+old.OtherCount == 0) {
			return nil
		}
		outcomes, err := log.collectOutcomes(ctx, o, p, caseName, base)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(outcomes, func(outcome seeded.Outcome) bool { return outcome.Class == seeded.Unsafe }); index >= 0 {
			return fmt.Errorf("%s: seed %d: %.300s", caseName, outcomes[index].Seed, outcomes[index].Failure)
		}
		record := seeded.Record{Counts: seeded.CountOutcomes(outcomes), SeedCost: computeMeanCost(outcomes)}
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case !isRecorded:
			fmt.Printf("new      %s: %v seeds failed\n", caseName, record.Counts)
		case o.extendsRecords:
			record = seeded.Record{Counts: old.Add(record.Counts), SeedCost: old.SeedCost}
		case record.HasRisenFrom(old.Counts):
			return fmt.Errorf("%s: a failure rate has risen: %v seeds failed, and %v before", caseName, record.Counts, old.Counts)
		case record.IsBelow(old.Counts):
			fmt.Printf("improved %s: %v seeds failed, and %v before\n", caseName, record.Counts, old.Counts)
			if len(p.cases[caseName]) > 0 && record.KnownCount == 0 && record.SeedCount >= closingSeedCount {
				fmt.Println("\tits known bug no longer shows: remove the mark")
			}
		default:
			if o.isVerbose {
				fmt.Printf("kept     %s: %v seeds failed, and %v before\n", caseName, record.Counts, old.Counts)
			}
			return nil
		}
		p.baseline[caseName] = record
		return nil
	})
	for _, p := range packages {
		err = errors.Join(err, p.saveBaseline(o))
	}
	return err
}

// saveBaseline drops the records of removed cases, if it knows all cases.
func (p *testPackage) saveBaseline(o *options) error {
	if len(p.cases) == 0 {
		return nil
	}
	for caseName := range p.baseline {
		if _, found := p.cases[caseName]; !found && o.testPattern == "" {
			fmt.Printf("removed  %s\n", caseName)
			delete(p.baseline, caseName)
		}
	}
	return p.baseline.Save(p.getBaselinePath())
}
