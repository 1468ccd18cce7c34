// Package seeded judges a simulation by the fraction of its seeds that fail.
//
// Any change of the protocol moves every trace, so one seed's result says little. A case therefore fails only if new seeds
// confirm that it fails more often than its package's baseline records, or if any seed violates safety. See docs/testing.md.
//
// The testing package cannot undo a failure, so the seeds run in child processes of the test binary.
// Those also run the code before the call of Run, which must be cheap.
package seeded

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"lirra.example/lirra/internal/testing/priority"
)

// SafetyViolation marks, in a test's output, a failure that no seed may show.
const SafetyViolation = "safety violation"

// confirmationSeed is the first seed with which go test confirms an excess of failures.
const confirmationSeed = 1_000_000

var (
	firstSeed = flag.Uint64("first-seed", 0, "run the seeds from this one on in this process, and allow no failure")
	seedCount = flag.Uint64("seed-count", 0, "run this many seeds of every case in this process, and allow no failure")

	// knownBugs maps a test's name to its []KnownBug.
	knownBugs       sync.Map
	loadOwnBaseline = sync.OnceValues(func() (Baseline, error) { return LoadBaseline(BaselinePath) })
)

// Main is the TestMain of a package with seeded cases. It lowers the CPU priority, which child processes inherit.
func Main(m *testing.M) {
	if _, isChild := os.LookupEnv(caseVariable); !isChild {
		priority.Lower()
	}
	m.Run()
}

// KnownBug names an open bug, and matches the output of the seeds that show it.
type KnownBug struct{ ID, FailurePattern string }

// MarkKnownBug counts the failures of t and its subtests that match failurePattern apart from the others,
// so that a frequent known failure hides no new one. Only the baseline allows failures: the mark allows none.
func MarkKnownBug(t *testing.T, bugID, failurePattern string) {
	knownBugs.Store(t.Name(), append(listKnownBugs(t.Name()), KnownBug{bugID, failurePattern}))
}

func listKnownBugs(name string) []KnownBug {
	if bugs, found := knownBugs.Load(name); found {
		return bugs.([]KnownBug)
	}
	if index := strings.LastIndexByte(name, '/'); index >= 0 {
		return append([]KnownBug(nil), listKnownBugs(name[:index])...)
	}
	return nil
}

// Run makes t a parallel, seeded case. It calls test for the first defaultCount seeds, or a tenth of them in short mode.
// If more of them fail than the baseline explains, further seeds decide. A case without a baseline allows no failure.
// The result has the outcomes of the first seeds, unless they ran in this process.
func Run(t *testing.T, defaultCount int, test func(t *testing.T, seed uint64)) []Outcome {
	t.Helper()
	if name, isChild := os.LookupEnv(caseVariable); isChild {
		serveParent(t, name, test)
		return nil
	}
	t.Parallel()
	minRise := MinRise
	if testing.Short() {
		defaultCount, minRise = max(defaultCount/10, 1), 10*MinRise
	}
	if *firstSeed != 0 || *seedCount != 0 {
		for _, seed := range ListSeeds(*firstSeed, cmp.Or(int(*seedCount), defaultCount)) {
			t.Run(formatSeedName(seed), func(t *testing.T) {
				t.Parallel()
				test(t, seed)
			})
		}
		return nil
	}
	baseline, err := loadOwnBaseline()
	if err != nil {
		t.Fatal(err)
	}
	record, binary := baseline[t.Name()], Binary{Path: os.Args[0], Arguments: listPackageFlags()}
	trial := Trial{
		FirstSeeds: ListSeeds(0, defaultCount), ConfirmationSeed: confirmationSeed, MaxConfirmationCount: 2 * record.SeedCount, MinRise: minRise,
		RunSeeds: func(seeds []uint64) ([]Outcome, error) {
			return binary.RunSeeds(t.Context(), t.Name(), seeds, record.SeedCost)
		},
		GetReference: record.GetReference,
	}
	verdict, err := trial.Judge()
	if err != nil {
		t.Fatal(err)
	}
	reportVerdict(t, verdict)
	return verdict.Outcomes[:len(trial.FirstSeeds)]
}

func reportVerdict(t *testing.T, verdict Verdict) {
	t.Helper()
	if example := verdict.Example; example != nil {
		t.Errorf("%v\nTo repeat the following run, pass -first-seed %d -seed-count 1.\n%s", verdict, example.Seed, quoteOutput(example.Output))
		return
	}
	t.Log(verdict)
	for _, outcome := range verdict.Outcomes {
		if outcome.Class != Passed {
			t.Logf("seed %d: %s", outcome.Seed, outcome.Failure)
		}
	}
}

// quoteOutput keeps go test from interpreting a child's lines.
func quoteOutput(output string) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n| ")
}

// listPackageFlags returns the arguments that the package under test defines.
func listPackageFlags() (arguments []string) {
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			arguments = append(arguments, fmt.Sprintf("-%s=%v", f.Name, f.Value))
		}
	})
	return arguments
}

// ListSeeds returns count consecutive seeds.
func ListSeeds(first uint64, count int) []uint64 {
	seeds := make([]uint64, count)
	for index := range seeds {
		seeds[index] = first + uint64(index)
	}
	return seeds
}

func formatSeedName(seed uint64) string { return fmt.Sprint("seed=", seed) }
