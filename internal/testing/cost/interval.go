//go:build linux

package cost

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"lirra.example/lirra/internal/netio"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

// usage holds the cumulative counts of a process and its load, or their change in an interval.
type usage struct {
	seconds, cpuSeconds, gigabits, allocationCount, packetCount float64
}

func (u usage) getGoodput() float64        { return u.gigabits / u.seconds }
func (u usage) getCoreCount() float64      { return u.cpuSeconds / u.seconds }
func (u usage) getGoodputPerCore() float64 { return u.gigabits / u.cpuSeconds }

// meter measures one process under a load.
type meter struct {
	config  Config
	load    *loadGenerator
	process process
	// packetMetrics names the process's packet counters.
	packetMetrics []string
}

// measureInterval returns the usage during config.Duration, after config.WarmUp.
// The requests for metrics fall outside the interval of the CPU time, but their
// allocations are counted.
func (m meter) measureInterval(profileName string) (usage, error) {
	if err := m.load.network.sleep(m.config.WarmUp); err != nil {
		return usage{}, err
	}
	allocationMetrics := []string{"go_memstats_mallocs_total"}
	startCounts, startCountError := m.process.readMetricSums(allocationMetrics, m.packetMetrics)
	start, startError := m.readUsage()
	waitError := m.waitForDuration(profileName)
	end, endError := m.readUsage()
	endCounts, endCountError := m.process.readMetricSums(allocationMetrics, m.packetMetrics)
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
	cpuTime, err := m.process.readCPUTime()
	return usage{seconds: time.Duration(netio.Now()).Seconds(), cpuSeconds: cpuTime.Seconds(), gigabits: convertToGigabits(verifiedBytes)}, err
}

func convertToGigabits(byteCount int64) float64 { return float64(byteCount) * 8 / 1e9 }

func (m meter) waitForDuration(profileName string) error {
	if m.config.ProfileDirectory == "" {
		return m.load.network.sleep(m.config.Duration)
	}
	profile, err := m.process.fetchAdminPage(fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", math.Ceil(m.config.Duration.Seconds())))
	if err := errors.Join(err, m.load.network.sleep(0), os.MkdirAll(m.config.ProfileDirectory, 0o755)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(m.config.ProfileDirectory, profileName+".prof"), profile, 0o644)
}
