package runner

import (
	"time"

	"github.com/prometheus/procfs"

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
			stat, err := readProcessStat(pid)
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

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
