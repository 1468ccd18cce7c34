package result

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

const machineScenario = `
schema_version = 1
run = { measure_end_s = 20, drain_end_s = 20 }
population = { user_count = 1 }
relay_class = [{ name = "relay", honest_count = 1 }]
user_class = [{ name = "user", share = 1 }]
traffic_class = [{ name = "probe", arrival = "poisson" }]
event = [{ at_s = 10, action = "kill_gateways", duration_s = 10 }]
`

// evaluateMachines returns 20 gateway machines and 20 worker machines of 4 cores. The probes of cell N take 1 + N/10 s.
// In the second phase, the gateway of cell 3 is down, the machine of cell 5's workers loses half of its CPU time, and their probes take 5 and 4 s.
func evaluateMachines(t *testing.T) *Result {
	t.Helper()
	const cellCount = 20
	s, err := scenario.Parse("machines.toml", []byte(machineScenario))
	if err != nil {
		t.Fatal(err)
	}
	var machines []Machine
	merged, phases, faultWindow := &checker.Output{}, checker.ListRunPhases(s), scenario.Window{10, 20}
	for index := 2*cellCount - 1; index >= 0; index-- {
		cell, recorder, usage := index%cellCount, checker.NewRecorder(s, 0), checker.PhaseTotals{}
		described := Machine{Index: index, Name: fmt.Sprint("m", index), Roles: []string{RoleGateway}}
		cores := map[string]float64{checker.UsageBusy: 1, checker.UsageIdle: 3, checker.UsageGatewayUser: 0.25, checker.UsageGatewaySeconds: 1}
		if index >= cellCount {
			described.Roles, described.GatewayMachineIndexes = []string{RoleWorker}, []int{cell}
			cores = map[string]float64{checker.UsageBusy: 1, checker.UsageIdle: 3, checker.UsageWorkerUser: 0.5 + float64(cell)/100}
			user, duration := recorder.AddUser(0), time.Second+time.Duration(cell)*100*time.Millisecond
			user.RecordRequest(checker.RequestOutcome{Actual: checker.Phases{Transfer: duration}, Bound: time.Second})
			duration = max(duration, map[int]time.Duration{3: 5 * time.Second, 5: 4 * time.Second}[cell])
			user.RecordRequest(checker.RequestOutcome{Scheduled: machine.Time(15 * time.Second), Actual: checker.Phases{Transfer: duration}, Bound: time.Second})
		}
		for name, count := range cores {
			usage.AddInterval(phases, name, scenario.Window{0, 20}, 20*count)
		}
		switch index {
		case 3:
			usage.AddInterval(phases, checker.UsageGatewayDownSeconds, faultWindow, 10)
		case cellCount + 5:
			usage.AddInterval(phases, checker.UsageStolen, faultWindow, 20)
			usage.AddInterval(phases, checker.UsageIdle, faultWindow, -20)
		}
		recorder.RecordUsage(usage)
		output := recorder.Finish()
		machines = AddMachine(machines, s, described, output)
		merged.Merge(output)
	}
	evaluated := Evaluate(s, merged, RunInfo{})
	evaluated.Machines = machines
	return evaluated
}

func expectRows(t *testing.T, table Table, expectedRows ...string) {
	t.Helper()
	var rows []string
	for _, row := range table.Rows {
		rows = append(rows, strings.Join(row, " | "))
	}
	for _, expected := range expectedRows {
		if !slices.Contains(rows, expected) {
			t.Errorf("%s: row %q is missing from:\n%s", table.Title, expected, strings.Join(rows, "\n"))
		}
	}
}

func TestMachinesAreRankedInEachPhase(t *testing.T) {
	expectRows(t, evaluateMachines(t).buildMachineTable(),
		"0-10 | median | m29 | 1900 | 1900 | 1000 | 0 | 25 | 0", "0-10 | 90% | m37 | 2700 | 2700 | 1000 | 0 | 25 | 0",
		"0-10 | last | m39 | 2900 | 2900 | 1000 | 0 | 25 | 0", "10-20 | last | m23 | 5000 | 5000 | 1000 | 0 | 25 | 0")
}

func TestLastMachinesAreExplainedByTheirOutliers(t *testing.T) {
	expectRows(t, evaluateMachines(t).buildLastMachineTable(),
		"0-10 | m39 | 2900 | 0 | no measurement stands out",
		"10-20 | m23 | 5000 | 0 | its gateway on m3: fault: down or paused for 100% of the time (median 0)",
		"10-20 | m25 | 4000 | 0 | slower machine: 50% of its CPU time stolen (median 0)")
}

func TestCPUTimeIsAveragedOverGroupsOfRanks(t *testing.T) {
	expectRows(t, evaluateMachines(t).buildCPUTable(),
		"10-20 | worker, last 10% (2) | 4.0 | 0.00 | 0.00 | 0.00 | 0.54 | 0.00 | 0.00 | 0.46 | 0.00 | 1.00 | 2.00 | 0.00",
		"0-10 | gateway, first 90% (18) | 4.0 | 0.25 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.75 | 0.00 | 0.00 | 3.00 | 0.00")
}
