package runner

import (
	"context"

	"lirra.example/lirra/internal/testing/fleet/policy"
	"lirra.example/lirra/internal/testing/fleet/virtual"
)

// SimulateOptions are the parameters of Simulate.
type SimulateOptions struct {
	Options
	// ThreadCount is derived from the scenario if it is zero.
	ThreadCount int
	// HeapGiB, unless zero, fixes the size of the heap.
	HeapGiB         uint16
	UsesPooledState bool
}

// Simulate runs a scenario in virtual time and returns the exit status.
func Simulate(ctx context.Context, options SimulateOptions) (int, error) {
	s, err := options.prepareRun()
	if err != nil {
		return ExitInvalid, err
	}
	printer := newProgressPrinter(options.Stderr, s.Run.DrainEndS)
	output, err := virtual.Run(ctx, virtual.Config{
		Scenario: s, Policy: policy.Policy(options.Policy), ThreadCount: options.ThreadCount, WarmUp: options.WarmUp, Progress: printer.printProgress,
		DisablePooledState: !options.UsesPooledState, HeapBytes: int64(options.HeapGiB) << 30,
		FastOpen: options.FastOpen, Regions: placeOperatorNodes(s, options.GatewayCount, options.DirectoryCount),
	})
	printer.clearLine()
	if output == nil {
		return ExitInvalid, err
	}
	return options.publishResult(s, output, nil)
}
