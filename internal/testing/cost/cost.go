//go:build linux

// Package cost measures the CPU time and memory of real node processes on
// loopback, under a load whose every byte is verified.
package cost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"lirra.example/lirra/internal/wire"
)

var errTooFewCores = errors.New("too few cores")

// Config holds the parameters of the benchmarks.
type Config struct {
	// Executable is the path of the lirra program.
	Executable string
	// UserCount, RelayCount and OfferedRate describe the load on a gateway.
	UserCount, RelayCount int
	OfferedRate           wire.Rate
	// LoopCount is the number of a gateway's loops and cores, except in the scaling benchmark.
	LoopCount int
	// GatewayArguments are appended to the gateway's command line.
	GatewayArguments []string
	WarmUp, Duration time.Duration
	// ProfileDirectory, unless empty, receives a CPU profile of each measured process.
	// Profiling adds CPU time, memory and allocations to the results.
	ProfileDirectory string
}

// Result is one measured value. Target is empty for a value that only gives context.
type Result struct {
	Name         string
	Value        float64
	Unit, Target string
}

type benchmark struct {
	name    string
	measure func(ctx context.Context, config Config) ([]Result, error)
}

var benchmarks = []benchmark{
	{"gateway", measureGatewayCost},
	{"scaling", measureGatewayScaling},
	{"idle", measureIdleUsers},
	{"relay", measureRelayCost},
	{"flow", measureSingleFlows},
	{"sender", measureSenderMemory},
}

// ListBenchmarks returns the names that Run accepts.
func ListBenchmarks() (names []string) {
	for _, entry := range benchmarks {
		names = append(names, entry.name)
	}
	return names
}

func (c Config) validate() error {
	if min(c.UserCount, c.RelayCount, c.LoopCount) < 1 || c.OfferedRate <= 0 || c.Duration <= 0 {
		return fmt.Errorf("users (%d), relays (%d), loops (%d), rate (%d bytes/s) and duration (%v) must be positive",
			c.UserCount, c.RelayCount, c.LoopCount, c.OfferedRate, c.Duration)
	}
	return nil
}

// Run runs the named benchmarks in order, writes their results to output and returns them.
// Any wrong byte, broken flow or exit of a node is an error. A missed target is not.
func Run(ctx context.Context, config Config, names []string, output io.Writer) ([]Result, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	var selected []benchmark
	for _, name := range names {
		index := slices.Index(ListBenchmarks(), name)
		if index < 0 {
			return nil, fmt.Errorf("unknown benchmark %q, expected one of: %s", name, strings.Join(ListBenchmarks(), ", "))
		}
		selected = append(selected, benchmarks[index])
	}
	var all []Result
	for _, entry := range selected {
		results, err := entry.measure(ctx, config)
		if err != nil {
			return all, fmt.Errorf("benchmark %s: %w", entry.name, err)
		}
		for _, result := range results {
			line := fmt.Sprintf("%-8s %-36s %10.4g %-12s", entry.name, result.Name, result.Value, result.Unit)
			if result.Target != "" {
				line += " target: " + result.Target
			}
			if _, err := fmt.Fprintln(output, strings.TrimSpace(line)); err != nil {
				return all, err
			}
		}
		all = append(all, results...)
	}
	return all, nil
}
