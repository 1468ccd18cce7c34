//go:build linux

package e2e

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/app/localnet"
)

// stepTimeout limits every blocking step.
const stepTimeout = time.Minute

// programDirectory contains the lirra program under test.
var programDirectory string

func TestMain(m *testing.M) {
	if os.Getenv(mobileGatewayVariable) != "" {
		os.Exit(m.Run())
	}
	buildDirectory, err := os.MkdirTemp("", "lirra-e2e-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(buildDirectory)
	executable, err := localnet.FindExecutable(context.Background(), buildDirectory)
	if err != nil {
		log.Panic(err)
	}
	programDirectory = filepath.Dir(executable)
	m.Run()
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireText(t *testing.T, output string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(output, expected) {
			t.Fatalf("output lacks %q:\n%s", expected, output)
		}
	}
}

// waitUntil polls check until it returns nil, and returns the elapsed time.
func waitUntil(t *testing.T, check func() error) time.Duration {
	t.Helper()
	start := time.Now()
	for err := check(); err != nil; err = check() {
		if time.Since(start) > stepTimeout {
			t.Fatalf("after %v: %v", stepTimeout, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(start)
}

// host runs commands with its own home directory.
type host struct {
	t             *testing.T
	homeDirectory string
	// namespace is empty for the test's own network namespace.
	namespace   string
	environment []string
	// namespaceSetup precedes each script that runs in namespace.
	namespaceSetup string
}

func newLocalHost(t *testing.T) *host { return &host{t: t, homeDirectory: t.TempDir()} }

func (h *host) writeFile(name, content string) {
	requireSuccess(h.t, os.WriteFile(filepath.Join(h.homeDirectory, name), []byte(content), 0o600))
}

func (h *host) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(h.homeDirectory, name))
	requireSuccess(h.t, err)
	return string(content)
}

func (h *host) buildCommand(ctx context.Context, script string) *exec.Cmd {
	arguments := []string{"sh", "-ec", script}
	if h.namespace != "" {
		arguments = []string{"ip", "netns", "exec", h.namespace, "sh", "-ec", h.namespaceSetup + script}
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.WaitDelay, command.SysProcAttr = h.homeDirectory, stepTimeout, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = append([]string{"HOME=" + h.homeDirectory, "PATH=" + programDirectory + ":" + os.Getenv("PATH")}, h.environment...)
	return command
}

// tryScript runs a shell script and returns its trimmed standard output. An error includes its standard error.
func (h *host) tryScript(script string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	output, err := h.buildCommand(ctx, script).Output()
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%w: %s", err, failure.Stderr)
	}
	return strings.TrimSpace(string(output)), err
}

// runScript is tryScript that fails the test on an error.
func (h *host) runScript(format string, arguments ...any) string {
	h.t.Helper()
	script := fmt.Sprintf(format, arguments...)
	output, err := h.tryScript(script)
	if err != nil {
		h.t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return output
}

func (h *host) requireFailure(script string, expectedParts ...string) {
	h.t.Helper()
	_, err := h.tryScript(script)
	if err == nil {
		h.t.Fatalf("%s succeeded, expected an error with %q", script, expectedParts)
	}
	requireText(h.t, err.Error(), expectedParts...)
}

// waitForOutput runs script until its output contains expected, and returns the elapsed time.
func (h *host) waitForOutput(script, expected string) time.Duration {
	h.t.Helper()
	return waitUntil(h.t, func() error {
		if output, err := h.tryScript(script); !strings.Contains(output, expected) {
			return errors.Join(fmt.Errorf("output of %q lacks %q:\n%s", script, expected, output), err)
		}
		return nil
	})
}

type process struct {
	t       *testing.T
	command *exec.Cmd
	logPath string
}

// startProcess runs one command until the test ends. A failed test prints its output.
func (h *host) startProcess(format string, arguments ...any) *process {
	logFile, err := os.CreateTemp(h.homeDirectory, "*.log")
	requireSuccess(h.t, err)
	defer logFile.Close()
	commandLine := fmt.Sprintf(format, arguments...)
	p := &process{h.t, h.buildCommand(h.t.Context(), "exec "+commandLine), logFile.Name()}
	p.command.Stdout, p.command.Stderr = logFile, logFile
	requireSuccess(h.t, p.command.Start())
	h.t.Cleanup(func() {
		_ = p.command.Wait()
		if h.t.Failed() {
			h.t.Logf("output of %.40s on %s:\n%s", commandLine, h.namespace, p.readLog())
		}
	})
	return p
}

func (p *process) readLog() string {
	content, err := os.ReadFile(p.logPath)
	requireSuccess(p.t, err)
	return string(content)
}

func (p *process) sendSignal(signal os.Signal) { requireSuccess(p.t, p.command.Process.Signal(signal)) }

func (p *process) waitForExit() error {
	defer time.AfterFunc(stepTimeout, func() { _ = p.command.Process.Kill() }).Stop()
	return p.command.Wait()
}

// stopGracefully sends SIGTERM and requires exit status 0.
func (p *process) stopGracefully() {
	p.t.Helper()
	p.sendSignal(syscall.SIGTERM)
	requireSuccess(p.t, p.waitForExit())
}
