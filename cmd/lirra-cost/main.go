//go:build linux

// Command lirra-cost measures the CPU time and memory of Lirra's nodes.
package main

import (
	"context"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/testing/cost"
)

func main() {
	var settings cost.Config
	command := &cobra.Command{
		Use:          "lirra-cost [" + strings.Join(cost.ListBenchmarks(), "|") + "]...",
		Short:        "Measure the CPU time and memory of real node processes. Without arguments, run every benchmark.",
		SilenceUsage: true,
		RunE:         func(_ *cobra.Command, names []string) error { return runBenchmarks(settings, names) },
	}
	flags := command.Flags()
	flags.StringVar(&settings.Executable, "lirra", "", "path of the lirra program (default: beside this one, or built from source)")
	flags.IntVar(&settings.UserCount, "users", 5000, "users of the gateway (idle: at most 3500)")
	flags.IntVar(&settings.RelayCount, "relays", 256, "relays of the gateway in gateway, scaling and idle")
	flags.IntVar(&settings.LoopCount, "loops", 1, "event loops and cores of the gateway, except in scaling")
	flags.Var(config.NewValue((*int64)(&settings.OfferedRate), "RATE", "1Gbit", config.ParseRate), "rate", "offered load in gateway")
	flags.Var(config.NewValue(&settings.WarmUp, "DURATION", "10s", config.ParseDuration), "warm-up", "time under load before a measurement")
	flags.Var(config.NewValue(&settings.Duration, "DURATION", "5s", config.ParseDuration), "duration", "length of a measurement")
	flags.StringArrayVar(&settings.GatewayArguments, "gateway-argument", nil, "additional argument of the gateway; repeatable")
	flags.StringVar(&settings.ProfileDirectory, "profile-dir", "", "directory for CPU profiles; profiling inflates the results")
	if command.Execute() != nil {
		os.Exit(1)
	}
}

func runBenchmarks(settings cost.Config, names []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(names) == 0 {
		names = cost.ListBenchmarks()
	}
	if settings.Executable == "" {
		buildDirectory, err := os.MkdirTemp("", "lirra-cost-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(buildDirectory)
		if settings.Executable, err = localnet.FindExecutable(ctx, buildDirectory); err != nil {
			return err
		}
	}
	_, err := cost.Run(ctx, settings, names, os.Stdout)
	return err
}
