//go:build linux

package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

const (
	processStartTimeout = time.Minute
	processStopTimeout  = 15 * time.Second
	logTailSize         = 1000
)

// process is a child that also ends when the benchmark dies.
type process struct {
	command *exec.Cmd
	logPath string
	// lifetime ends when the child has exited.
	lifetime context.Context
}

func startProcess(command *exec.Cmd, logPath string) (*process, error) {
	logFile, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	lifetime, markExited := context.WithCancel(context.Background())
	startResult := make(chan error)
	go func() {
		defer markExited()
		// The parent-death signal follows the exit of the forking thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		if startResult <- err; err == nil {
			_ = command.Wait() // waitUntilReady reports an early exit.
		}
	}()
	return &process{command, logPath, lifetime}, <-startResult
}

// waitUntilReady polls check while the child runs. Its error includes the end of the log.
func (p *process) waitUntilReady(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, processStartTimeout)
	defer cancel()
	defer context.AfterFunc(p.lifetime, cancel)()
	if err := waitUntil(ctx, check); err != nil {
		output, _ := os.ReadFile(p.logPath) // The error is useful without the log.
		return fmt.Errorf("%v is not ready: %w\n%s", p.command, err, bytes.TrimSpace(output[max(0, len(output)-logTailSize):]))
	}
	return nil
}

// stopAndWait sends SIGTERM, then SIGKILL after processStopTimeout. Either fails only after the exit.
func (p *process) stopAndWait() {
	_ = p.command.Process.Signal(syscall.SIGTERM)
	defer time.AfterFunc(processStopTimeout, func() { _ = p.command.Process.Kill() }).Stop()
	<-p.lifetime.Done()
}
