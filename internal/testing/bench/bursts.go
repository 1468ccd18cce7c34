//go:build linux

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/app/localnet"
)

const lookupMetricName = "lirra_directory_lookups_total"

// runBurst downloads requestSize bytes on each of 20 simultaneous new flows and returns the total time.
func (c *cluster) runBurst(ctx context.Context) (time.Duration, error) {
	const flowCount = 20
	startTime := time.Now()
	var group errgroup.Group
	for range flowCount {
		group.Go(func() error {
			_, err := c.transferOnNewFlow(ctx, transfer{direction: download, size: requestSize})
			return err
		})
	}
	err := group.Wait()
	return time.Since(startTime), err
}

func measureIdleBursts(ctx context.Context, c *cluster) error {
	initialCount, err := fetchMetric(ctx, c.getNode(localnet.RoleDirectory), lookupMetricName)
	if initialCount == 0 {
		return cmp.Or(err, fmt.Errorf("%s did not count the sender's first lookup", lookupMetricName))
	}
	var maxDuration time.Duration
	for _, idleSeconds := range []int{2, 5, 16, 35, 2} {
		if err := waitForDuration(ctx, time.Duration(idleSeconds)*time.Second); err != nil {
			return err
		}
		duration, err := c.runBurst(ctx)
		if err != nil {
			return fmt.Errorf("burst after %d idle seconds: %w", idleSeconds, err)
		}
		maxDuration = max(maxDuration, duration)
	}
	finalCount, err := fetchMetric(ctx, c.getNode(localnet.RoleDirectory), lookupMetricName)
	if err == nil {
		c.recordValue("directory lookups", finalCount-initialCount, "", requireAtMost(0))
		c.recordValue("slowest burst", maxDuration.Seconds(), "s", Target{})
	}
	return err
}

func measureOverload(ctx context.Context, c *cluster) error {
	const (
		flowCount       = 600
		flowSize        = 200 * kilobyte
		arrivalDuration = 12 * time.Second
		// The offered load is ten times the capacity, so the relays are saturated from rampDuration to the last arrival.
		rampDuration = time.Second
	)
	var (
		results        [flowCount]transferResult
		flowErrors     [flowCount]error
		saturatedBytes atomic.Int64
		running        sync.WaitGroup
	)
	startTime := time.Now()
	response := transfer{direction: download, size: flowSize, countBytes: func(count int) {
		if elapsed := time.Since(startTime); elapsed >= rampDuration && elapsed < arrivalDuration {
			saturatedBytes.Add(int64(count))
		}
	}}
	for index := range flowCount {
		running.Go(func() {
			if flowErrors[index] = waitForDuration(ctx, arrivalDuration*time.Duration(index)/flowCount); flowErrors[index] == nil {
				results[index], flowErrors[index] = c.transferOnNewFlow(ctx, response)
			}
		})
	}
	running.Wait()
	totalDuration := time.Since(startTime)

	var (
		completedCount, refusedCount int64
		maxWait                      time.Duration
		firstError                   error
	)
	for index, err := range flowErrors {
		maxWait = max(maxWait, results[index].openDuration, results[index].maxGap)
		switch {
		case err == nil:
			completedCount++
		case errors.Is(err, errRefused):
			refusedCount++
		case firstError == nil:
			firstError = fmt.Errorf("flow %d: %w", index, err)
		}
	}
	c.recordValue("completed flows", float64(completedCount), "", Target{})
	c.recordValue("refused flows", float64(refusedCount), "", Target{})
	c.recordValue("broken flows", float64(flowCount-completedCount-refusedCount), "", requireAtMost(0))
	c.recordValue("longest wait for a reply or data", maxWait.Seconds(), "s", requireAtMost(10))
	c.recordValue("goodput while saturated", computeMegabitRate(saturatedBytes.Load(), arrivalDuration-rampDuration), "Mbit/s", requireAtLeast(6))
	c.recordValue("goodput until the last flow ends", computeMegabitRate(completedCount*flowSize, totalDuration), "Mbit/s", Target{})
	return firstError
}
