//go:build linux

// Command lirra-bench measures real Lirra processes under faults and verifies every byte.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/testing/bench"
)

type options struct {
	bench.Config
	testbedDirectory      string
	listsCases, printJSON bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "lirra-bench [CASE_PATTERN...]",
		Long: "Runs each selected case on a new `lirra up` network, verifies every byte, and prints each\n" +
			"measurement beside its target. The exit status is 1 if a run fails or misses a target.",
		Example:      "  lirra-bench --runs 3 --parallel 4\n  lirra-bench 'bulk-*' overload",
		SilenceUsage: true,
		RunE: func(command *cobra.Command, patterns []string) error {
			return o.runCommand(command.Context(), patterns)
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.Executable, "lirra", "", "`PATH` of the lirra program (default: beside this program, or built from the working directory)")
	flags.StringVar(&o.OutputDirectory, "output-dir", "", "`DIRECTORY` for the nodes' logs (default: temporary, kept only after a failure)")
	flags.IntVar(&o.RunCount, "runs", 1, "number of runs per case")
	flags.IntVar(&o.ParallelCount, "parallel", 1, "number of simultaneous runs; each needs about one core")
	flags.StringVar(&o.testbedDirectory, "testbed", "", "compare with Linux MPTCP on the links of `DIRECTORY`/testbed.sh instead; requires root")
	flags.BoolVar(&o.listsCases, "list", false, "print the selected cases and exit")
	flags.BoolVar(&o.printJSON, "json", false, "print every run as JSON instead of the table")
	return command
}

func (o options) runCommand(ctx context.Context, patterns []string) error {
	if o.RunCount < 1 || o.ParallelCount < 1 {
		return fmt.Errorf("--runs (%d) and --parallel (%d) must be positive", o.RunCount, o.ParallelCount)
	}
	cases := bench.ListLocalCases()
	if o.testbedDirectory != "" {
		cases = bench.ListTestbedCases(o.testbedDirectory)
	}
	cases, err := bench.SelectCases(cases, patterns)
	if err != nil {
		return err
	}
	if o.listsCases {
		for _, selected := range cases {
			fmt.Printf("%-30s%s\n", selected.Name, selected.Description)
		}
		return nil
	}
	if o.OutputDirectory != "" {
		return o.runCases(ctx, cases)
	}
	if o.OutputDirectory, err = os.MkdirTemp("", "lirra-bench-"); err != nil {
		return err
	}
	if err := o.runCases(ctx, cases); err != nil {
		return err
	}
	return os.RemoveAll(o.OutputDirectory)
}

func (o options) runCases(ctx context.Context, cases []bench.Case) (err error) {
	if err := os.MkdirAll(o.OutputDirectory, 0o700); err != nil {
		return err
	}
	if o.Executable == "" {
		o.Executable, err = localnet.FindExecutable(ctx, o.OutputDirectory)
	} else {
		o.Executable, err = exec.LookPath(o.Executable)
	}
	if err != nil {
		return err
	}
	o.HandleResult = printProgress
	results := bench.RunCases(ctx, o.Config, cases)
	if o.printJSON {
		err = json.NewEncoder(os.Stdout).Encode(results)
	} else {
		err = bench.WriteTable(os.Stdout, results)
	}
	if err == nil && slices.ContainsFunc(results, bench.Result.HasFailed) {
		return errors.New("a run failed or missed a target; the logs are in " + o.OutputDirectory)
	}
	return err
}

func printProgress(result bench.Result) {
	if result.HasFailed() {
		fmt.Fprintf(os.Stderr, "FAIL %s (%s) %s\n", result.Case, result.Directory, result.Error)
	} else {
		fmt.Fprintln(os.Stderr, "ok  ", result.Case)
	}
}
