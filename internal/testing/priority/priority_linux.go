package priority

import (
	"os"
	"strconv"
	"syscall"
)

// addNiceValue changes each thread, because Linux has no nice value per process. Later threads inherit it.
func addNiceValue(increment int) {
	const zeroNicePriority = 20 // The system call returns this minus the nice value.
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			// The thread may have exited, or the process may lack the privilege.
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, threadID, zeroNicePriority-priority+increment)
		}
	}
}
