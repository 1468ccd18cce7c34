package virtual

import (
	"context"
	"errors"
	"runtime/debug"
	"strings"
	"testing"

	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/policy"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/seeded"
)

func loadConfig(t testing.TB, scenarioName string) Config {
	t.Helper()
	s, scenarioError := scenario.Load("../../../../scenarios/" + scenarioName + ".toml")
	adaptive, policyError := policy.Parse("adaptive")
	if err := errors.Join(scenarioError, policyError); err != nil {
		t.Fatal(err)
	}
	return Config{Scenario: s, Policy: adaptive, ThreadCount: 1, Regions: placeNodes(s, 1, 1)}
}

// loadSeededConfig adds seed to the scenario's own.
func loadSeededConfig(t *testing.T, scenarioName string, seed uint64) Config {
	t.Helper()
	config := loadConfig(t, scenarioName)
	config.Scenario.Seed += int64(seed)
	return config
}

func placeNodes(s *scenario.Scenario, gatewayCount, directoryCount int) population.OperatorRegions {
	return population.OperatorRegions{Gateways: s.PlaceNodes(gatewayCount, 0), Directories: s.PlaceNodes(directoryCount, 0)}
}

func evaluateRun(t *testing.T, config Config) (evaluated *result.Result, encoded string) {
	t.Helper()
	output, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	evaluated = result.Evaluate(config.Scenario, output, result.RunInfo{})
	checkSafety(t, evaluated)
	var text strings.Builder
	if err := evaluated.WriteJSON(&text); err != nil || !evaluated.Valid {
		t.Fatalf("error %v, invalid reasons %q", err, evaluated.InvalidReasons)
	}
	return evaluated, text.String()
}

// checkSafety applies to every run, whatever its scenario's criteria.
func checkSafety(t *testing.T, evaluated *result.Result) {
	t.Helper()
	if s := evaluated.Summary; s.IntegrityErrorCount > 0 || s.SilentTruncationCount > 0 || s.OvercountedBytesMax > 0 {
		t.Errorf("%s: %v integrity errors, %v silent truncations and %v overcounted bytes; incidents: %q",
			seeded.SafetyViolation, s.IntegrityErrorCount, s.SilentTruncationCount, s.OvercountedBytesMax, evaluated.Incidents)
	}
}

func TestCIScenarioPasses(t *testing.T) {
	seeded.Run(t, 1, func(t *testing.T, seed uint64) {
		if evaluated, _ := evaluateRun(t, loadSeededConfig(t, "ci", seed)); !evaluated.Passed {
			t.Errorf("criteria: %q; incidents: %q", evaluated.BuildCriteriaTable().Rows, evaluated.Incidents)
		}
	})
}

func TestResultIsIndependentOfThreadCount(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, "ci")
	_, expected := evaluateRun(t, config)
	config.ThreadCount = 2
	if _, actual := evaluateRun(t, config); actual != expected {
		t.Fatalf("result on 2 threads:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestFixedHeapIsRestored(t *testing.T) {
	config, expectedLimit := loadConfig(t, "ci"), debug.SetMemoryLimit(-1)
	config.HeapBytes = 64 << 20
	restore := prepareHeap(&config)
	fixedLimit := debug.SetMemoryLimit(-1)
	if restore(); fixedLimit != config.HeapBytes || debug.SetMemoryLimit(-1) != expectedLimit {
		t.Errorf("memory limit = %d, then %d, expected %d, then %d", fixedLimit, debug.SetMemoryLimit(-1), config.HeapBytes, expectedLimit)
	}
}

func TestEveryEventKeepsThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenario has 320 hosts and lasts 95 s")
	}
	seeded.Run(t, 1, func(t *testing.T, seed uint64) {
		config := loadSeededConfig(t, "every-key", seed)
		config.Regions = placeNodes(config.Scenario, 4, 2)
		evaluated, _ := evaluateRun(t, config)
		for _, criterion := range evaluated.Criteria {
			if criterion.Basis == "promise" && !criterion.Passed {
				t.Errorf("%s = %v; incidents: %q", criterion.Metric, criterion.Value, evaluated.Incidents)
			}
		}
	})
}

func TestScenariosPassAtAReducedScale(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenarios have up to 475 hosts and last up to 180 s")
	}
	t.Parallel()
	for _, name := range []string{"peak", "every-field-key"} {
		t.Run(name, func(t *testing.T) {
			seeded.Run(t, 1, func(t *testing.T, seed uint64) {
				config := loadSeededConfig(t, name, seed)
				if err := config.Scenario.ApplyScale(0.1); err != nil {
					t.Fatal(err)
				}
				if evaluated, _ := evaluateRun(t, config); !evaluated.Passed {
					t.Errorf("criteria: %q; incidents: %q", evaluated.BuildCriteriaTable().Rows, evaluated.Incidents)
				}
			})
		})
	}
}

func TestGatewayFaultsStopTrafficForTheirDuration(t *testing.T) {
	seeded.Run(t, 1, func(t *testing.T, seed uint64) {
		for _, action := range []string{scenario.ActionKillGateways, scenario.ActionPauseGateways} {
			config := loadSeededConfig(t, "ci", seed)
			config.Scenario.Events = []scenario.Event{
				{AtS: 2, DurationS: 5, Action: action, Selection: scenario.All, Share: 1},
				{AtS: 2.5, DurationS: 0.5, Action: action, Selection: scenario.SelectionTopForwardedBytes, Share: 1},
			}
			var completedCounts []int64
			config.Progress = func(_ float64, total checker.Progress) {
				completedCounts = append(completedCounts, total.CompletedRequestCount)
			}
			evaluated, _ := evaluateRun(t, config)
			if completedCounts[7] != completedCounts[5] || completedCounts[14] == completedCounts[7] {
				t.Errorf("%s: completed requests by second = %v, expected none from 5 to 7 and some later", action, completedCounts)
			}
			if brokenCount := evaluated.Summary.BrokenFlowCount; (brokenCount > 0) != (action == scenario.ActionKillGateways) {
				t.Errorf("%s: broken flow count = %v", action, brokenCount)
			}
		}
	})
}

func TestColludersReportHonestRelaysAndKeepTheirFlows(t *testing.T) {
	seeded.Run(t, 1, func(t *testing.T, seed uint64) {
		config := loadSeededConfig(t, "ci", seed)
		s := config.Scenario
		s.Run.MeasureEndS, s.Run.DrainEndS, s.Events = 60, 70, nil
		s.HostileGroups[0].ColludingUserCount, s.HostileGroups[0].StartS = 2, s.Run.DrainEndS
		evaluated, _ := evaluateRun(t, config)
		counters := evaluated.Summary.Counters
		// No relay drops data, and each colluder may send 29 reports.
		reportCount, quarantineCount := counters["gateway.blackhole_count"], counters["sender.window.blackhole_evictions"]
		if reportCount < 40 || quarantineCount > reportCount/2 || evaluated.Summary.BrokenFlowCount > 0 {
			t.Errorf("%v reports, %v quarantines and %v broken flows, expected at least 40 reports, half as many quarantines at most, and no broken flow",
				reportCount, quarantineCount, evaluated.Summary.BrokenFlowCount)
		}
	})
}

func TestCancellationStopsTheRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := loadConfig(t, "ci")
	config.Progress = func(float64, checker.Progress) { cancel() }
	if output, err := Run(ctx, config); !errors.Is(err, context.Canceled) || output == nil || len(output.InvalidReasons) != 1 {
		t.Fatalf("error = %v, expected context.Canceled and an invalid output", err)
	}
}

func TestCellCriteriaSeparateTheUsersOfAKilledGateway(t *testing.T) {
	seeded.Run(t, 1, func(t *testing.T, seed uint64) {
		config := loadSeededConfig(t, "ci", seed)
		config.Regions = placeNodes(config.Scenario, 2, 1)
		s := config.Scenario
		s.Events = []scenario.Event{{AtS: 4, Action: scenario.ActionKillGateways, Selection: scenario.All, Share: 0.5}}
		s.Criteria = nil
		for _, keys := range [][2]string{
			{"failed_request_fraction", scenario.CellsTargeted}, {"failed_request_fraction", scenario.CellsOther}, {"cell_balance_ratio", ""},
		} {
			s.Criteria = append(s.Criteria, scenario.Criterion{
				Metric: keys[0], Cells: keys[1], Scope: scenario.All, Statistic: "total", WindowS: scenario.Window{4, s.Run.DrainEndS},
			})
		}
		evaluated, _ := evaluateRun(t, config)
		for _, criterion := range evaluated.Criteria {
			if criterion.NoSamples || (criterion.Value > 0) != (criterion.Cells == scenario.CellsTargeted) {
				t.Errorf("%+v, expected samples, and a positive value only for the targeted cells", criterion)
			}
		}
	})
}
