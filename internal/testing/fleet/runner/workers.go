package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"syscall"

	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/worker"
)

// WorkerCommand is the argument with which lirra-fleet executes itself as a worker.
const WorkerCommand = "worker"

type workerProcess struct {
	command  *exec.Cmd
	encoder  *json.Encoder
	progress checker.Progress
	exited   chan struct{}
}

// workerMessage is a worker's report, or its failure.
type workerMessage struct {
	worker.Report
	source *workerProcess
	err    error
}

// getSocketLimit returns a worker's budget of NAT mappings. Workers that share
// an address also share its ephemeral ports, of which a fifth stays free.
func getSocketLimit(sharesAddress bool, workerCount int) int {
	if !sharesAddress {
		return descriptorsPerWorker
	}
	return min(descriptorsPerWorker, population.SharedPorts.Count*4/5/workerCount)
}

// startOwnCommand executes this program with one argument, and kills it when ctx ends.
func startOwnCommand(ctx context.Context, name, logPath string) (*exec.Cmd, *json.Encoder, *json.Decoder, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, nil, err
	}
	logFile, err := os.Create(logPath)
	if err != nil {
		return nil, nil, nil, err
	}
	defer func() { _ = logFile.Close() }()
	command := exec.CommandContext(ctx, executable, name)
	// One processor runs the event loop, and the others the garbage collector and the directory clients.
	// At a larger GOGC, garbage dominates the resident memory and its growth (journal/sender-memory.md).
	command.Env = append([]string{"GOMAXPROCS=3", "GOGC=50"}, os.Environ()...)
	command.Stderr, command.SysProcAttr = logFile, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, nil, nil, err
	}
	if err := command.Start(); err != nil {
		return nil, nil, nil, fmt.Errorf("start the %s process: %w", name, err)
	}
	return command, json.NewEncoder(input), json.NewDecoder(output), nil
}

// startWorker starts a worker that is killed when ctx ends.
func startWorker(ctx context.Context, assignment *worker.Assignment, logPath string, messages chan<- workerMessage) (*workerProcess, error) {
	command, input, reports, err := startOwnCommand(ctx, WorkerCommand, logPath)
	if err != nil {
		return nil, err
	}
	w := &workerProcess{command: command, encoder: input, exited: make(chan struct{})}
	go w.readReports(ctx, reports, logPath, messages)
	return w, w.encoder.Encode(assignment)
}

func (w *workerProcess) readReports(ctx context.Context, decoder *json.Decoder, logPath string, messages chan<- workerMessage) {
	defer close(w.exited)
	for {
		message := workerMessage{source: w}
		if err := decoder.Decode(&message.Report); err != nil {
			_ = w.command.Process.Kill()
			message.err = fmt.Errorf("a worker failed (%w; %w); %s has:\n%s", err, w.command.Wait(), logPath, readFailureLog(logPath))
		}
		select {
		case messages <- message:
		case <-ctx.Done():
		}
		if message.err != nil {
			return
		}
	}
}

// readFailureLog returns the start of the crash report in the log at path, or the end of a log without one.
func readFailureLog(path string) []byte {
	const maxSize = 4000
	content, _ := os.ReadFile(path) // The caller reports the path too.
	start := max(len(content)-maxSize, 0)
	if match := regexp.MustCompile(`(?m)^(panic|fatal error|runtime): `).FindIndex(content); match != nil {
		start = match[0]
	}
	return content[start:min(start+maxSize, len(content))]
}
