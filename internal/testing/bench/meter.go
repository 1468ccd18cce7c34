//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/netio"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

// noAllocationTarget admits the allocations of metrics requests and of the control plane, but none per packet.
var noAllocationTarget = requireAtMost(0.1)

// usage holds the cumulative counts of a process and its load, or their change in an interval.
type usage struct {
	seconds, cpuSeconds, gigabits, allocationCount, packetCount float64
}

func (u usage) getGoodput() float64        { return u.gigabits / u.seconds }
func (u usage) getCoreCount() float64      { return u.cpuSeconds / u.seconds }
func (u usage) getGoodputPerCore() float64 { return u.gigabits / u.cpuSeconds }

// meter measures one process under a load.
type meter struct {
	load *loadGenerator
	node *localnet.Node
	// packetMetrics names the process's packet counters.
	packetMetrics []string
}

// measureInterval returns the usage during Config.Duration, after Config.WarmUp.
// The requests for metrics fall outside the interval of the CPU time, but their
// allocations are counted.
func (m meter) measureInterval(ctx context.Context, profileName string) (usage, error) {
	if err := waitForDuration(ctx, m.load.cluster.WarmUp); err != nil {
		return usage{}, err
	}
	allocationMetrics := []string{"go_memstats_mallocs_total"}
	startCounts, startCountError := fetchMetricSums(ctx, m.node, allocationMetrics, m.packetMetrics)
	start, startError := m.readUsage()
	waitError := m.load.cluster.waitForMeasurement(ctx, m.node, profileName)
	end, endError := m.readUsage()
	endCounts, endCountError := fetchMetricSums(ctx, m.node, allocationMetrics, m.packetMetrics)
	if err := errors.Join(startCountError, startError, waitError, endError, endCountError); err != nil {
		return usage{}, err
	}
	return usage{
		end.seconds - start.seconds, end.cpuSeconds - start.cpuSeconds, end.gigabits - start.gigabits,
		endCounts[0] - startCounts[0], endCounts[1] - startCounts[1],
	}, nil
}

func (m meter) readUsage() (usage, error) {
	verifiedBytes := m.load.sumWorkers(func(w *worker) int64 { return w.verifiedBytes })
	cpuTime, err := readCPUTime(m.node)
	return usage{seconds: time.Duration(netio.Now()).Seconds(), cpuSeconds: cpuTime.Seconds(), gigabits: convertToGigabits(verifiedBytes)}, err
}

func convertToGigabits(byteCount int64) float64 { return float64(byteCount) * 8 / 1e9 }

// waitForMeasurement takes Config.Duration, and meanwhile profiles node if that is configured.
func (t *trial) waitForMeasurement(ctx context.Context, node *localnet.Node, profileName string) error {
	if t.ProfileDirectory == "" {
		return waitForDuration(ctx, t.Duration)
	}
	profile, err := fetchAdminPage(ctx, node, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", math.Ceil(t.Duration.Seconds())))
	if err := errors.Join(err, context.Cause(ctx), os.MkdirAll(t.ProfileDirectory, 0o755)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(t.ProfileDirectory, profileName+".prof"), profile, 0o644)
}
