//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
)

const targetLatency = 10 * time.Millisecond

type result struct {
	loadCase
	duration, cpuTime time.Duration

	mutex                                  sync.Mutex
	latencies                              []time.Duration
	servedCount, refusedCount, failedCount int
	lastError                              error
	// startDelays are the parts of the latencies that passed in the generator, before it sent anything.
	startDelays []time.Duration
}

// recordLookup counts a failed lookup with a latency of at least lookupTimeout.
func (r *result) recordLookup(startDelay, latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case err == nil:
		r.servedCount++
	case errors.Is(err, errRefused):
		r.refusedCount++
	default:
		r.failedCount++
		r.lastError, latency = err, max(latency, lookupTimeout)
	}
	r.latencies, r.startDelays = append(r.latencies, latency), append(r.startDelays, startDelay)
}

func computePercentile(durations []time.Duration, percent int) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[(len(durations)-1)*percent/100]
}

// meetsTarget requires an answer to every lookup: with refusals under overload, otherwise without them and in time.
func (r *result) meetsTarget() bool {
	return r.servedCount > 0 && r.failedCount == 0 && r.isOverload == (r.refusedCount > 0) && (r.isOverload || computePercentile(r.latencies, 99) < targetLatency)
}

func printReport(output io.Writer, o options, results []*result) error {
	for _, r := range results {
		if r.lastError != nil {
			fmt.Fprintf(output, "%s: last error: %v\n", r.name, r.lastError)
		}
	}
	fmt.Fprintf(output, "%d relays, server on %d cores; CPU time includes the kernel and table pushes\n", o.relayCount/cellSize*cellSize, o.coreCount)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "case\toffered/s\tserved/s\trefused/s\tfailed\tp50 ms\tp99 ms\tstart delay p99 ms\tcores\tCPU us/answer\ttarget met")
	for _, r := range results {
		seconds := r.duration.Seconds()
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%d\t%.1f\t%.1f\t%.1f\t%.2f\t%d\t%t\n", r.name, r.lookupRate,
			float64(r.servedCount)/seconds, float64(r.refusedCount)/seconds, r.failedCount,
			1000*computePercentile(r.latencies, 50).Seconds(), 1000*computePercentile(r.latencies, 99).Seconds(), 1000*computePercentile(r.startDelays, 99).Seconds(),
			r.cpuTime.Seconds()/seconds, r.cpuTime.Microseconds()/int64(max(r.servedCount+r.refusedCount, 1)), r.meetsTarget())
	}
	return table.Flush()
}
