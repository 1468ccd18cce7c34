package runner

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
)

// usageSampler records the CPU time and memory of this machine's processes.
type usageSampler struct {
	recorder     *checker.Recorder
	previousTime machine.Time
	cpuTimes     map[int]time.Duration
}

// sampleProcesses records the interval since the previous call. It skips a process that has exited.
func (u *usageSampler) sampleProcesses(endTime machine.Time, operatorPIDs, workerPIDs []int) {
	for isOperator, pids := range map[bool][]int{true: operatorPIDs, false: workerPIDs} {
		for _, pid := range pids {
			process, err := procfs.NewProc(pid)
			if err != nil {
				continue
			}
			stat, err := process.Stat()
			if err != nil {
				continue
			}
			cpuTime := time.Duration(stat.CPUTime() * float64(time.Second))
			usage := checker.ProcessUsage{Operator: isOperator, CPUTime: cpuTime - u.cpuTimes[pid], RSSBytes: int64(stat.ResidentMemory())}
			u.recorder.RecordProcessUsage(u.previousTime, endTime, usage)
			u.cpuTimes[pid] = cpuTime
		}
	}
	u.previousTime = endTime
}

// hostCPUTime is cumulative, in seconds, over the cores that this process may use.
type hostCPUTime struct {
	busy, idle float64
}

func readHostCPUTime() (hostCPUTime, error) {
	var total hostCPUTime
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return total, fmt.Errorf("read the CPU affinity: %w", err)
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return total, err
	}
	stat, err := filesystem.Stat()
	for index, core := range stat.CPU {
		if allowed.IsSet(int(index)) {
			total.busy += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
			total.idle += core.Idle + core.Iowait
		}
	}
	return total, err
}

func (t hostCPUTime) getBusyFraction(earlier hostCPUTime) float64 {
	busy := t.busy - earlier.busy
	if busy <= 0 {
		return 0
	}
	return busy / (busy + t.idle - earlier.idle)
}
