//go:build linux

package cost

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// process is a running node.
type process struct {
	pid          int
	adminAddress string
}

// readCPUTime returns user plus system time from the process's CPU clock, which
// unlike /proc/PID/stat resolves the usage of an idle process.
func (p process) readCPUTime() (time.Duration, error) {
	const schedulerClock = 2
	var value unix.Timespec
	if err := unix.ClockGettime(int32(^p.pid<<3|schedulerClock), &value); err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", p.pid, err)
	}
	return time.Duration(value.Nano()), nil
}

func (p process) readRSSBytes() (float64, error) {
	proc, err := procfs.NewProc(p.pid)
	if err != nil {
		return 0, err
	}
	rollup, err := proc.ProcSMapsRollup()
	return float64(rollup.Rss), err
}

func (p process) fetchAdminPage(path string) ([]byte, error) {
	response, err := (&http.Client{Timeout: 10 * time.Minute}).Get("http://" + p.adminAddress + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s from process %d: %s", path, p.pid, response.Status)
	}
	return io.ReadAll(response.Body)
}

// readMetricSums returns, for each group of unlabeled Prometheus metrics, the sum of their values.
func (p process) readMetricSums(groups ...[]string) ([]float64, error) {
	page, err := p.fetchAdminPage("/metrics")
	if err != nil {
		return nil, err
	}
	sums := make([]float64, len(groups))
	for index, names := range groups {
		for _, name := range names {
			_, rest, _ := strings.Cut(string(page), "\n"+name+" ")
			text, _, _ := strings.Cut(rest, "\n")
			value, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return nil, fmt.Errorf("metric %s of process %d: %w", name, p.pid, err)
			}
			sums[index] += value
		}
	}
	return sums, nil
}

// splitCPUs divides the allowed cores into the first coreCount and the others.
func splitCPUs(allowed unix.CPUSet, coreCount int) (reserved, others unix.CPUSet, err error) {
	if allowed.Count() <= coreCount {
		return reserved, others, fmt.Errorf("%w: %d for the node and at least one for the load, but %d are available", errTooFewCores, coreCount, runtime.NumCPU())
	}
	others = allowed
	for core := 0; reserved.Count() < coreCount; core++ {
		if others.IsSet(core) {
			others.Clear(core)
			reserved.Set(core)
		}
	}
	return reserved, others, nil
}

// pinProcess restricts all threads of a process to cores. The second pass covers threads created during the first.
func pinProcess(pid int, cores unix.CPUSet) error {
	for range 2 {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin process %d: %w", pid, err)
			}
		}
	}
	return nil
}
