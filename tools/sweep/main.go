// Command sweep runs many seeds of the seeded test cases, to check or to record their failure rates. See docs/testing.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/testing/seeded"
)

// options holds the flags of both commands.
type options struct {
	testPattern string
	firstSeed   uint64
	seedCount   int
	caseCost    time.Duration
	isVerbose   bool
	// parent belongs to check, and the other fields to record.
	parent, outcomePath string
	extendsRecords      bool
}

// getSeedCount returns the number of seeds that fit into caseCost, and at least minCount unless seedCount is lower.
func (o *options) getSeedCount(seedCost time.Duration, minCount int) int {
	return min(o.seedCount, max(int(o.caseCost/max(seedCost, time.Millisecond)), minCount))
}

func buildCommand(use, summary string, o *options, run func(context.Context, *options, []*testPackage) error) *cobra.Command {
	command := &cobra.Command{
		Use: use + " [PACKAGE...]", Short: summary,
		RunE: func(command *cobra.Command, patterns []string) error {
			if o.seedCount <= 0 {
				return fmt.Errorf("--seeds is %d, expected a positive number", o.seedCount)
			}
			workDirectory, err := os.MkdirTemp("", "lirra-sweep-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(workDirectory)
			packages, err := loadPackages(command.Context(), o, patterns, workDirectory)
			if err != nil {
				return err
			}
			return run(command.Context(), o, packages)
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.testPattern, "run", "", "select cases, as in go test -run")
	flags.Uint64Var(&o.firstSeed, "first-seed", o.firstSeed, "first seed of each case")
	flags.IntVar(&o.seedCount, "seeds", o.seedCount, "number of seeds per case")
	flags.DurationVar(&o.caseCost, "cpu", o.caseCost, "CPU time per case; a case whose seeds need more gets fewer")
	flags.BoolVarP(&o.isVerbose, "verbose", "v", false, "print the result of every case")
	return command
}

func main() {
	// The ranges of go test, record and check are disjoint.
	checkOptions := &options{firstSeed: 1e9 + 1e6*rand.Uint64N(1e6), seedCount: 100, caseCost: 30 * time.Second}
	check := buildCommand("check", "Run new seeds, and print the confirmed rises of failure rates", checkOptions, checkRates)
	check.Flag("first-seed").DefValue = "random"
	check.Flags().StringVar(&checkOptions.parent, "parent", "", "compare with this Git revision instead of "+seeded.BaselinePath)
	recordOptions := &options{firstSeed: 2e8, seedCount: 1000, caseCost: 10 * time.Minute}
	record := buildCommand("record", "Record the failure rates of new cases, and of the selected cases that have improved", recordOptions, recordRates)
	record.Flags().StringVar(&recordOptions.outcomePath, "outcomes", "", "append each seed's outcome to this file, and reuse those that it has; use one file per version of the code")
	record.Flags().BoolVar(&recordOptions.extendsRecords, "extend", false, "add seeds to the existing records, which must be of this version of the code")
	root := &cobra.Command{Use: "sweep", SilenceUsage: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true}}
	root.AddCommand(check, record)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

var errNoCases = errors.New("no seeded case matches the packages and --run")
