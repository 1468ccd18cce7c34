//go:build linux

// Command lirra-directory-load measures one directory replica under open-loop
// lookups on loopback, while gateways push relay tables with churn.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	relayCount, coreCount int
	clientCount           int
	scale                 float64
	seed                  uint64
	duration              time.Duration
	profilePath           string
	isServer              bool
	cases                 []loadCase
}

// loadCase is one row of the report.
type loadCase struct {
	name       string
	lookupRate float64
	// usesNewUsers makes every lookup the first of its user, so that no certificate is cached.
	usesNewConnections, usesNewUsers bool
	isOverload                       bool
}

var allCases = []loadCase{
	{name: "reused", lookupRate: 50_000},
	{name: "new", lookupRate: 15_000, usesNewConnections: true},
	{name: "new-uncached", lookupRate: 15_000, usesNewConnections: true, usesNewUsers: true},
	{name: "reused-overload", lookupRate: 100_000, isOverload: true},
	{name: "new-overload", lookupRate: 30_000, usesNewConnections: true, isOverload: true},
}

func parseOptions(arguments []string) (options, error) {
	var o options
	flags := flag.NewFlagSet("lirra-directory-load", flag.ContinueOnError)
	flags.IntVar(&o.relayCount, "relays", 400_000, "number of relays, in cells of 1,000")
	flags.IntVar(&o.coreCount, "cores", 8, "cores of the server process; the load runs on the others")
	flags.IntVar(&o.clientCount, "clients", 1000, "limit on the concurrent lookups at scale 1; waiting for a client counts as latency")
	flags.Float64Var(&o.scale, "scale", 1, "factor on the lookup rates and the numbers of users and connections")
	flags.Uint64Var(&o.seed, "seed", 1, "seed of the keys, tables and arrival times")
	flags.DurationVar(&o.duration, "duration", 5*time.Second, "measured time per case, after a warm-up of a fifth of it")
	flags.StringVar(&o.profilePath, "cpu-profile", "", "write the server's CPU profile to this file")
	flags.BoolVar(&o.isServer, "server", false, "internal: run the server process")
	names := flags.String("cases", "reused,new,new-uncached,reused-overload,new-overload", "cases to run")
	if err := flags.Parse(arguments); err != nil {
		return o, err
	}
	if o.relayCount < cellSize || o.coreCount < 1 || o.clientCount < 1 || o.scale <= 0 || o.duration <= 0 || flags.NArg() > 0 {
		return o, fmt.Errorf("expected only flags, -relays of at least %d, and positive -cores, -clients, -scale and -duration", cellSize)
	}
	for name := range strings.SplitSeq(*names, ",") {
		index := slices.IndexFunc(allCases, func(c loadCase) bool { return c.name == name })
		if index < 0 {
			return o, fmt.Errorf("-cases: %q is not one of %s", name, flags.Lookup("cases").DefValue)
		}
		selected := allCases[index]
		selected.lookupRate *= o.scale
		o.cases = append(o.cases, selected)
	}
	return o, nil
}

func runCases(ctx context.Context, o options, progress io.Writer) (results []*result, err error) {
	network, err := newNetwork(o)
	if err != nil {
		return nil, err
	}
	server, err := startServer(o)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, server.stop()) }()
	network.manifest.Directories[0].Addresses[0] = server.address
	load := newGenerator(o, network, server)
	stopGateways, err := network.startGateways(ctx, o.seed)
	defer stopGateways()
	if err != nil {
		return nil, err
	}
	// One lookup by each user fills the replica's certificate cache.
	load.runCase(ctx, loadCase{lookupRate: float64(len(load.cachedUsers)) / 2}, 2*time.Second)
	for _, current := range o.cases {
		fmt.Fprintf(progress, "running %s\n", current.name)
		results = append(results, load.runCase(ctx, current, o.duration))
	}
	return results, ctx.Err()
}

// reserveHeap returns a ballast that makes the generator's collections rare, and faults in the
// memory that it will allocate between them. Both would otherwise count as the replica's latency.
func reserveHeap() (ballast []byte) {
	const size = 1 << 30
	ballast, garbage := make([]byte, size), make([]byte, size+size/4)
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.GC()
	return ballast
}

func runCommand() error {
	o, err := parseOptions(os.Args[1:])
	if err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	if o.isServer {
		return runServer(ctx, o)
	}
	defer runtime.KeepAlive(reserveHeap())
	results, err := runCases(ctx, o, os.Stderr)
	if err == nil {
		err = printReport(os.Stdout, o, results)
	}
	if err == nil && slices.ContainsFunc(results, func(r *result) bool { return !r.meetsTarget() }) {
		return errors.New("a case missed its target")
	}
	return err
}

func main() {
	if err := runCommand(); err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "lirra-directory-load:", err)
		os.Exit(1)
	}
}
