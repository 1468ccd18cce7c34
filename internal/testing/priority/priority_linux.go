package priority

import (
	"os"
	"strconv"
	"syscall"
)

// setNiceValue sets the value of each thread, because Linux has none per process. Later threads inherit it.
func setNiceValue(value int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, threadID, value) // The thread may have exited, or the process may lack the privilege.
		}
	}
}
