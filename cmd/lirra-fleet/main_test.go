//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lirra.example/lirra/internal/testing/priority"
)

const (
	// commandVariable makes the test binary behave as lirra-fleet.
	commandVariable = "FLEET_TEST_COMMAND"
	scenarioPath    = "testdata/faults.toml"
	// childCount covers the four gateways, two directories and one worker of scenarioPath.
	childCount = 7
)

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		main()
	}
	priority.Raise()
	os.Exit(m.Run())
}

type invocation struct {
	*exec.Cmd
	output bytes.Buffer
}

// startFleet runs the command without a PATH, so that it has neither lirra nor the go tool.
func startFleet(t *testing.T, arguments ...string) *invocation {
	t.Helper()
	started := &invocation{Cmd: exec.CommandContext(t.Context(), os.Args[0], arguments...)}
	started.Env = append(os.Environ(), commandVariable+"=1", "PATH=", "TMPDIR="+t.TempDir())
	started.Stdout, started.Stderr = &started.output, &started.output
	if err := started.Start(); err != nil {
		t.Fatal(err)
	}
	return started
}

func (i *invocation) waitForExit() int {
	_ = i.Wait()
	return i.ProcessState.ExitCode()
}

func (i *invocation) expectExit(t *testing.T, expectedStatus int, expectedText string) {
	t.Helper()
	if status := i.waitForExit(); status != expectedStatus || !strings.Contains(i.output.String(), expectedText) {
		t.Fatalf("%v: exit status %d, expected %d and %q in:\n%s", i.Args[1:], status, expectedStatus, expectedText, &i.output)
	}
}

// expectResult checks the promises and the structure of a result. A busy machine may make it invalid.
func (i *invocation) expectResult(t *testing.T, outputDirectory string) {
	t.Helper()
	status := i.waitForExit()
	defer t.Log(i.output.String())
	var result struct {
		Valid    bool
		Criteria []struct {
			Metric, Basis string
			Value         float64
			Passed        bool
		}
		Summary struct {
			GoodputMbitS     float64 `json:"goodput_mbit_s"`
			OfferedMbitS     float64 `json:"offered_mbit_s"`
			OperatorRSSBytes float64 `json:"operator_rss_bytes"`
			Counters         map[string]float64
		}
	}
	content, err := os.ReadFile(filepath.Join(outputDirectory, "result.json"))
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err != nil || len(result.Criteria) == 0 {
		t.Fatalf("no result: %v", err)
	}
	if expected := map[bool]int{true: 0, false: 2}[result.Valid]; status != expected {
		t.Errorf("exit status = %d, expected %d", status, expected)
	}
	for _, criterion := range result.Criteria {
		if criterion.Basis == "promise" && !criterion.Passed || criterion.Basis == "advisory" && criterion.Value <= 0 {
			t.Errorf("unexpected criterion %+v", criterion)
		}
	}
	summary, isVirtual := result.Summary, i.Args[1] == "simulate"
	if !(summary.GoodputMbitS > summary.OfferedMbitS/4) || (summary.OperatorRSSBytes == 0) != isVirtual || summary.Counters["fleet.crashed_node_count"] > 0 {
		t.Errorf("unexpected summary %+v", summary)
	}
	i.expectTimeTable(t, content)
}

func TestRunKeepsPromisesUnderEveryFault(t *testing.T) {
	t.Parallel()
	outputDirectory := t.TempDir()
	startFleet(t, "run", scenarioPath, "--output-dir", outputDirectory, "--workers", "2").expectResult(t, outputDirectory)
	startCount := 0
	paths, _ := filepath.Glob(filepath.Join(outputDirectory, "logs", "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		startCount += bytes.Count(content, []byte("node started"))
		if bytes.Contains(content, []byte("DATA RACE")) {
			t.Errorf("%s:\n%s", path, content)
		}
	}
	if startCount != 8 {
		t.Errorf("%d node starts, expected 6 nodes and 2 restarts", startCount)
	}
}

func TestSimulateKeepsPromisesUnderEveryFault(t *testing.T) {
	if testing.Short() {
		t.Skip("takes 40 s under the race detector")
	}
	t.Parallel()
	outputDirectory := t.TempDir()
	startFleet(t, "simulate", scenarioPath, "--output-dir", outputDirectory).expectResult(t, outputDirectory)
}

// runMachines runs and merges one process per line of hosts, in which @ stands for a loopback prefix.
func runMachines(t *testing.T, scenarioPath, hosts string, flags ...string) (directory, mergedDirectory string) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs for 30 s")
	}
	directory = t.TempDir()
	hostsPath, mergedDirectory := filepath.Join(directory, "hosts"), filepath.Join(directory, "merged")
	hosts = strings.ReplaceAll(hosts, "@", fmt.Sprintf("127.249.%d.", os.Getpid()%256))
	if err := os.WriteFile(hostsPath, []byte(hosts), 0o600); err != nil {
		t.Fatal(err)
	}
	startTime := fmt.Sprint(time.Now().Unix() + 14)
	var machines []*invocation
	for index := range strings.Count(hosts, "\n") {
		machines = append(machines, startFleet(t, append([]string{
			"run", scenarioPath, "--output-dir", filepath.Join(directory, fmt.Sprint(index)),
			"--warm-up", "2s", "--hosts", hostsPath, "--host-index", fmt.Sprint(index), "--start-time", startTime,
		}, flags...)...))
	}
	for _, started := range machines {
		started.expectExit(t, 0, "lirra-fleet merge")
	}
	startFleet(t, "merge", directory, "--output-dir", mergedDirectory).expectResult(t, mergedDirectory)
	return directory, mergedDirectory
}

func TestOriginProxyKeepsPromisesUnderEveryFault(t *testing.T) {
	t.Parallel()
	runMachines(t, scenarioPath, "@11 gateway\n@12\n@13\n", "--origin-proxy", "--workers", "2", "--base-port", fmt.Sprint(8000+os.Getpid()%256*2))
}

func TestSeveralMachinesHaveRegionsAndOriginResets(t *testing.T) {
	t.Parallel()
	_, mergedDirectory := runMachines(t, "testdata/field.toml", "@21 gateway\n@22\n", "--origin-proxy", "--workers", "1", "--base-port", fmt.Sprint(9000+os.Getpid()%256*2))
	if content, _ := os.ReadFile(filepath.Join(mergedDirectory, "result.json")); !bytes.Contains(content, []byte(".22) to machine 0 (127.249.")) {
		t.Errorf("the result lacks the worker's network path:\n%s", content)
	}
}

func TestSeveralMachinesMerge(t *testing.T) {
	t.Parallel()
	directory, mergedDirectory := runMachines(t, scenarioPath, "@1 gateway\n@2 gateway directory\n@3\n@4 weight=2\n")
	startFleet(t, "merge", directory, directory, "--output-dir", mergedDirectory).expectExit(t, 2, "are both from machine 0")
	if err := os.RemoveAll(filepath.Join(directory, "2")); err != nil {
		t.Fatal(err)
	}
	startFleet(t, "merge", directory, "--output-dir", mergedDirectory).expectExit(t, 2, "1 of 4 machines are missing, starting with indexes [2]")
	if err := os.Truncate(filepath.Join(directory, "0", "machine-0.json.gz"), 100); err != nil {
		t.Fatal(err)
	}
	startFleet(t, "merge", directory, "--output-dir", mergedDirectory).expectExit(t, 2, "2 of 4 machines are missing, starting with indexes [0 2]")
}

func TestMergeReportsTheErrorOfAFailedMachine(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	hostsPath := filepath.Join(directory, "hosts")
	if err := os.WriteFile(hostsPath, []byte("127.0.0.1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	startFleet(t, "run", scenarioPath, "--output-dir", directory, "--hosts", hostsPath, "--host-index", "0", "--start-time", "1", "--lirra", "/nonexistent").
		expectExit(t, 2, "/nonexistent")
	startFleet(t, "merge", directory, "--output-dir", t.TempDir()).expectExit(t, 2, "/nonexistent")
}

func TestIndexOfAnotherMachineIsRefusedAtTheStart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	hostsPath := filepath.Join(directory, "hosts")
	if err := os.WriteFile(hostsPath, []byte("127.0.0.1 gateway\n# A comment has no index.\n192.0.2.1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	startFleet(t, "run", scenarioPath, "--output-dir", directory, "--hosts", hostsPath, "--host-index", "1", "--start-time", "1").
		expectExit(t, 2, `--host-index 1 selects "192.0.2.1" in the hosts file, but this machine is "127.0.0.1", with index 0`)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func listProcesses(isMatch func(procfs.ProcStat) bool) map[int]procfs.Proc {
	matches := map[int]procfs.Proc{}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.State != "Z" && isMatch(stat) {
			matches[stat.PID] = process
		}
	}
	return matches
}

// listChildren descends into the only child of a runner that has moved to its own network namespace.
func listChildren(pid int) map[int]procfs.Proc {
	children := listProcesses(func(stat procfs.ProcStat) bool { return stat.PPID == pid })
	if len(children) == 1 {
		return listChildren(slices.Collect(maps.Keys(children))[0])
	}
	return children
}

func TestNoProcessOutlivesFailedRun(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		signal         syscall.Signal
		targetsWorker  bool
		expectedStatus int
		expectedText   string
	}{{syscall.SIGINT, false, 2, "run interrupted"}, {syscall.SIGKILL, false, -1, ""}, {syscall.SIGKILL, true, 2, "a worker failed"}} {
		started := startFleet(t, "run", scenarioPath, "--output-dir", t.TempDir())
		targetPID, workerPID := started.Process.Pid, 0
		var children map[int]procfs.Proc
		waitUntil(t, "all processes run", func() bool {
			children = listChildren(started.Process.Pid)
			for pid, child := range children {
				if arguments, _ := child.CmdLine(); len(arguments) == 2 && arguments[1] == "worker" {
					workerPID = pid
				}
			}
			return len(children) == childCount && workerPID != 0
		})
		if test.targetsWorker {
			targetPID = workerPID
		}
		if err := syscall.Kill(targetPID, test.signal); err != nil {
			t.Fatal(err)
		}
		started.expectExit(t, test.expectedStatus, test.expectedText)
		waitUntil(t, "all processes have exited", func() bool {
			return len(listProcesses(func(stat procfs.ProcStat) bool { return children[stat.PID].PID != 0 })) == 0
		})
	}
}

func TestBadInputNamesTheCause(t *testing.T) {
	t.Parallel()
	for arguments, expectedText := range map[string]string{
		"missing.toml":                                       "missing.toml",
		scenarioPath + " --policy fastest":                   `"fastest"`,
		scenarioPath + " --scale -1":                         "scale",
		scenarioPath + " --seed x":                           "--seed",
		scenarioPath + " --base-port 65535":                  "--base-port",
		scenarioPath + " --start-time 1":                     "too early",
		scenarioPath + " --lirra /nonexistent":               "/nonexistent",
		scenarioPath + " --origin-proxy":                     "needs --hosts",
		scenarioPath + " --hosts missing.txt --host-index 0": "missing.txt",
	} {
		startFleet(t, append([]string{"run", "--output-dir", t.TempDir()}, strings.Fields(arguments)...)...).expectExit(t, 2, expectedText)
	}
}
