//go:build !portable

package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// successorTimeout resets the origins within the stall bound if no serving process starts.
	successorTimeout = 9 * time.Second
	// upgradeStartTimeout leaves the previous program the time to resume the flows.
	upgradeStartTimeout = 4 * time.Second
	// announceTimeout is the time that a serving process gets to tell its senders of an upgrade.
	announceTimeout = time.Second
	// minStartInterval bounds the CPU time of a program that fails at once.
	minStartInterval = 200 * time.Millisecond
)

// supervisor is the state of the main process.
type supervisor struct {
	logger         *slog.Logger
	configPath     string
	tableFD        int
	upgradeAddress string
	upgrades       chan *upgrade
	// checkMutex is held while a child runs that is not a serving process.
	checkMutex sync.Mutex

	// program is the last one that has started. A crash or a failed upgrade runs it again.
	program *program
	// upgrade is in progress until its program has started or failed.
	upgrade *upgrade
	// sockets are held here from the end of a keeper until the next one exists.
	sockets []int
	// interruptedAt is zero unless a serving process has ended, and none has started since.
	interruptedAt time.Time
	hasServed     bool
	crashCount    int
}

func supervise(ctx context.Context, logger *slog.Logger, configPath string) (err error) {
	// Linux sends the parent-death signal when the forking thread exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s := &supervisor{logger: logger, configPath: configPath, upgrades: make(chan *upgrade)}
	if s.program, err = openProgram("/proc/self/exe", configPath); err != nil {
		return err
	}
	if s.tableFD, err = unix.MemfdCreate("lirra-flows", unix.MFD_CLOEXEC); err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	if err := s.listenForUpgrades(); err != nil {
		return err
	}
	// A keeper outlives its parent, and the machine's first process may not reap it.
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	s.reserveDescriptors()
	for isFinal := false; !isFinal; {
		nextStart := time.Now().Add(minStartInterval)
		if isFinal, err = s.runChild(ctx); !isFinal {
			time.Sleep(time.Until(nextStart))
		}
	}
	s.finishUpgrade(errors.New("the gateway has stopped"))
	return err
}

// reserveDescriptors prepares this process and its children for all sockets.
func (s *supervisor) reserveDescriptors() {
	const maxReservedCount = 1 << 18
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	// After this call, children keep the limit that the Go runtime has raised.
	_ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	// Each growth of a descriptor table that threads share waits for an RCU grace period.
	if fd, err := unix.FcntlInt(uintptr(s.tableFD), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxReservedCount))-1); err == nil {
		_ = unix.Close(fd)
	}
}

// runChild runs one serving process. Unless isFinal, another must follow.
func (s *supervisor) runChild(ctx context.Context) (isFinal bool, err error) {
	program, startDeadline := s.program, s.interruptedAt.Add(successorTimeout)
	if s.upgrade != nil {
		program, startDeadline = s.upgrade.program, s.interruptedAt.Add(upgradeStartTimeout)
	}
	c, err := s.startChild(program)
	if err != nil {
		return s.handleFailedStart(err)
	}
	state := s.waitForChild(ctx, c, startDeadline)
	s.collectSockets(c)
	switch {
	case ctx.Err() != nil && s.upgrade != nil, state.Success() && s.upgrade == nil:
		return true, nil
	case state.ExitCode() == exitFailure && s.upgrade == nil && (c.hasStarted || !s.hasServed):
		return true, ErrReported
	case ctx.Err() != nil:
		return true, fmt.Errorf("the serving process ended with %v", state)
	case !c.hasStarted:
		return s.handleFailedStart(fmt.Errorf("the serving process ended with %v before it had started", state))
	case s.upgrade == nil:
		s.crashCount++
		s.logger.Error("the serving process has crashed; starting another", "cause", state.String(), "sockets", len(s.sockets))
	}
	s.interruptedAt = time.Now()
	return false, nil
}

func (s *supervisor) handleFailedStart(cause error) (isFinal bool, err error) {
	if s.upgrade != nil {
		s.logger.Error("the upgrade has failed; starting the previous program", "error", cause)
		s.finishUpgrade(fmt.Errorf("%w; the previous program continues, and the gateway's log has the cause", cause))
	}
	return !s.hasServed || time.Since(s.interruptedAt)+minStartInterval >= successorTimeout, cause
}

// waitForChild passes requests on to c until it ends.
func (s *supervisor) waitForChild(ctx context.Context, c *child, startDeadline time.Time) *os.ProcessState {
	killTimer := time.NewTimer(time.Until(startDeadline))
	defer killTimer.Stop()
	if !s.hasServed {
		killTimer.Stop() // The first process may wait for a directory.
	}
	for stops, messages := ctx.Done(), c.messages; ; {
		upgrades := s.upgrades
		if !c.hasStarted || s.upgrade != nil {
			upgrades = nil
		}
		select {
		case state := <-c.exits:
			return state
		case message, isOpen := <-messages:
			if s.handleMessage(c, message); !isOpen {
				messages = nil
			} else if message == messageStarted {
				killTimer.Stop()
			}
		case <-stops:
			stops = nil
			c.sendMessage(messageStop)
		case s.upgrade = <-upgrades:
			if ctx.Err() != nil {
				s.finishUpgrade(errors.New("the gateway is draining"))
				continue
			}
			s.logger.Info("upgrade started", "program", s.upgrade.program.executable.Name())
			c.sendMessage(messageUpgrade)
			killTimer.Reset(announceTimeout)
		case <-killTimer.C:
			_ = c.process.Kill() // It fails only if the process has ended.
		}
	}
}

func (s *supervisor) handleMessage(c *child, message byte) {
	switch message {
	case messageHolding:
		c.isHolding = true
		closeDescriptors(s.sockets)
		s.sockets = nil
	case messageStarted:
		if c.hasStarted, s.hasServed = true, true; s.upgrade != nil {
			s.program, s.upgrade.program = s.upgrade.program, s.program
			s.finishUpgrade(nil)
		}
	}
}

// collectSockets follows the end of c. Until c was holding, the supervisor's own sockets are the valid ones.
func (s *supervisor) collectSockets(c *child) {
	received := c.receiveSockets()
	_ = c.control.CloseRead() // The reader still gets the queued messages.
	for message := range c.messages {
		s.handleMessage(c, message)
	}
	if c.closeChannels(); c.isHolding {
		s.sockets = received
	} else {
		closeDescriptors(received)
	}
	if s.checkMutex.TryLock() {
		defer s.checkMutex.Unlock()
		for pid := 1; pid > 0; {
			pid, _ = unix.Wait4(-1, nil, unix.WNOHANG, nil)
		}
	}
}

func closeDescriptors(descriptors []int) {
	for _, fd := range descriptors {
		_ = unix.Close(fd)
	}
}
