package result

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

const testScenario = `
schema_version = 1
run = { measure_end_s = 10, drain_end_s = 20 }
population = { user_count = 2 }
load_phase = [{ window_s = [0, 5], honest_capacity_mbit_s = 0.008 }, { window_s = [5, 10], honest_capacity_mbit_s = 0.024 }]
relay_class = [{ name = "slow", honest_count = 1 }, { name = "fast", honest_count = 1 }]
user_class = [{ name = "user", share = 1 }]
traffic_class = [{ name = "probe", arrival = "poisson" }, { name = "bulk", arrival = "poisson" }]
hostile_group = [
  { name = "blackhole", relay_count = 1, relay_class = "fast", behavior = "drop" },
  { name = "harmless", relay_class = "fast", behavior = "drop", victim_user_share = 0 },
]
criterion = [{ %s }]`

func getTime(seconds float64) machine.Time { return machine.Time(seconds * 1e9) }

// recordApplications records 200 probes, of which the one at index i is scheduled
// at i/20 s and takes (i+1)/100 s, a failed bulk request, two flows and a refusal.
func recordApplications(recorder *checker.Recorder) {
	served, starved := recorder.AddUser(0), recorder.AddUser(1)
	for index := range 200 {
		served.RecordRequest(checker.RequestOutcome{
			Scheduled: getTime(float64(index) / 20), Interval: 1500 * time.Millisecond,
			Actual: checker.Phases{Transfer: time.Duration(index+1) * 10 * time.Millisecond}, Ideal: checker.Phases{Connect: time.Second / 2},
		})
	}
	starved.RecordRequest(checker.RequestOutcome{ClassIndex: 1, Scheduled: getTime(2.5), FailureReason: "timeout"})
	starved.RecordOffered(getTime(2.5), 1, 1000)
	starved.NewFlow(getTime(1), 1, 0, 0).RecordRefusal(getTime(1.25))
	var session checker.SessionMonitor
	for classIndex, byteCount := range []int64{1000, 3000} {
		flow := served.NewFlow(0, classIndex, 0, 0)
		served.RecordOffered(0, classIndex, byteCount)
		flow.RecordAccept(0)
		flow.RecordSource(&session, netip.AddrFrom4([4]byte{127, 0, 0, byte(classIndex)}))
		flow.Download.RecordSend(0, byteCount)
		flow.Download.RecordReceive(getTime(float64(classIndex+1)), flow.Download.Payload.GetBytes(0, byteCount))
		flow.RecordEnd(getTime(8), []string{"", "stalled"}[classIndex])
	}
}

func recordLinksAndProcesses(recorder *checker.Recorder) {
	for second := range 10 {
		start, end := getTime(float64(second)), getTime(float64(second+1))
		for relay, uplinkBytes := range []int{200, 300, 0} {
			recorder.RecordRelayInput(start, relay, 0, max(uplinkBytes, 100))
			recorder.RecordRelayUplink(start, relay, uplinkBytes)
			recorder.RecordRelayInterval(start, end, relay, []float64{250, 1000, 1000}[relay], relay == 1 && second < 2)
		}
		recorder.RecordHostileDrop(start, checker.Pair{Relay: 2}, checker.Drop{WireBytes: 100})
		recorder.RecordOperatorBytes(start, 440)
		recorder.RecordAccessBytes(start, 0, 500)
		recorder.RecordProcessUsage(start, end, checker.ProcessUsage{Operator: true, CPUTime: time.Microsecond, RSSBytes: int64(100 + 10*second)})
	}
	for range 6 {
		recorder.RecordDirectoryRequest(getTime(3), 1)
		recorder.RecordDirectoryBytes(getTime(3), 1, 100)
	}
}

func evaluateRecord(t *testing.T, criterion string, recordMore func(*checker.Recorder)) *Result {
	t.Helper()
	s, err := scenario.Parse("test.toml", fmt.Appendf(nil, testScenario, criterion))
	if err != nil {
		t.Fatal(err)
	}
	recorder := checker.NewRecorder(s, 0)
	recordApplications(recorder)
	recordLinksAndProcesses(recorder)
	if recordMore != nil {
		recordMore(recorder)
	}
	return Evaluate(s, recorder.Finish(), RunInfo{})
}

func expectNear(t *testing.T, name string, actual Number, expected float64) {
	t.Helper()
	if value := float64(actual); math.IsNaN(value) || value < expected*0.994 || value > expected*1.006 {
		t.Errorf("%s = %v, expected %v", name, actual, expected)
	}
}

func TestMetricValues(t *testing.T) {
	for keys, expected := range map[string]float64{
		`"completion_s", scope = "probe", statistic = "p50"`:                           1,
		`"completion_s", scope = "probe", statistic = "p99"`:                           1.98,
		`"completion_s", scope = "probe", statistic = "mean"`:                          1.005,
		`"completion_s", scope = "probe"`:                                              201,
		`"completion_s", scope = "probe", statistic = "max", relative_to_ideal = true`: 4,
		`"completion_s", statistic = "max", window_s = [0, 2.5]`:                       0.5,
		`"completion_s", scope = "blackhole", statistic = "max"`:                       math.Inf(1),
		`"completion_s", scope = "harmless", statistic = "max"`:                        0,
		`"failed_request_fraction"`:                                                    1.0 / 201,
		`"failed_request_fraction", statistic = "max"`:                                 1.0 / 21,
		`"failed_request_fraction", scope = "bulk"`:                                    1,
		`"cell_balance_ratio"`:                                                         1,
		`"cell_balance_ratio", window_s = [1, 2]`:                                      0,
		`"completion_s", scope = "probe", relative_to_window_s = [0, 5]`:               201 / 50.5,
		`"late_request_fraction"`:                                                      51.0 / 201,
		`"refusal_s", statistic = "p99"`:                                               0.25,
		`"stall_s", statistic = "max"`:                                                 2,
		`"stall_s", statistic = "max", scope = "probe"`:                                1,
		`"stall_s", statistic = "max", window_s = [3, 99]`:                             0,
		`"broken_flow_fraction", window_s = [5, 10]`:                                   0.5,
		`"broken_flow_fraction", window_s = [0, 5]`:                                    0,
		`"swallowed_byte_fraction"`:                                                    1.0 / 6,
		`"swallowed_byte_fraction", scope = "fast"`:                                    0.25,
		`"swallowed_byte_fraction", scope = "blackhole"`:                               1.0 / 6,
		`"goodput_to_offered_ratio"`:                                                   0.8,
		`"goodput_to_capacity_ratio", window_s = [0, 10]`:                              0.2,
		`"goodput_to_capacity_ratio", statistic = "max"`:                               3,
		`"goodput_share", scope = "bulk"`:                                              0.75,
		`"goodput_share", scope = "slow"`:                                              1.0 / 3,
		`"relay_bytes_per_goodput_byte"`:                                               1.5,
		`"relay_utilization", statistic = "mean"`:                                      0.4,
		`"relay_utilization", statistic = "mean", scope = "fast"`:                      0.3,
		`"relay_utilization", statistic = "p99"`:                                       0.8,
		`"collapsed_time_fraction", scope = "fast"`:                                    0.2,
		`"directory_requests_per_user_s", statistic = "mean", window_s = [0, 10]`:      0.3,
		`"directory_requests_per_user_s", statistic = "max", scope = "user"`:           3,
		`"directory_requests_per_user_s", statistic = "p50"`:                           0,
		`"directory_bytes_per_user_s"`:                                                 15,
		`"user_overhead_bytes_per_s", window_s = [0, 10]`:                              50,
		`"user_overhead_bytes_per_s", statistic = "max", scope = "bulk"`:               50,
		`"memory_growth_ratio", window_s = [0, 10]`:                                    1.9,
		`"memory_growth_ratio"`:                                                        math.Inf(1),
		`"starved_user_fraction"`:                                                      0.5,
		`"starved_user_fraction", scope = "probe"`:                                     0,
		`"source_address_change_fraction"`:                                             1,
	} {
		expectNear(t, keys, evaluateRecord(t, `basis = "advisory", metric = `+keys, nil).Criteria[0].Value, expected)
	}
}

func TestExitStatus(t *testing.T) {
	const eviction = `metric = "eviction_s", statistic = "max", limit = 15, basis = "promise"`
	for name, testCase := range map[string]struct {
		criterion string
		record    func(*checker.Recorder)
		expected  int
	}{
		"criterion holds": {eviction, func(r *checker.Recorder) { r.RecordHostCPU("a", 0.85, true) }, ExitPassed},
		"late eviction": {eviction, func(r *checker.Recorder) {
			r.RecordHostileDrop(getTime(16), checker.Pair{Relay: 2}, checker.Drop{WireBytes: 5000})
		}, ExitFailed},
		"advisory is missed": {`metric = "stall_s", basis = "advisory"`, nil, ExitPassed},
		"lower limit":        {`metric = "goodput_to_offered_ratio", operator = ">=", limit = 0.9, basis = "derived"`, nil, ExitFailed},
		"link lag":           {eviction, func(r *checker.Recorder) { r.RecordLinkLag(getTime(1), 60*time.Millisecond) }, ExitInvalid},
		"generator lag":      {eviction, func(r *checker.Recorder) { r.RecordGeneratorLag(getTime(1), time.Second) }, ExitInvalid},
		"busy host":          {eviction, func(r *checker.Recorder) { r.RecordHostCPU("a", 0.86, true) }, ExitInvalid},
		"busy gateway host":  {eviction, func(r *checker.Recorder) { r.RecordHostCPU("a", 1, false) }, ExitPassed},
		"harness failure":    {eviction, func(r *checker.Recorder) { r.RecordInvalid("worker exited") }, ExitInvalid},
	} {
		evaluated := evaluateRecord(t, testCase.criterion, testCase.record)
		if status := evaluated.GetExitStatus(); status != testCase.expected || evaluated.Passed != (status == ExitPassed) {
			t.Errorf("%s: exit status = %d and passed = %v, expected status %d", name, status, evaluated.Passed, testCase.expected)
		}
	}
}

func TestSummaryAndEncodings(t *testing.T) {
	evaluated := evaluateRecord(t, `metric = "completion_s", statistic = "max", basis = "derived"`, nil)
	var encoded, table bytes.Buffer
	if err := evaluated.WriteJSON(&encoded); err != nil {
		t.Fatal(err)
	}
	var decoded struct {
		Criteria []map[string]any
		Summary  map[string]any
	}
	if err := json.Unmarshal(encoded.Bytes(), &decoded); err != nil {
		t.Fatal(err)
	}
	expected := "map[basis:derived limit:0 metric:completion_s operator:<= passed:false scope:all statistic:max value:<nil> window_s:[0 20]]"
	if actual := fmt.Sprint(decoded.Criteria[0]); actual != expected {
		t.Errorf("criterion = %s, expected %s", actual, expected)
	}
	for key, expected := range map[string]float64{
		"probe_p50_s": 1, "probe_p99_s": 1.98, "ideal_probe_p99_s": 0.5, "offered_mbit_s": 0.004, "goodput_mbit_s": 0.0032,
		"open_flow_count": 1.6, "operator_gbit_s_per_core": 3.2, "operator_rss_bytes": 145, "operator_bytes_per_goodput_byte": 1.25,
	} {
		actual, _ := decoded.Summary[key].(float64)
		expectNear(t, key, Number(actual), expected)
	}
	expectNear(t, "transfer time of the slowest probes", evaluated.Summary.SlowestProbes.Phases[2].MeanS, 1.995)
	if err := evaluated.WriteTable(&table); err != nil || !strings.Contains(table.String(), "infinite") || !strings.HasSuffix(table.String(), "Result: failed\n") {
		t.Errorf("table (error %v):\n%s", err, &table)
	}
}
