package workload

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

const persistentRequests = `arrival = "persistent", requests_per_flow = 0, request_interval_s = 0.25, request_bytes = 1, response_bytes = 1`

func TestCompletionTimeOfEachKindOfFlow(t *testing.T) {
	const burst = `arrival = "synchronized", burst_times_s = [1], `
	cases := map[string]struct {
		keys                      string
		requestCount, completionS float64
	}{
		// Two round trips of 110 ms and a response delay of 30 ms.
		"client close":     {oneRequestPerUser, 10, 0.25},
		"server close":     {oneRequestPerUser + `, close_mode = "server_close"`, 10, 0.25},
		"half close":       {oneRequestPerUser + `, close_mode = "half_close"`, 10, 0.25},
		"omitted sizes":    {burst + `flows_per_session = 3`, 30, 0.25},
		"long poll":        {oneRequestPerUser + `, destination = "long_poll"`, 10, 15.22},
		"reused flow":      {oneRequestPerUser + `, requests_per_flow = 3, request_interval_s = 2, close_mode = "server_close"`, 30, 0.14},
		"until the end":    {oneRequestPerUser + `, requests_per_flow = 0, request_interval_s = 10`, 40, 0.14},
		"reader at 8 kB/s": {burst + `response_bytes = 400000, read_limit_kbit_s = 64`, 10, 50.25},
		"reader at 2 kB/s": {burst + `response_bytes = 100000, read_limit_kbit_s = 16, close_mode = "half_close"`, 10, 50.25},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			system := newTestSystem(parseTestScenario(t, testCase.keys), 0, 1)
			system.world.Schedule(59*time.Second, func(machine.Time) {
				expectNear(t, "flows open at 59 s", system.recorder.GetProgress().OpenFlowCount, 0, 0)
			})
			summary := system.computeResult(t).Summary
			expectNoViolation(t, &summary)
			expectNear(t, "request count", summary.TrafficClasses[0].RequestCount, testCase.requestCount, 0)
			expectNear(t, "p50", summary.ProbeP50S, testCase.completionS, testCase.completionS*0.006)
		})
	}
}

func TestIdealSystemMatchesIdealPhases(t *testing.T) {
	summary := newTestSystem(parseTestScenario(t, oneRequestPerUser+", linger_s = 19.75"), 0, 1).computeResult(t).Summary
	expectNear(t, "ideal p99", summary.IdealProbeP99S, 0.25, 1e-9)
	for _, phase := range summary.SlowestProbes.Phases {
		expectNear(t, phase.Name, phase.MeanS, float64(phase.IdealS), 1e-9)
	}
	expectNear(t, "open flows", summary.OpenFlowCount, 5, 0.01)
	expectNear(t, "offered Mbit/s", summary.OfferedMbitS, 10*5500*8/40e6, 1e-9)
	expectNear(t, "goodput Mbit/s", summary.GoodputMbitS, 10*5500*8/40e6, 1e-9)
}

func TestCancelledFlowsAreNotFailures(t *testing.T) {
	for _, keys := range []string{
		`arrival = "poisson", sessions_per_user_s = 2, requests_per_flow = 2, request_bytes = 2000, response_bytes = 3000`,
		persistentRequests,
	} {
		system := newTestSystem(parseTestScenario(t, keys+", cancel_share = 1"), 0, 1)
		summary := system.computeResult(t).Summary
		expectNoViolation(t, &summary)
		if keys == persistentRequests {
			expectNear(t, "opens", system.openCount, 20, 1)
		} else {
			expectNear(t, "offered bytes per flow", float64(summary.OfferedMbitS)*40e6/8/float64(system.openCount), 5000, 400)
		}
	}
}

func TestRefusalFailsOnlyFirstAttempts(t *testing.T) {
	s := parseTestScenario(t, oneRequestPerUser+", requests_per_flow = 3, retry_count = 2, retry_delay_s = 1",
		`criterion = [{ metric = "refusal_s", statistic = "max", basis = "advisory" }]`)
	system := newTestSystem(s, 0, 1)
	system.shouldRefuse = func() bool { return system.openCount <= 20 }
	evaluated := system.computeResult(t)
	summary := evaluated.Summary
	if expected := map[string]int64{"refused: overloaded": 10, "unsent": 20}; !reflect.DeepEqual(summary.FailureReasons, expected) {
		t.Errorf("failure reasons = %v, expected %v", summary.FailureReasons, expected)
	}
	if !math.IsInf(float64(summary.ProbeP50S), 1) {
		t.Errorf("p50 = %v, expected infinity", summary.ProbeP50S)
	}
	expectNear(t, "opens", system.openCount, 30, 0)
	expectNear(t, "broken flows", summary.BrokenFlowCount, 0, 0)
	expectNear(t, "goodput / offered", summary.GoodputMbitS/summary.OfferedMbitS, 1, 1e-9)
	expectNear(t, "refusal time", evaluated.Criteria[0].Value, 0.1, 1e-9)
}

func TestSlowRequests(t *testing.T) {
	const slowReader = `arrival = "synchronized", burst_times_s = [1], response_bytes = 2000000, read_limit_kbit_s = 80`
	for timeout, expected := range map[string]map[string]int64{"0": {}, "20": {"timeout": 10}, "100": {"unfinished": 10}} {
		summary := newTestSystem(parseTestScenario(t, slowReader+", request_timeout_s = "+timeout), 0, 1).computeResult(t).Summary
		if !reflect.DeepEqual(summary.FailureReasons, expected) || summary.BrokenFlowCount != 0 || summary.ProbeP50S < 150 {
			t.Errorf("timeout %s: failures %v, %v broken flows, p50 %v s", timeout, summary.FailureReasons, summary.BrokenFlowCount, summary.ProbeP50S)
		}
	}
}

func TestPersistentFlowKeepsItsScheduleAcrossFailure(t *testing.T) {
	s := parseTestScenario(t, persistentRequests)
	reference := newTestSystem(s, 0, 1).computeResult(t).Summary
	expectNoViolation(t, &reference)
	system := newTestSystem(s, 0, 1)
	system.configure = func(connection *testConnection) {
		system.configure = nil
		system.scheduleBreak(connection, 5*time.Second)
	}
	summary := system.computeResult(t).Summary
	expectNear(t, "opens", system.openCount, 11, 0)
	expectNear(t, "requests unsent in the second before the reopen", summary.FailureReasons["unsent"], 4, 0)
	expectNear(t, "request count", summary.TrafficClasses[0].RequestCount, float64(reference.TrafficClasses[0].RequestCount), 0)
}

func TestRestartIsNotAFailure(t *testing.T) {
	for _, keys := range []string{persistentRequests, `arrival = "poisson", sessions_per_user_s = 4`} {
		s := parseTestScenario(t, keys)
		reference := newTestSystem(s, 0, 1).computeResult(t).Summary
		system := newTestSystem(s, 0, 1)
		for _, user := range system.users {
			system.process.Schedule(20*time.Second, user.Stop)
			system.process.Schedule(30*time.Second, func(now machine.Time) { user.Resume(now, system) })
		}
		summary := system.computeResult(t).Summary
		expectNoViolation(t, &summary)
		expectNear(t, "skipped requests", reference.TrafficClasses[0].RequestCount-summary.TrafficClasses[0].RequestCount, 400, 60)
	}
}

func TestArrivalRateEvents(t *testing.T) {
	s := parseTestScenario(t, `arrival = "poisson", sessions_per_user_s = 10`, `event = [
  { at_s = 10, action = "scale_arrival_rate", target = "probe", duration_s = 10, value = 4 },
  { at_s = 25, action = "scale_arrival_rate", duration_s = 10, value = 0 },
]`)
	summary := newTestSystem(s, 0, 1).computeResult(t).Summary
	expectNear(t, "request count", summary.TrafficClasses[0].RequestCount, 100*(20+4*10), 4*math.Sqrt(6000))
}

func loadScenario(t testing.TB, name string, scale float64) *scenario.Scenario {
	t.Helper()
	loaded, err := scenario.Load("../../../../scenarios/" + name + ".toml")
	if err == nil {
		err = loaded.ApplyScale(scale)
	}
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestScheduleDoesNotDependOnPartitionCount(t *testing.T) {
	s := loadScenario(t, "every-key", 0.1)
	whole, merged := newTestSystem(s, 0, 1).collectOutput(t), &checker.Output{}
	for index := range 3 {
		merged.Merge(newTestSystem(s, index, 3).collectOutput(t))
	}
	for _, quantity := range []checker.Quantity{checker.OfferedBytes, checker.GoodputBytes} {
		if query := checker.NewTimelineQuery(s, quantity); !reflect.DeepEqual(whole.GetSeries(query), merged.GetSeries(query)) {
			t.Errorf("series of quantity %d differs between one and three partitions", quantity)
		}
	}
	if len(whole.ProbeBins) == 0 || !reflect.DeepEqual(whole.ProbeBins, merged.ProbeBins) {
		t.Error("probe times are missing or differ between one and three partitions")
	}
}

// BenchmarkCalibration reports the load that full-size scenarios put on a lossless system with a 100 ms RTT.
func BenchmarkCalibration(b *testing.B) {
	for _, name := range []string{"peak", "second-fleet", "overload", "every-key"} {
		for seed := range int64(5) {
			b.Run(fmt.Sprintf("%s/seed=%d", name, seed+1), func(b *testing.B) {
				s := loadScenario(b, name, 1)
				s.Seed, s.Run.MeasureStartS, s.Run.MeasureEndS = seed+1, s.LoadPhases[0].WindowS[0], s.LoadPhases[0].WindowS[1]
				for b.Loop() {
					summary := newTestSystem(s, 0, 1).computeResult(b).Summary
					b.ReportMetric(float64(summary.OfferedMbitS), "offered-Mbit/s")
					b.ReportMetric(float64(summary.OpenFlowCount), "open-flows")
					b.ReportMetric(float64(summary.IdealProbeP99S), "ideal-p99-s")
					b.ReportMetric(s.ComputeHonestCapacity()*8/1e6, "capacity-Mbit/s")
				}
			})
		}
	}
}

func TestArrivalsAfterMeasurementWindowAreExcludedFromSummary(t *testing.T) {
	s := parseTestScenario(t, `arrival = "synchronized", burst_times_s = [1, 45, 55]`)
	s.Run.ArrivalEndS = 50
	summary := newTestSystem(s, 0, 1).computeResult(t).Summary
	expectNear(t, "accepted flows of the whole run", summary.AcceptedFlowCount, 20, 0)
	expectNear(t, "requests in the measurement window", summary.TrafficClasses[0].RequestCount, 10, 0)
}
