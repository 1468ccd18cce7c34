//go:build linux

// Package bench measures real Lirra processes under faults and under load, verifies every
// transferred byte, and reports each measurement beside its target.
package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Case is one experiment. Each run of it gets a new network.
type Case struct {
	Name, Description string

	timeout time.Duration
	// isExclusive keeps other runs from overlapping with this case's.
	isExclusive bool
	// run returns an error if the product breaks a promise. It records speeds instead of checking them.
	run func(ctx context.Context, trial *trial) error
}

// Config holds the parameters of RunCases.
type Config struct {
	// Executable is the path of the lirra program.
	Executable string
	// OutputDirectory gets one new subdirectory of state and logs per run.
	OutputDirectory string
	// RunCount is the number of runs per case, and ParallelCount the number of simultaneous runs.
	RunCount, ParallelCount int
	// GatewayArguments are appended to every gateway's command line.
	GatewayArguments []string
	LoadConfig
	// HandleResult, unless nil, is called concurrently after each run.
	HandleResult func(Result)
}

// Validate returns an error that names every count, rate or duration that is not positive, by its flag.
func (c Config) Validate() (err error) {
	values := map[string]float64{
		"runs": float64(c.RunCount), "parallel": float64(c.ParallelCount), "users": float64(c.UserCount), "relays": float64(c.RelayCount),
		"rate": float64(c.OfferedRate), "loops": float64(c.LoopCount), "duration": c.Duration.Seconds(),
		"directory-relays": float64(c.DirectoryRelayCount), "directory-cores": float64(c.DirectoryCoreCount), "lookup-scale": c.LookupScale,
		"directory-users": float64(c.DirectoryUserCount),
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !(values[name] > 0) {
			err = errors.Join(err, fmt.Errorf("--%s is %v, expected a positive value", name, values[name]))
		}
	}
	return err
}

// trial is the environment of one run.
type trial struct {
	Config
	directory    string
	measurements []Measurement
}

func (t *trial) recordValue(name string, value float64, unit string, target Target) {
	t.measurements = append(t.measurements, Measurement{name, value, unit, target})
}

// SelectCases returns the cases whose names match any of the glob patterns, or all without patterns.
func SelectCases(cases []Case, patterns []string) ([]Case, error) {
	isMatch := func(pattern string, candidate Case) bool {
		matched, err := path.Match(pattern, candidate.Name)
		return err == nil && matched
	}
	for _, pattern := range patterns {
		if !slices.ContainsFunc(cases, func(candidate Case) bool { return isMatch(pattern, candidate) }) {
			return nil, fmt.Errorf("pattern %q matches no case; --list prints the names", pattern)
		}
	}
	return slices.DeleteFunc(slices.Clone(cases), func(candidate Case) bool {
		return len(patterns) > 0 && !slices.ContainsFunc(patterns, func(pattern string) bool { return isMatch(pattern, candidate) })
	}), nil
}

// RunCases runs every case config.RunCount times, alternating between the cases.
func RunCases(ctx context.Context, config Config, cases []Case) []Result {
	results := make([]Result, config.RunCount*len(cases))
	var group errgroup.Group
	var cores sync.RWMutex
	group.SetLimit(config.ParallelCount)
	for index := range results {
		group.Go(func() error {
			selected, lock := cases[index%len(cases)], cores.RLocker()
			if selected.isExclusive {
				lock = &cores
			}
			lock.Lock()
			defer lock.Unlock()
			results[index] = runCase(ctx, config, selected)
			if config.HandleResult != nil {
				config.HandleResult(results[index])
			}
			return nil
		})
	}
	_ = group.Wait() // Errors are part of the results.
	return results
}

func runCase(ctx context.Context, config Config, selected Case) Result {
	ctx, cancel := context.WithTimeoutCause(ctx, selected.timeout, fmt.Errorf("timeout after %v", selected.timeout))
	defer cancel()
	current := &trial{Config: config}
	parent, err := filepath.Abs(config.OutputDirectory)
	if err == nil {
		current.directory, err = os.MkdirTemp(parent, selected.Name+"-")
	}
	if err == nil {
		err = selected.run(ctx, current)
	}
	result := Result{Case: selected.Name, Directory: current.directory, Measurements: current.measurements}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
	}
	if err != nil {
		result.Error = err.Error()
	}
	return result
}

// waitForDuration sleeps for duration, and returns the cause if ctx has ended.
func waitForDuration(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}

// waitUntil polls check until it returns nil. If ctx ends first, it returns the last error of check.
func waitUntil(ctx context.Context, check func() error) error {
	const pollInterval = 20 * time.Millisecond
	for {
		if err := check(); err == nil || waitForDuration(ctx, pollInterval) != nil {
			return err
		}
	}
}
