package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/seeded"
)

var failurePercent = flag.Int("failure-percent", -1, "failure rate of TestFixture; a negative one skips it")

const fixtureName = "TestFixture"

func TestFixture(t *testing.T) {
	if *failurePercent < 0 {
		t.Skip("the other tests run this one")
	}
	seeded.Run(t, 1, func(t *testing.T, seed uint64) {
		if int(seed*37%100) < *failurePercent {
			t.Error("late")
		}
	})
}

func buildFixture(t *testing.T, directory string, percent int) (s suite) {
	t.Helper()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	s.Binary = seeded.Binary{Path: executable, Directory: directory, Arguments: []string{fmt.Sprint("-failure-percent=", percent)}}
	if s.cases, err = s.ListCases(t.Context(), fixtureName); err != nil || len(s.cases) != 1 {
		t.Fatalf("cases = %v, error %v, expected one", s.cases, err)
	}
	return s
}

func buildOptions(seedCount int) *options {
	return &options{testPattern: fixtureName, seedCount: seedCount, caseCost: time.Hour}
}

func TestRecordOnlyLowersARate(t *testing.T) {
	directory, extension := t.TempDir(), buildOptions(300)
	extension.extendsRecords = true
	for _, step := range []struct {
		percent  int
		options  *options
		expected seeded.Counts
	}{
		{30, buildOptions(200), seeded.Counts{SeedCount: 200, OtherCount: 60}},
		{60, buildOptions(200), seeded.Counts{SeedCount: 200, OtherCount: 60}},
		{28, buildOptions(200), seeded.Counts{SeedCount: 200, OtherCount: 60}},
		{5, buildOptions(200), seeded.Counts{SeedCount: 200, OtherCount: 10}},
		{5, extension, seeded.Counts{SeedCount: 300, OtherCount: 15}},
	} {
		p := &testPackage{suite: buildFixture(t, directory, step.percent)}
		p.baseline, _ = seeded.LoadBaseline(p.getBaselinePath())
		if err := recordRates(t.Context(), step.options, []*testPackage{p}); (err != nil) != (step.percent == 60) {
			t.Fatalf("at %d%%: error %v, expected one only for the rise", step.percent, err)
		}
		if saved, err := seeded.LoadBaseline(p.getBaselinePath()); err != nil || saved[fixtureName].Counts != step.expected {
			t.Fatalf("at %d%%: baseline = %v, error %v, expected %v", step.percent, saved, err, step.expected)
		}
	}
}

func TestRecordDoesNotTradeKnownFailuresForOthers(t *testing.T) {
	expected := seeded.Counts{SeedCount: 200, KnownCount: 200}
	p := &testPackage{suite: buildFixture(t, t.TempDir(), 30), baseline: seeded.Baseline{fixtureName: {Counts: expected}}}
	if err := recordRates(t.Context(), buildOptions(200), []*testPackage{p}); err == nil || p.baseline[fixtureName].Counts != expected {
		t.Errorf("baseline = %v, error %v, expected %v and an error", p.baseline, err, expected)
	}
}

func TestRecordResumesFromItsOutcomes(t *testing.T) {
	directory := t.TempDir()
	outcomePath := filepath.Join(directory, "outcomes.jsonl")
	for _, seedCount := range []int{20, 50} {
		o := buildOptions(seedCount)
		o.outcomePath = outcomePath
		p := &testPackage{suite: buildFixture(t, directory, 0), baseline: seeded.Baseline{}}
		if err := recordRates(t.Context(), o, []*testPackage{p}); err != nil {
			t.Fatal(err)
		}
		if text, err := os.ReadFile(outcomePath); err != nil || strings.Count(string(text), "\n") != seedCount || p.baseline[fixtureName].SeedCount != seedCount {
			t.Fatalf("error %v, baseline %v, expected %d outcomes in:\n%s", err, p.baseline, seedCount, text)
		}
	}
}

func TestCheckPrefersTheParentToTheBaseline(t *testing.T) {
	baseline := seeded.Baseline{fixtureName: {Counts: seeded.Counts{SeedCount: 1000, OtherCount: 100}, SeedCost: time.Millisecond}}
	for parentPercent, isRise := range map[int]bool{-1: false, 0: true, 10: false} {
		p := &testPackage{suite: buildFixture(t, t.TempDir(), 10), baseline: baseline}
		if parentPercent >= 0 {
			p.parent = buildFixture(t, t.TempDir(), parentPercent)
		}
		if err := checkRates(t.Context(), buildOptions(100), []*testPackage{p}); (err != nil) != isRise {
			t.Errorf("parent at %d%%: error %v, expected a rise to be %t", parentPercent, err, isRise)
		}
	}
}
