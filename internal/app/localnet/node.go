package localnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/lifecycle"
)

const (
	startTimeout = time.Minute
	pollInterval = 20 * time.Millisecond
	logTailSize  = 2000
)

// Node controls the successive processes of one node. Its methods are safe for concurrent use.
type Node struct {
	Name           string
	Role           Role
	StateDirectory string
	// LogPath receives the output of all the node's processes.
	LogPath string
	// Environment holds additional "NAME=value" entries. Set it before Start.
	Environment []string

	executable string
	arguments  []string
	spawnMutex sync.Mutex
	current    atomic.Pointer[process]
}

type process struct {
	command      *exec.Cmd
	adminAddress atomic.Pointer[netip.AddrPort]
	// injectedCrashCount counts the calls of Node.Crash.
	injectedCrashCount atomic.Int64
	// exitError is valid once exited is closed.
	exited    chan struct{}
	exitError error
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Start starts the node, or restarts it after its exit, and waits until its ports are bound.
func (n *Node) Start(ctx context.Context) error {
	started, err := n.spawnProcess()
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	if err = n.waitForAdminPort(ctx, started, -1); err != nil {
		n.Kill()
	}
	return err
}

// waitForAdminPort ignores the port of the serving process previousPID.
func (n *Node) waitForAdminPort(ctx context.Context, started *process, previousPID int) error {
	return n.waitUntil(ctx, func() error {
		info, err := lifecycle.ReadProcessInfo(n.StateDirectory)
		if err != nil || info.PID != started.command.Process.Pid || info.ServingPID == previousPID {
			return errors.New("the admin port is not bound")
		}
		started.adminAddress.Store(&info.AdminAddress)
		_, err = n.GetStatus(ctx)
		return err
	})
}

func (n *Node) spawnProcess() (*process, error) {
	n.spawnMutex.Lock()
	defer n.spawnMutex.Unlock()
	openFlags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if previous := n.current.Load(); previous == nil {
		openFlags |= os.O_TRUNC
	} else if previous.isRunning() {
		return nil, errors.New("the node is already running")
	}
	logFile, err := os.OpenFile(n.LogPath, openFlags, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(n.executable, n.arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, buildProcessAttributes()
	// The parent's settings must not configure its children.
	isSetting := func(entry string) bool { return strings.HasPrefix(entry, config.EnvironmentPrefix) }
	command.Env = append(slices.DeleteFunc(os.Environ(), isSetting), n.Environment...)

	started, startResult := &process{command: command, exited: make(chan struct{})}, make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread exits, so that thread waits here.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		if startResult <- err; err == nil {
			started.exitError = command.Wait()
			close(started.exited)
		}
	}()
	if err := <-startResult; err != nil {
		return nil, err
	}
	n.current.Store(started)
	return started, nil
}

// waitUntil polls until check returns nil, the process exits, ctx ends or startTimeout passes.
func (n *Node) waitUntil(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for err := check(); err != nil; err = check() {
		if n.GetPID() == 0 {
			return errors.Join(fmt.Errorf("%s is not running", n.Name), n.GetExitError())
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for %s: %w: %w", n.Name, ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// WaitForStatus polls the node's status until check returns nil, for at most a minute.
func (n *Node) WaitForStatus(ctx context.Context, check func(daemon.Status) error) error {
	return n.waitUntil(ctx, func() error {
		status, err := n.GetStatus(ctx)
		if err != nil {
			return err
		}
		return check(status)
	})
}

// WaitUntilReady waits for the node's readiness check. A gateway and a directory each need the other for it.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return n.WaitForStatus(ctx, func(status daemon.Status) error {
		if !status.Ready {
			return errors.New(status.NotReadyReason)
		}
		return nil
	})
}

// GetStatus fetches the node's status from its admin port.
func (n *Node) GetStatus(ctx context.Context) (daemon.Status, error) {
	if n.GetPID() == 0 {
		return daemon.Status{}, fmt.Errorf("%s is not running", n.Name)
	}
	return daemon.FetchStatus(ctx, n.GetAdminAddress())
}

// GetAdminAddress returns the admin address of the latest process, or zero before Start.
func (n *Node) GetAdminAddress() netip.AddrPort {
	if current := n.current.Load(); current != nil && current.adminAddress.Load() != nil {
		return *current.adminAddress.Load()
	}
	return netip.AddrPort{}
}

// GetPID returns the process ID, or 0 if the node is not running.
func (n *Node) GetPID() int {
	if current := n.current.Load(); current.isRunning() {
		return current.command.Process.Pid
	}
	return 0
}

// GetExitError returns the exit status and the end of the log, or nil unless the latest process has failed.
func (n *Node) GetExitError() error {
	current := n.current.Load()
	if current == nil || current.isRunning() || current.exitError == nil {
		return nil
	}
	output, _ := os.ReadFile(n.LogPath) // The exit status is useful without the log.
	return fmt.Errorf("%s: %w; %s ends with:\n%s", n.Name, current.exitError, n.LogPath, bytes.TrimSpace(output[max(0, len(output)-logTailSize):]))
}

// Kill sends SIGKILL, if the node is running, and waits for its exit.
func (n *Node) Kill() { n.Stop(0) }

// Stop sends SIGTERM, sends SIGKILL after timeout, and waits for the node's exit.
func (n *Node) Stop(timeout time.Duration) {
	current := n.current.Load()
	if !current.isRunning() {
		return
	}
	if timeout > 0 && current.command.Process.Signal(syscall.SIGTERM) == nil {
		_ = n.Resume() // A paused process cannot handle SIGTERM.
		select {
		case <-current.exited:
		case <-time.After(timeout):
		}
	}
	_ = current.command.Process.Kill() // It fails only if the process has exited.
	<-current.exited
}
