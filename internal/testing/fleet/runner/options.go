// Package runner implements the commands of lirra-fleet. It lays out a run on
// one or several machines, supervises the processes and evaluates the result.
package runner

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/policy"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/report"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// ExitInvalid is the exit status for bad input and for a run that is invalid or did not finish.
const ExitInvalid = 2

// Options are the parameters that Run and Simulate share.
type Options struct {
	ScenarioPath, OutputDirectory string
	Policy                        string
	Scale                         float64
	// Seed, unless nil, replaces the scenario's seed.
	Seed *int64
	// GatewayCount and DirectoryCount are derived from the scenario if they are zero.
	GatewayCount, DirectoryCount int
	WarmUp                       time.Duration
	FastOpen                     sender.FastOpen
	// Stdout receives the table of criteria, and Stderr the progress and warnings.
	Stdout, Stderr io.Writer
}

// loadScenario validates the counts, and applies the scale and the seed.
func (o *Options) loadScenario() (*scenario.Scenario, error) {
	if o.GatewayCount < 0 || o.DirectoryCount < 0 || o.WarmUp < 0 {
		return nil, fmt.Errorf("--gateways (%d), --directories (%d) and --warm-up (%s) must not be negative", o.GatewayCount, o.DirectoryCount, o.WarmUp)
	}
	s, err := scenario.Load(o.ScenarioPath)
	if err != nil {
		return nil, err
	}
	if o.Seed != nil {
		s.Seed = *o.Seed
	}
	return s, s.ApplyScale(o.Scale)
}

// prepareRun validates the options, loads the scenario and creates the output directory.
func (o *Options) prepareRun() (*scenario.Scenario, error) {
	if _, err := policy.Parse(o.Policy); err != nil {
		return nil, fmt.Errorf("--policy: %w", err)
	}
	s, err := o.loadScenario()
	if err != nil {
		return nil, err
	}
	if o.WarmUp == 0 {
		// The first handshakes of all senders cost CPU time that real users would not share.
		o.WarmUp = max(population.DefaultWarmUp, min(time.Duration(s.Population.UserCount)*2*time.Millisecond, time.Minute))
	}
	return s, prepareOutputDirectory(o.OutputDirectory)
}

// prepareOutputDirectory removes an earlier result, which a failed run would otherwise leave in its place.
func prepareOutputDirectory(path string) error {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return fmt.Errorf("--output-dir: %w", err)
	}
	return errors.Join(os.RemoveAll(filepath.Join(path, "result.json")), os.RemoveAll(filepath.Join(path, "report.html")))
}

// publishResult evaluates output, writes the files and the table, and returns the exit status.
func (o *Options) publishResult(s *scenario.Scenario, output *checker.Output, machines []result.Machine) (int, error) {
	evaluated := result.Evaluate(s, output, result.RunInfo{Policy: o.Policy, Scale: o.Scale})
	evaluated.Machines = machines
	if err := report.WriteFiles(o.OutputDirectory, s, output, evaluated); err != nil {
		return ExitInvalid, err
	}
	return evaluated.GetExitStatus(), evaluated.WriteTable(o.Stdout)
}

func (o *Options) printMessage(format string, arguments ...any) {
	_, _ = fmt.Fprintf(o.Stderr, format+"\n", arguments...)
}
