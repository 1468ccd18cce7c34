//go:build linux

package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	testbedCaseTimeout = 6 * time.Minute
	// testbedMegabitRate is the sum of the six links' rates.
	testbedMegabitRate = 20
)

// clientReport is the output of the testbed's client, which verifies every byte.
type clientReport struct {
	Error           string    `json:"error"`
	ConnectSeconds  float64   `json:"connect_s"`
	VerifiedBytes   int64     `json:"verified_bytes"`
	MaxGapSeconds   float64   `json:"max_gap_s"`
	ResponseSeconds []float64 `json:"response_s"`
}

// comparison is one workload that runs over Lirra and over MPTCP, with the same client and server.
type comparison struct {
	name, description, clientFlags string
	recordReport                   func(*trial, clientReport)
}

func recordGap(target Target) func(*trial, clientReport) {
	return func(t *trial, report clientReport) { t.recordValue("longest gap", report.MaxGapSeconds, "s", target) }
}

var comparisons = []comparison{
	{"download", "one 30 MB download", "-response-bytes 30000000", func(t *trial, report clientReport) {
		rate := computeMegabitRate(report.VerifiedBytes, time.Duration(report.ResponseSeconds[0]*float64(time.Second)))
		t.recordValue("share of link capacity", 100*rate/testbedMegabitRate, "%", requireAtLeast(88))
		recordGap(Target{})(t, report)
	}},
	{"responses", "300 sequential 100 KB responses after 3 MB", "-warmup-bytes 3000000 -response-bytes 100000 -response-count 300", func(t *trial, report clientReport) {
		t.recordValue("p50", 1000*computePercentile(report.ResponseSeconds, 50), "ms", requireAtMost(150))
		t.recordValue("p99", 1000*computePercentile(report.ResponseSeconds, 99), "ms", requireAtMost(250))
	}},
	{"blackhole-1", "the best link drops everything after 15 of 30 MB", "-blackhole 1", recordGap(requireAtMost(0.3))},
	{"blackhole-3", "the best three links drop everything after 15 of 30 MB", "-blackhole 1,2,3", recordGap(requireAtMost(0.6))},
	// A forwarded port accepts before the origin does, so the time includes a one-byte response.
	{"connect", "a new flow just after the best link turns blackhole", "-blackhole 1 -blackhole-offset 0 -response-bytes 1 -timeout 20s", func(t *trial, report clientReport) {
		t.recordValue("connect and first response", report.ConnectSeconds+report.ResponseSeconds[0], "s", requireAtMost(0.3))
	}},
}

// kernelTransport is one configuration of Linux MPTCP, or without subflows plain TCP on the best link. Each is the best in some comparison.
type kernelTransport struct {
	name, congestionControl, sysctls string
	subflowCount                     int
}

var kernelTransports = []kernelTransport{
	{"mptcp-bbr", "bbr", "", testbedLinkCount},
	{"mptcp-cubic", "cubic", "", testbedLinkCount},
	{"mptcp-cubic-stale1", "cubic", "net.mptcp.stale_loss_cnt=1", testbedLinkCount},
	{"tcp-cubic", "cubic", "", 0},
}

// ListTestbedCases returns the cases that compare Lirra with Linux MPTCP on the
// emulated links of testbedDirectory/testbed.sh. They require root, iproute2 and curl.
func ListTestbedCases(testbedDirectory string) []Case {
	var cases []Case
	for _, workload := range comparisons {
		cases = append(cases, workload.newCase(testbedDirectory, "lirra", workload.measureLirra))
		for _, variant := range kernelTransports {
			if variant.subflowCount == 0 && strings.Contains(workload.clientFlags, "-blackhole") {
				continue // Plain TCP never recovers.
			}
			cases = append(cases, workload.newCase(testbedDirectory, variant.name, func(ctx context.Context, t *testbed) error {
				return workload.measureKernel(ctx, t, variant)
			}))
		}
	}
	return cases
}

func (c comparison) newCase(testbedDirectory, transportName string, run func(context.Context, *testbed) error) Case {
	return Case{Name: c.name + "-" + transportName, Description: c.description, timeout: testbedCaseTimeout, run: func(ctx context.Context, trial *trial) error {
		workDirectory, err := os.MkdirTemp("", "lirra-testbed-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(workDirectory)
		t := &testbed{trial: trial, scriptPath: filepath.Join(testbedDirectory, "testbed.sh"), workDirectory: workDirectory}
		if _, err := t.runScript(ctx, "build"); err != nil {
			return err
		}
		return run(ctx, t)
	}}
}

// decodeReport parses the client's output and keeps a copy of it.
func (t *testbed) decodeReport(output []byte) (report clientReport, err error) {
	if err := json.Unmarshal(output, &report); err != nil {
		return report, fmt.Errorf("decode the report of tcpbench: %w", err)
	}
	if len(report.ResponseSeconds) == 0 {
		return report, fmt.Errorf("tcpbench completed no response: %s", report.Error)
	}
	return report, os.WriteFile(filepath.Join(t.directory, "client.json"), output, 0o600)
}

func (c comparison) measureLirra(ctx context.Context, t *testbed) error {
	output, err := t.measureLirra(ctx, strings.Fields(c.clientFlags))
	if err != nil {
		return err
	}
	report, err := t.decodeReport(output)
	if err == nil {
		c.recordReport(t.trial, report)
	}
	return err
}

func (c comparison) measureKernel(ctx context.Context, t *testbed, variant kernelTransport) error {
	t.environment = []string{"SYSCTLS=" + variant.sysctls}
	arguments := fmt.Sprintf("%s -subflow-count %d %s", variant.congestionControl, variant.subflowCount, c.clientFlags)
	_, runError := t.runScript(ctx, "measure", strings.Fields(arguments)...)
	output, err := os.ReadFile(filepath.Join(t.workDirectory, "results", testbedName+".json"))
	if err != nil {
		return cmp.Or(runError, err)
	}
	report, err := t.decodeReport(output)
	if strings.HasPrefix(report.Error, "dial ") && strings.HasSuffix(report.Error, "i/o timeout") {
		t.recordValue("not connected after", report.ConnectSeconds, "s", Target{})
		return nil
	}
	if err := cmp.Or(runError, err); err != nil {
		return err
	}
	c.recordReport(t.trial, report)
	// The targets apply only to Lirra.
	for index := range t.measurements {
		t.measurements[index].Target = Target{}
	}
	return nil
}
