package runner

import (
	"cmp"
	"context"

	"lirra.example/lirra/internal/fleet/virtual"
)

// Simulate runs a scenario in virtual time on threadCount threads and returns the exit status.
func Simulate(ctx context.Context, options Options, threadCount int, usesPooledState bool) (int, error) {
	s, selectedPolicy, err := options.prepareRun()
	if err != nil {
		return ExitInvalid, err
	}
	printer := newProgressPrinter(options.Stderr, s.Run.DrainEndS)
	output, err := virtual.Run(ctx, virtual.Config{
		Scenario: s, Policy: selectedPolicy, ThreadCount: threadCount, WarmUp: options.WarmUp, Progress: printer.printProgress,
		DisablePooledState: !usesPooledState,
		GatewayCount:       cmp.Or(options.GatewayCount, getGatewayCount(s)),
		DirectoryCount:     cmp.Or(options.DirectoryCount, getDirectoryCount(s)),
	})
	printer.clearLine()
	if err != nil {
		return ExitInvalid, err
	}
	return options.publishResult(s, output)
}
