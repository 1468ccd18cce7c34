//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
)

// slowResult holds the measurements of a run of testdata/slow.toml.
type slowResult struct {
	medianS, goodputRatio float64
	counters              map[string]float64
}

// writeSlowScenario adds an entry called slow to the array tableName. It applies for 4 s.
func writeSlowScenario(t *testing.T, tableName, keys string) (path string) {
	t.Helper()
	basePath, err := filepath.Abs("testdata/slow.toml")
	if path = filepath.Join(t.TempDir(), "scenario.toml"); err == nil {
		err = os.WriteFile(path, fmt.Appendf(nil, "extends = %q\n%s = [{ name = 'slow', start_s = 3, duration_s = 4, %s }]", basePath, tableName, keys), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// runSlowScenario accepts an invalid run, because a busy machine only strengthens the effects that the callers expect.
func runSlowScenario(t *testing.T, path string, arguments []string) slowResult {
	t.Helper()
	started := startFleet(t, append(arguments, path, "--output-dir", filepath.Dir(path))...)
	started.waitForExit()
	var result struct {
		Criteria []struct{ Value float64 }
		Summary  struct{ Counters map[string]float64 }
	}
	content, err := os.ReadFile(filepath.Join(filepath.Dir(path), "result.json"))
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err != nil || len(result.Criteria) != 3 || result.Criteria[0].Value > 0 {
		t.Fatalf("error %v, expected three criteria and no integrity error in:\n%s", err, &started.output)
	}
	return slowResult{result.Criteria[1].Value, result.Criteria[2].Value, result.Summary.Counters}
}

func expectRange(t *testing.T, name string, value, minimum, maximum float64) {
	t.Helper()
	if !(value >= minimum && value <= maximum) {
		t.Errorf("%s = %v, expected %v to %v", name, value, minimum, maximum)
	}
}

// The 20 users request 400,000 bytes per second. Each limit is that of all three workers together.
func TestSlowMachinesHaveTheirEffectInBothModes(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		tableName, keys string
		check           func(t *testing.T, result slowResult)
	}{
		"pauses": {"slow_gateway", "pause_share = 0.9, pause_ms = 900", func(t *testing.T, result slowResult) {
			expectRange(t, "median completion time", result.medianS, 0.4, math.Inf(1))
		}},
		"gateway-packets": {"slow_gateway", "packets_per_user_s = 5, queue_ms = 200, direction = 'out'", func(t *testing.T, result slowResult) {
			const limit = 5*20*4.2 + 1
			expectRange(t, "accepted packets", result.counters["slow_gateway.slow.offered_packets"]-result.counters["slow_gateway.slow.dropped_packets"], limit/2, limit)
			expectRange(t, "goodput ratio", result.goodputRatio, 0, 0.5)
		}},
		"shallow-link": {"shared_link", "user_share = 1, bytes_per_user_s = 4000, queue_ms = 3", func(t *testing.T, result slowResult) {
			const limit = 4000*20*4.003 + 1500
			expectRange(t, "accepted bytes", result.counters["shared_link.slow.accepted_bytes"], limit/10, limit)
			expectRange(t, "dropped packets", result.counters["shared_link.slow.dropped_packets"], 1, math.Inf(1))
			expectRange(t, "goodput ratio", result.goodputRatio, 0, 0.5)
		}},
		"deep-link": {"shared_link", "relay_share = 1, packets_per_user_s = 10, queue_ms = 60000", func(t *testing.T, result slowResult) {
			expectRange(t, "mean delay", result.counters["shared_link.slow.delay_microseconds"]/1e6/result.counters["shared_link.slow.offered_packets"], 0.2, 60)
			expectRange(t, "dropped packets", result.counters["shared_link.slow.dropped_packets"], 0, 0)
			expectRange(t, "goodput ratio", result.goodputRatio, 0, 0.5)
		}},
	} {
		for _, arguments := range [][]string{{"simulate"}, {"run", "--workers", "3"}} {
			t.Run(name+"/"+arguments[0], func(t *testing.T) {
				t.Parallel()
				testCase.check(t, runSlowScenario(t, writeSlowScenario(t, testCase.tableName, testCase.keys), arguments))
			})
		}
	}
	t.Run("ample-link/simulate", func(t *testing.T) {
		result := runSlowScenario(t, writeSlowScenario(t, "shared_link", "user_share = 1, packets_per_user_s = 10000, queue_ms = 3"), []string{"simulate"})
		expectRange(t, "median completion time", result.medianS, 0.01, 0.3)
		expectRange(t, "goodput ratio", result.goodputRatio, 0.8, 1.2)
	})
}

func TestSeveralMachinesRefuseRateLimits(t *testing.T) {
	t.Parallel()
	path := writeSlowScenario(t, "shared_link", "user_share = 1, packets_per_user_s = 1, queue_ms = 1")
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(hostsPath, []byte("127.0.0.1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	startFleet(t, "run", path, "--output-dir", t.TempDir(), "--hosts", hostsPath, "--host-index", "0", "--start-time", "1").
		expectExit(t, 2, "--hosts cannot emulate packets_per_user_s")
}
