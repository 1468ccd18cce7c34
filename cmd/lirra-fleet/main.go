//go:build linux

// Command lirra-fleet runs a scenario of emulated relays, users and faults
// against Lirra and checks the result against the scenario's criteria.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cli"
	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/testing/fleet/origin"
	"lirra.example/lirra/internal/testing/fleet/policy"
	"lirra.example/lirra/internal/testing/fleet/runner"
	"lirra.example/lirra/internal/testing/fleet/worker"
)

func main() {
	// Without a lirra executable, the runner starts this one as its gateways and directories.
	if len(os.Args) > 1 && (os.Args[1] == "gateway" || os.Args[1] == "directory") {
		os.Exit(cmdline.Run("", cli.BuildFeatures(policy.HandleGatewayMessage)))
	}
	os.Exit(executeCommand())
}

func executeCommand() (exitStatus int) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	root := &cobra.Command{
		Use:   "lirra-fleet",
		Short: "Run scenarios of emulated relays, users and faults against Lirra",
		Long: "Run scenarios of emulated relays, users and faults against Lirra.\n\n" +
			"The exit status is 0 if the run is valid and every promise and derived criterion holds,\n" +
			"1 if one fails, and 2 for bad input or an invalid run.",
		SilenceUsage: true, SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(&exitStatus), newSimulateCommand(&exitStatus), newMergeCommand(&exitStatus))
	root.AddCommand(newHostsCommand(), newBenchCommand(&exitStatus), &cobra.Command{
		Use: runner.WorkerCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return worker.Run(command.Context(), os.Stdin, os.Stdout)
		},
	}, &cobra.Command{
		Use: runner.OriginProxyCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return origin.RunProxy(command.Context(), os.Stdin, os.Stdout)
		},
	})
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "lirra-fleet:", err)
		return runner.ExitInvalid
	}
	return exitStatus
}

func addOutputFlag(command *cobra.Command, options *runner.Options) {
	options.Stdout, options.Stderr = os.Stdout, os.Stderr
	command.Flags().StringVar(&options.OutputDirectory, "output-dir", "", "directory for result.json and report.html (required)")
	cobra.CheckErr(command.MarkFlagRequired("output-dir"))
}

func addSizeFlags(command *cobra.Command, options *runner.Options) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.Float64Var(&options.Scale, "scale", 1, "factor for the numbers of relays, users and flows")
	flags.Func("seed", "`integer` that replaces the scenario's seed", func(text string) error {
		seed, err := strconv.ParseInt(text, 10, 64)
		options.Seed = &seed
		return err
	})
	flags.IntVar(&options.GatewayCount, "gateways", 0, "number of gateways (default: derived from the scenario)")
	flags.IntVar(&options.DirectoryCount, "directories", 0, "number of directories (default: derived from the scenario)")
}

func addScenarioFlags(command *cobra.Command, options *runner.Options) {
	addOutputFlag(command, options)
	addSizeFlags(command, options)
	flags := command.Flags()
	flags.StringVar(&options.Policy, "policy", "adaptive", "relay selection policy: adaptive, single, uniform or relay-ack")
	cli.AddFastOpenFlag(flags, &options.FastOpen)
	flags.DurationVar(&options.WarmUp, "warm-up", 0, "time before second 0 in which relays, then senders, start (default: 2 ms per user, from 4 s to 1 min)")
}

func newRunCommand(exitStatus *int) *cobra.Command {
	var options runner.RunOptions
	command := &cobra.Command{
		Use: "run SCENARIO.toml --output-dir DIR", Short: "Run a scenario on real sockets and processes", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.ScenarioPath = arguments[0]
			*exitStatus, err = runner.Run(command.Context(), options)
			return err
		},
	}
	addScenarioFlags(command, &options.Options)
	flags := command.Flags()
	flags.IntVar(&options.WorkerCount, "workers", 0, "number of worker processes on this machine (default: derived from the scenario)")
	flags.IntVar(&options.GatewayLoopCount, "gateway-loops", 2, "event loops per gateway")
	flags.StringArrayVar(&options.GatewayArguments, "gateway-arg", nil, "extra `argument` for every gateway (repeatable)")
	flags.StringVar(&options.LirraPath, "lirra", "", "`path` of the lirra executable")
	flags.BoolVar(&options.WritesProfiles, "cpu-profile", false, "write CPU profiles of the measurement window to DIR/logs")
	flags.IntVar(&options.BasePort, "base-port", 7000, "first port of each machine's gateways and directories, which take two each")
	flags.IntSliceVar(&options.ReservedPorts, "reserved-ports", nil, "comma-separated UDP `ports` that relays must not select with --hosts")
	flags.BoolVar(&options.UsesOriginProxy, "origin-proxy", false, "generate response bytes on the gateway machines; needs --hosts and --workers")
	flags.StringVar(&options.HostsPath, "hosts", "", "`file` with one machine per line: NAME [worker] [gateway] [directory] [weight=N]")
	flags.IntVar(&options.HostIndex, "host-index", 0, "index of this machine in the hosts file, from 0")
	flags.Func("start-time", "`time` of second 0, in Unix seconds or RFC 3339; equal on all machines", func(text string) (err error) {
		if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
			options.StartTime = time.Unix(seconds, 0)
			return nil
		}
		options.StartTime, err = time.Parse(time.RFC3339, text)
		return err
	})
	command.MarkFlagsRequiredTogether("hosts", "host-index")
	return command
}

func newSimulateCommand(exitStatus *int) *cobra.Command {
	var options runner.SimulateOptions
	command := &cobra.Command{
		Use: "simulate SCENARIO.toml --output-dir DIR", Short: "Run a scenario in deterministic virtual time", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.ScenarioPath = arguments[0]
			*exitStatus, err = runner.Simulate(command.Context(), options)
			return err
		},
	}
	addScenarioFlags(command, &options.Options)
	command.Flags().IntVar(&options.ThreadCount, "threads", 0, "number of threads (default: derived from the scenario)")
	command.Flags().Uint16Var(&options.HeapGiB, "heap-gib", 0, "commit a heap of this size at the start and collect garbage only when it is full (default: a growing heap)")
	command.Flags().BoolVar(&options.UsesPooledState, "pooled-state", true, "let gateways pool their measurements of relays across users")
	return command
}

func newMergeCommand(exitStatus *int) *cobra.Command {
	var options runner.Options
	var allowMissing bool
	command := &cobra.Command{
		Use: "merge PATH... --output-dir DIR", Short: "Combine the outputs of a run on several machines", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) (err error) {
			*exitStatus, err = runner.Merge(options, paths, allowMissing)
			return err
		},
	}
	addOutputFlag(command, &options)
	command.Flags().BoolVar(&allowMissing, "allow-missing", false, "report missing machines without making the run invalid")
	return command
}

func newHostsCommand() *cobra.Command {
	var names []string
	options := runner.Options{Stdout: os.Stdout}
	command := &cobra.Command{
		Use: "hosts SCENARIO.toml", Short: "Print a hosts file for a run on several machines", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			options.ScenarioPath = arguments[0]
			return runner.PrintHosts(options, names)
		},
	}
	addSizeFlags(command, &options)
	command.Flags().StringSliceVar(&names, "names", []string{"host-%d"}, "comma-separated names or addresses of the machines, or one name in which %d is the index")
	return command
}
