//go:build linux

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/app/localnet"
)

const processStopTimeout = 15 * time.Second

var errTooFewCores = errors.New("too few cores")

// getPID fails if node has exited, because PID 0 would select this process or its group.
func getPID(node *localnet.Node) (int, error) {
	if pid := node.GetServingPID(); pid != 0 {
		return pid, nil
	}
	return 0, fmt.Errorf("%s is not running", node.Name)
}

func signalNodes(signal syscall.Signal, nodes ...*localnet.Node) error {
	for _, node := range nodes {
		pid, err := getPID(node)
		if signal == syscall.SIGKILL {
			pid = cmp.Or(node.GetPID(), pid) // A gateway would replace its serving process.
		}
		if err == nil {
			err = syscall.Kill(pid, signal)
		}
		if err != nil {
			return fmt.Errorf("send signal %d to %s: %w", signal, node.Name, err)
		}
	}
	return nil
}

// readCPUTime returns user plus system time from the process's CPU clock, which
// unlike /proc/PID/stat resolves the usage of an idle process.
func readCPUTime(node *localnet.Node) (time.Duration, error) {
	const schedulerClock = 2
	var value unix.Timespec
	pid, err := getPID(node)
	if err == nil {
		err = unix.ClockGettime(int32(^pid<<3|schedulerClock), &value)
	}
	return time.Duration(value.Nano()), err
}

func readRSSBytes(node *localnet.Node) (float64, error) {
	process, err := procfs.NewProc(node.GetServingPID())
	if err != nil {
		return 0, fmt.Errorf("read the memory of %s: %w", node.Name, err)
	}
	rollup, err := process.ProcSMapsRollup()
	return float64(rollup.Rss), err
}

// fetchAdminPage has no timeout of its own, unlike admin.SendRequest, because a profile takes any time.
func fetchAdminPage(ctx context.Context, node *localnet.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("http://", node.GetAdminAddress(), path), nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s from %s: %s", path, node.Name, response.Status)
	}
	return io.ReadAll(response.Body)
}

// fetchMetricSums returns, for each group of metrics without labels, the sum of their values.
func fetchMetricSums(ctx context.Context, node *localnet.Node, groups ...[]string) ([]float64, error) {
	sums := make([]float64, len(groups))
	page, err := fetchAdminPage(ctx, node, admin.MetricsPath)
	for index, names := range groups {
		for _, name := range names {
			_, rest, _ := strings.Cut(string(page), "\n"+name+" ")
			text, _, _ := strings.Cut(rest, "\n")
			value, parseError := strconv.ParseFloat(text, 64)
			if err := cmp.Or(err, parseError); err != nil {
				return sums, fmt.Errorf("metric %s of %s: %w", name, node.Name, err)
			}
			sums[index] += value
		}
	}
	return sums, nil
}

func fetchMetric(ctx context.Context, node *localnet.Node, name string) (float64, error) {
	sums, err := fetchMetricSums(ctx, node, []string{name})
	return sums[0], err
}

// isolateNode gives node coreCount cores to itself, and moves this process to the others until restore is called.
func isolateNode(node *localnet.Node, coreCount int) (otherCount int, restore func(), err error) {
	var allowed unix.CPUSet
	pid, err := getPID(node)
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return 0, nil, err
	}
	reserved, others, err := splitCPUs(allowed, coreCount)
	if err == nil {
		err = pinProcess(pid, reserved)
	}
	if err == nil {
		err = pinProcess(os.Getpid(), others)
	}
	return others.Count(), func() { _ = pinProcess(os.Getpid(), allowed) }, err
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
