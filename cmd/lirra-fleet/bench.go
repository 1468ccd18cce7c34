//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/testing/bench"
	"lirra.example/lirra/internal/testing/fleet/result"
)

type benchOptions struct {
	bench.Config
	testbedDirectory      string
	listsCases, printJSON bool
}

func newBenchCommand(exitStatus *int) *cobra.Command {
	var o benchOptions
	command := &cobra.Command{
		Use: "bench [CASE_PATTERN...]", Short: "Measure real processes under faults and under load",
		Long: "Runs each selected case on a new network, verifies every byte, and prints each\n" +
			"measurement beside its target. The exit status is 1 if a run fails or misses a target.",
		Example: "  lirra-fleet bench --runs 3 --parallel 4\n  lirra-fleet bench 'bulk-*' overload\n  lirra-fleet bench cost-gateway --loops 2",
		RunE: func(command *cobra.Command, patterns []string) (err error) {
			*exitStatus, err = o.runCommand(command.Context(), patterns)
			return err
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&o.Executable, "lirra", "", "`PATH` of the lirra program (default: beside this program, or built from the working directory)")
	flags.StringVar(&o.OutputDirectory, "output-dir", "", "`DIRECTORY` for the nodes' logs (default: temporary, kept only after a failure)")
	flags.IntVar(&o.RunCount, "runs", 1, "number of runs per case")
	flags.IntVar(&o.ParallelCount, "parallel", 1, "number of simultaneous runs; each needs about one core, but cost-* and directory-* run alone")
	flags.StringVar(&o.testbedDirectory, "testbed", "", "compare with Linux MPTCP on the links of `DIRECTORY`/testbed.sh instead; requires root")
	flags.BoolVar(&o.listsCases, "list", false, "print the selected cases and exit")
	flags.BoolVar(&o.printJSON, "json", false, "print every run as JSON instead of the table")
	flags.StringArrayVar(&o.GatewayArguments, "gateway-arg", nil, "extra `argument` for every gateway (repeatable)")
	addLoadFlags(flags, &o.LoadConfig)
	return command
}

func addLoadFlags(flags *pflag.FlagSet, load *bench.LoadConfig) {
	flags.IntVar(&load.LoopCount, "loops", 1, "event loops of the gateway, and its cores in cost-*")
	flags.IntVar(&load.UserCount, "users", 5000, "users in cost-gateway and cost-scaling, and up to 3500 in cost-idle")
	flags.IntVar(&load.RelayCount, "relays", 256, "relays in the same cases")
	flags.Var(config.NewValue((*int64)(&load.OfferedRate), "RATE", "1Gbit", config.ParseRate), "rate", "offered load in cost-gateway")
	flags.Var(config.NewValue(&load.WarmUp, "DURATION", "10s", config.ParseDuration), "warm-up", "time under load before a measurement in cost-*")
	flags.Var(config.NewValue(&load.Duration, "DURATION", "5s", config.ParseDuration), "duration", "length of a measurement in cost-* and directory-*")
	flags.StringVar(&load.ProfileDirectory, "profile-dir", "", "`DIRECTORY` for CPU profiles of those cases; profiling inflates the results")
	flags.IntVar(&load.DirectoryRelayCount, "directory-relays", 400_000, "relays in directory-*, in cells of 1,000")
	flags.IntVar(&load.DirectoryCoreCount, "directory-cores", 8, "cores of the directory; the load runs on the others")
	flags.IntVar(&load.DirectoryUserCount, "directory-users", 50_000, "users whose certificates the directory has cached in directory-*")
	flags.Float64Var(&load.LookupScale, "lookup-scale", 1, "factor for the lookup rates and connections in directory-*")
}

func (o benchOptions) runCommand(ctx context.Context, patterns []string) (exitStatus int, err error) {
	cases := bench.ListLocalCases()
	if o.testbedDirectory != "" {
		cases = bench.ListTestbedCases(o.testbedDirectory)
	}
	cases, err = bench.SelectCases(cases, patterns)
	if err := errors.Join(err, o.Validate()); err != nil {
		return result.ExitInvalid, err
	}
	if o.listsCases {
		for _, selected := range cases {
			fmt.Printf("%-32s%s\n", selected.Name, selected.Description)
		}
		return result.ExitPassed, nil
	}
	if o.OutputDirectory != "" {
		return o.runCases(ctx, cases)
	}
	if o.OutputDirectory, err = os.MkdirTemp("", "lirra-bench-"); err != nil {
		return result.ExitInvalid, err
	}
	if exitStatus, err = o.runCases(ctx, cases); exitStatus != result.ExitFailed {
		err = errors.Join(err, os.RemoveAll(o.OutputDirectory))
	}
	return exitStatus, err
}

func (o benchOptions) runCases(ctx context.Context, cases []bench.Case) (exitStatus int, err error) {
	if err := os.MkdirAll(o.OutputDirectory, 0o700); err != nil {
		return result.ExitInvalid, err
	}
	if o.Executable == "" {
		o.Executable, err = localnet.FindExecutable(ctx, o.OutputDirectory)
	} else {
		o.Executable, err = exec.LookPath(o.Executable)
	}
	if err != nil {
		return result.ExitInvalid, err
	}
	o.HandleResult = printProgress
	results := bench.RunCases(ctx, o.Config, cases)
	if o.printJSON {
		err = json.NewEncoder(os.Stdout).Encode(results)
	} else {
		err = bench.WriteTable(os.Stdout, results)
	}
	if slices.ContainsFunc(results, bench.Result.HasFailed) {
		fmt.Fprintln(os.Stderr, "A run failed or missed a target. The logs are in", o.OutputDirectory)
		return result.ExitFailed, err
	}
	return result.ExitPassed, err
}

func printProgress(result bench.Result) {
	if result.HasFailed() {
		fmt.Fprintf(os.Stderr, "FAIL %s (%s) %s\n", result.Case, result.Directory, result.Error)
	} else {
		fmt.Fprintln(os.Stderr, "ok  ", result.Case)
	}
}
