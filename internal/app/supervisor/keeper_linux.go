//go:build !portable

package supervisor

import (
	"errors"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The keeper shares the serving process's descriptor table, so it holds every socket without a call per flow.

// maxRightsCount is the kernel's SCM_MAX_FD.
const maxRightsCount = 253

// The handover precedes the parsing of the configuration, which may have become invalid.
func init() {
	if os.Getenv(roleVariable) == roleHandOver {
		handOverSockets()
		os.Exit(0)
	}
}

// keeperArguments is all the memory that the keeper uses.
type keeperArguments struct {
	path                   *byte
	arguments, environment []*byte
	allSignals, oldSignals unix.Sigset_t
	signalSetSize          uintptr
	request                byte
}

// startKeeper also replaces a keeper that ends. It forks, which is cheap while the heap is small.
func startKeeper(logger *slog.Logger) error {
	pid, err := forkKeeper()
	if err != nil {
		return err
	}
	go func() {
		for err == nil {
			if _, err = unix.Wait4(pid, nil, 0, nil); err == nil {
				logger.Warn("the process that keeps the sockets has ended; starting another")
				pid, err = forkKeeper()
			} else if errors.Is(err, unix.EINTR) {
				err = nil
			}
		}
		logger.Error("a crash or an upgrade will reset all flows", "error", err)
	}()
	return nil
}

func forkKeeper() (int, error) {
	keeper := &keeperArguments{signalSetSize: 8}
	if runtime.GOARCH == "mips" || runtime.GOARCH == "mipsle" || runtime.GOARCH == "mips64" || runtime.GOARCH == "mips64le" {
		keeper.signalSetSize = 16
	}
	for index := range keeper.allSignals.Val {
		keeper.allSignals.Val[index]--
	}
	// These calls fail only for a string with a zero byte.
	keeper.path, _ = syscall.BytePtrFromString("/proc/self/exe")
	keeper.arguments, _ = syscall.SlicePtrFromStrings(os.Args[:1])
	keeper.environment, _ = syscall.SlicePtrFromStrings([]string{roleVariable + "=" + roleHandOver})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	pid, errno := cloneKeeper(keeper)
	if errno != 0 {
		return 0, os.NewSyscallError("clone", errno)
	}
	return int(pid), nil
}

// cloneKeeper does not share the memory, because the OOM killer ends all users of an address space. The child has no
// Go runtime, so it blocks all signals and makes only raw system calls. It exits when the supervisor does. Otherwise
// its exec closes the close-on-exec descriptors, which frees the serving process's ports and locks.
//
//go:nosplit
//go:norace
//go:nocheckptr
func cloneKeeper(keeper *keeperArguments) (uintptr, syscall.Errno) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, uintptr(unsafe.Pointer(&keeper.allSignals)), uintptr(unsafe.Pointer(&keeper.oldSignals)), keeper.signalSetSize, 0, 0)
	pid, _, errno := syscall.RawSyscall6(unix.SYS_CLONE, unix.CLONE_FILES|uintptr(unix.SIGCHLD), 0, 0, 0, 0, 0)
	if pid != 0 || errno != 0 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, uintptr(unsafe.Pointer(&keeper.oldSignals)), 0, keeper.signalSetSize, 0, 0)
		return pid, errno
	}
	// A keeper that has been stopped would hold the ports. SIGCONT acts although it is blocked.
	_, _, _ = syscall.RawSyscall6(unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uintptr(unix.SIGCONT), 0, 0, 0, 0)
	if count, _, _ := syscall.RawSyscall6(unix.SYS_READ, handoverFD, uintptr(unsafe.Pointer(&keeper.request)), 1, 0, 0, 0); count == 1 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_EXECVE, uintptr(unsafe.Pointer(keeper.path)),
			uintptr(unsafe.Pointer(unsafe.SliceData(keeper.arguments))), uintptr(unsafe.Pointer(unsafe.SliceData(keeper.environment))), 0, 0, 0)
	}
	for {
		_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, 0, 0, 0, 0, 0, 0)
	}
}

// handOverSockets runs in the keeper after its exec. A socket that it fails to send is reset by its exit.
func handOverSockets() {
	directory, _ := os.Open("/proc/self/fd")
	names, _ := directory.Readdirnames(0)
	var sockets []int
	for _, name := range names {
		fd, _ := strconv.Atoi(name)
		if protocol, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); err == nil && protocol == unix.IPPROTO_TCP && fd > unix.Stderr {
			sockets = append(sockets, fd)
		}
	}
	for batch := range slices.Chunk(sockets, maxRightsCount) {
		for unix.Sendmsg(handoverFD, []byte{0}, unix.UnixRights(batch...), nil, unix.MSG_NOSIGNAL) == unix.EINTR {
		}
	}
}
