//go:build linux

package bench

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// lookupOutcomes collects the results of concurrent lookups.
type lookupOutcomes struct {
	mutex sync.Mutex
	// startDelaysMs are the parts of latenciesMs that passed in the generator, before it sent anything.
	latenciesMs, startDelaysMs             []float64
	servedCount, refusedCount, failedCount int
	lastError                              error
}

// addOutcome counts a failed lookup with a latency of at least lookupTimeout.
func (o *lookupOutcomes) addOutcome(startDelay, latency time.Duration, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case err == nil:
		o.servedCount++
	case errors.Is(err, errLookupRefused):
		o.refusedCount++
	default:
		o.failedCount++
		o.lastError, latency = err, max(latency, lookupTimeout)
	}
	o.latenciesMs, o.startDelaysMs = append(o.latenciesMs, 1000*latency.Seconds()), append(o.startDelaysMs, 1000*startDelay.Seconds())
}

// recordValues requires an answer to every lookup: with refusals under overload, otherwise without them and in time.
func (o *lookupOutcomes) recordValues(t *trial, isOverload bool, duration, cpuTime time.Duration) error {
	if o.servedCount == 0 {
		return errors.Join(errors.New("no lookup was served"), o.lastError)
	}
	refusalTarget, latencyTarget := requireAtMost(0), requireAtMost(10)
	if isOverload {
		refusalTarget, latencyTarget = requireAtLeast(1), Target{}
	}
	t.recordValue("served lookups", float64(o.servedCount)/duration.Seconds(), "per s", Target{})
	t.recordValue("refused lookups", float64(o.refusedCount), "", refusalTarget)
	t.recordValue("p50", computePercentile(o.latenciesMs, 50), "ms", Target{})
	t.recordValue("p99", computePercentile(o.latenciesMs, 99), "ms", latencyTarget)
	t.recordValue("p99 of the generator's delay", computePercentile(o.startDelaysMs, 99), "ms", Target{})
	t.recordValue("CPU", cpuTime.Seconds()/duration.Seconds(), "cores", Target{})
	t.recordValue("CPU per answer", float64(cpuTime.Microseconds())/float64(o.servedCount+o.refusedCount), "µs", Target{})
	if o.failedCount > 0 {
		return fmt.Errorf("%d lookups failed, the last with: %w", o.failedCount, o.lastError)
	}
	return nil
}
