package virtual

import (
	"slices"
	"testing"

	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/seeded"
)

// raiseLoadByHalf takes a load ratio of 0.4 to 0.6.
func raiseLoadByHalf(s *scenario.Scenario) {
	s.Population.UserCount += s.Population.UserCount / 2
	s.Population.ExpectedOpenFlowCount *= 1.5
}

// starveDirectories stands in for a lack of CPU time: all senders restart while the directories answer for only 0.5 s of every 6 s.
func starveDirectories(s *scenario.Scenario) {
	s.Events = []scenario.Event{{AtS: 1, Action: scenario.ActionRestartUsers, Selection: scenario.All, Share: 1}}
	for atS := 1.0; atS < s.Run.MeasureEndS; atS += 6 {
		s.Events = append(s.Events, scenario.Event{AtS: atS, DurationS: 5.5, Action: scenario.ActionBlockDirectory, Selection: scenario.All, Share: 1})
	}
}

// requireRecovery keeps the criteria of the period after the gateways' restart, and makes them binding.
func requireRecovery(s *scenario.Scenario) {
	restartS := s.Events[0].AtS + s.Events[0].DurationS
	s.Criteria = slices.DeleteFunc(s.Criteria, func(c scenario.Criterion) bool { return c.WindowS[0] != restartS })
	for index := range s.Criteria {
		s.Criteria[index].Basis = "derived"
	}
}

// The scales keep each run within about a minute of CPU time.
func TestScenariosWithKnownIssues(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenarios last up to 930 s")
	}
	t.Parallel()
	const failedRequests, brokenFlows = "failed_request_fraction", "broken_flow_fraction"
	for bugID, test := range map[string]struct {
		scenarioName string
		scale        float64
		gatewayCount int
		metrics      []string
		editScenario func(*scenario.Scenario)
	}{
		"known-9":  {"gateway-starved", 0.026, 2, []string{"stall_s"}, nil},
		"known-10": {"launch-quarter-rate", 0.05, 2, []string{failedRequests}, requireRecovery},
		"known-18": {"few-public-relays", 0.07, 1, []string{failedRequests, brokenFlows}, raiseLoadByHalf},
		"known-22": {"region-lost-ipv4", 0.06, 3, []string{failedRequests, brokenFlows}, nil},
		"known-24": {"herding", 0.06, 1, []string{"goodput_to_offered_ratio"}, nil},
		"known-25": {"hostile/start-time", 0.1, 1, []string{"swallowed_byte_fraction"}, nil},
		"known-26": {"flash-crowd", 0.1, 1, []string{"directory_requests_per_user_s"}, nil},
		"known-41": {"thousand-machines", 0.1, 1, []string{failedRequests}, starveDirectories},
	} {
		t.Run(bugID, func(t *testing.T) {
			seeded.MarkKnownBug(t, bugID, "misses its limit")
			seeded.Run(t, 1, func(t *testing.T, seed uint64) {
				config := loadSeededConfig(t, test.scenarioName, seed)
				if test.editScenario != nil {
					test.editScenario(config.Scenario)
				}
				if err := config.Scenario.ApplyScale(test.scale); err != nil {
					t.Fatal(err)
				}
				config.Regions = placeNodes(config.Scenario, test.gatewayCount, 2)
				evaluated, _ := evaluateRun(t, config)
				for _, c := range evaluated.Criteria {
					if slices.Contains(test.metrics, c.Metric) && c.GetVerdict() == "failed" {
						t.Errorf("%s = %v in seconds %v misses its limit of %v", c.Metric, c.Value, c.WindowS, c.Limit)
					}
				}
			})
		})
	}
}
