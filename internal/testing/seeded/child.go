package seeded

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// caseVariable names the case that a child process runs. If it is empty, the child lists its cases.
	caseVariable = "SEEDED_CASE"
	// seedsVariable holds that case's seeds as a JSON array.
	seedsVariable = "SEEDED_SEEDS"
	// reportPrefix starts the line with a childReport.
	reportPrefix = "=== SEEDED "
	// batchCost is the CPU time after which a child process should end, so that the seeds of one case use all cores.
	batchCost = 2 * time.Second
	// childTimeout ends a child process whose simulation hangs.
	childTimeout = time.Hour
)

// Class is the result of one seed.
type Class string

// The classes. Unsafe includes crashes and data races.
const (
	Passed       Class = "passed"
	KnownFailure Class = "known"
	OtherFailure Class = "other"
	Unsafe       Class = "unsafe"
)

// Outcome describes the run of one seed.
type Outcome struct {
	Seed  uint64 `json:"seed"`
	Class Class  `json:"class"`
	// Failure is the line of Output that describes the failure.
	Failure string `json:"failure,omitempty"`
	// Cost is the mean CPU time per seed of the child process.
	Cost   time.Duration `json:"cost"`
	Output string        `json:"-"`
}

// childReport follows the output of each seed, or announces a case.
type childReport struct {
	Case      string
	HasFailed bool
	KnownBugs []KnownBug
}

// serveParent is Run in a child process.
func serveParent(t *testing.T, caseName string, test func(*testing.T, uint64)) {
	printReport := func(hasFailed bool) {
		encoded, _ := json.Marshal(childReport{t.Name(), hasFailed, listKnownBugs(t.Name())})
		fmt.Printf("\n%s%s\n", reportPrefix, encoded)
	}
	switch caseName {
	case "":
		printReport(false)
	case t.Name():
		var seeds []uint64
		if err := json.Unmarshal([]byte(os.Getenv(seedsVariable)), &seeds); err != nil {
			t.Fatal(err)
		}
		for _, seed := range seeds {
			printReport(!t.Run(formatSeedName(seed), func(t *testing.T) { test(t, seed) }))
		}
	}
}

// processSlots limits the child processes, each of which uses one core.
var processSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// Binary is a compiled test package with seeded cases.
type Binary struct {
	Path, Directory string
	Arguments       []string
}

// childResult is the output of a child process, split at its reports.
type childResult struct {
	reports []childReport
	// outputs has the text before each report, and the text after the last.
	outputs []string
	state   *os.ProcessState
}

var reportPattern = regexp.MustCompile(`\n` + reportPrefix + `(.*)\n`)

func (b Binary) runChild(ctx context.Context, testPattern string, variables ...string) (childResult, error) {
	processSlots <- struct{}{}
	defer func() { <-processSlots }()
	command := exec.CommandContext(ctx, b.Path, append([]string{"-test.v", "-test.run=" + testPattern, fmt.Sprint("-test.timeout=", childTimeout)}, b.Arguments...)...)
	// A simulation has a small heap and allocates much. The race detector otherwise waits for a second at the exit.
	command.Dir, command.Env = b.Directory, slices.Concat(os.Environ(), variables, []string{"GOMAXPROCS=1", "GOGC=400", "GORACE=atexit_sleep_ms=0"})
	output, err := command.CombinedOutput()
	if command.ProcessState == nil || !command.ProcessState.Exited() {
		return childResult{}, fmt.Errorf("run %s: %w", testPattern, err)
	}
	result := childResult{outputs: reportPattern.Split(string(output), -1), state: command.ProcessState}
	for _, match := range reportPattern.FindAllSubmatch(output, -1) {
		var report childReport
		if err := json.Unmarshal(match[1], &report); err != nil {
			return childResult{}, fmt.Errorf("run %s: %w", testPattern, err)
		}
		result.reports = append(result.reports, report)
	}
	return result, nil
}

// ListCases returns the known bugs of each seeded case that testPattern selects, as in go test -run. It runs the other selected tests.
func (b Binary) ListCases(ctx context.Context, testPattern string) (map[string][]KnownBug, error) {
	result, err := b.runChild(ctx, testPattern, caseVariable+"=")
	if err != nil {
		return nil, err
	}
	if result.state.ExitCode() > 1 {
		return nil, fmt.Errorf("list the cases: %v\n%s", result.state, quoteOutput(result.outputs[len(result.reports)]))
	}
	cases := map[string][]KnownBug{}
	for _, report := range result.reports {
		cases[report.Case] = report.KnownBugs
	}
	return cases, nil
}

// RunSeeds returns the outcome of each seed. seedCost estimates the CPU time of one, and may be zero if that is unknown.
func (b Binary) RunSeeds(ctx context.Context, caseName string, seeds []uint64, seedCost time.Duration) ([]Outcome, error) {
	batches := slices.Collect(slices.Chunk(seeds, max(int(batchCost/cmp.Or(seedCost, batchCost)), 1)))
	outcomes := make([][]Outcome, len(batches))
	group, ctx := errgroup.WithContext(ctx)
	for index, batch := range batches {
		group.Go(func() error {
			// A crash ends a batch early.
			for len(outcomes[index]) < len(batch) {
				added, err := b.runBatch(ctx, caseName, batch[len(outcomes[index]):])
				if err != nil {
					return err
				}
				outcomes[index] = append(outcomes[index], added...)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(outcomes...), err
}

// runBatch returns the outcomes of a prefix of seeds, which is not empty.
func (b Binary) runBatch(ctx context.Context, caseName string, seeds []uint64) ([]Outcome, error) {
	encodedSeeds, _ := json.Marshal(seeds)
	testPattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(caseName), "/", "$/^") + "$"
	result, err := b.runChild(ctx, testPattern, caseVariable+"="+caseName, seedsVariable+"="+string(encodedSeeds))
	if err != nil {
		return nil, err
	}
	var outcomes []Outcome
	for index, report := range result.reports {
		outcomes = append(outcomes, classifyOutput(seeds[index], report, result.outputs[index]))
	}
	// A failed test exits with 1, and a panic or timeout with 2.
	switch lastOutput := result.outputs[len(outcomes)]; {
	case len(outcomes) < len(seeds) && result.state.ExitCode() > 1:
		outcomes = append(outcomes, Outcome{Seed: seeds[len(outcomes)], Class: Unsafe, Failure: "crash: " + crashPattern.FindString(lastOutput), Output: lastOutput})
	case len(outcomes) < len(seeds), result.state.ExitCode() > 1, unsafePattern.MatchString(lastOutput),
		!result.state.Success() && !slices.ContainsFunc(result.reports, func(r childReport) bool { return r.HasFailed }):
		return nil, fmt.Errorf("%s ran %d of %d seeds and ended with %v:\n%s", caseName, len(outcomes), len(seeds), result.state, quoteOutput(lastOutput))
	}
	for index := range outcomes {
		outcomes[index].Cost = (result.state.UserTime() + result.state.SystemTime()) / time.Duration(len(outcomes))
	}
	return outcomes, nil
}

var (
	crashPattern   = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)
	unsafePattern  = regexp.MustCompile(SafetyViolation + `.*|WARNING: DATA RACE`)
	logLinePattern = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: (.*)`)
)

func classifyOutput(seed uint64, report childReport, output string) Outcome {
	outcome := Outcome{Seed: seed, Class: Passed, Output: output}
	if !report.HasFailed {
		return outcome
	}
	if outcome.Failure = unsafePattern.FindString(output); outcome.Failure != "" {
		outcome.Class = Unsafe
		return outcome
	}
	outcome.Class = OtherFailure
	if lines := logLinePattern.FindAllStringSubmatch(output, -1); lines != nil {
		outcome.Failure = lines[len(lines)-1][1]
	}
	for _, bug := range report.KnownBugs {
		if regexp.MustCompile(bug.FailurePattern).MatchString(output) {
			outcome.Class, outcome.Failure = KnownFailure, bug.ID+": "+outcome.Failure
			break
		}
	}
	return outcome
}
