//go:build linux

package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"lirra.example/lirra/internal/testing/fleet/result"
)

// expectTimeTable checks that the command has printed the tables of its mode, and that every machine has sampled its own processes.
func (i *invocation) expectTimeTable(t *testing.T, resultJSON []byte) {
	t.Helper()
	command := i.Args[1]
	for text, isExpected := range map[string]bool{
		"beside their lower bound": true, "by stage": true, "gateway: data": true, "sender: acknowledgment": true, "unknown frame": false,
		"by cause": command == "simulate", "CPU time by purpose": command != "simulate", "90th percentile and last": command == "merge",
	} {
		if isPrinted := strings.Contains(i.output.String(), text); isPrinted != isExpected {
			t.Errorf("%s: the output contains %q: %v, expected %v", command, text, isPrinted, isExpected)
		}
	}
	var evaluated result.Result
	if err := json.Unmarshal(resultJSON, &evaluated); err != nil {
		t.Fatal(err)
	}
	for _, machine := range evaluated.Machines {
		cores := machine.Phases[0].Cores
		for _, role := range []string{result.RoleWorker, result.RoleGateway} {
			if hasCPUTime := cores[role+"_user"]+cores[role+"_system"] > 0; hasCPUTime != slices.Contains(machine.Roles, role) {
				t.Errorf("%s has the roles %v, but uses the cores %v", machine.Name, machine.Roles, cores)
			}
		}
	}
}
