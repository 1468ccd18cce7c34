package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

func TestReportIsCompleteAndSelfContained(t *testing.T) {
	s, err := scenario.Load("../../../../scenarios/every-key.toml")
	if err != nil {
		t.Fatal(err)
	}
	s.Name = "<script>"
	for requestCount, expectedPlotCount := range map[int]int{0: 5, 1: 7, 50: 7} {
		recorder := checker.NewRecorder(s, 0)
		user := recorder.AddUser(0)
		for index := range requestCount {
			now := machine.Time(time.Duration(10+index) * time.Second)
			outcome := checker.RequestOutcome{Scheduled: now, Actual: checker.Phases{Connect: time.Second}}
			if index == 7 {
				outcome.FailureReason = "timeout"
			}
			user.RecordRequest(outcome)
			recorder.RecordRelayUplink(now, index*4, 1200)
			recorder.RecordRelayInterval(now, now.Add(time.Second), index*4, 1e5, false)
		}
		output, outputDirectory := recorder.Finish(), filepath.Join(t.TempDir(), "new")
		if err := WriteFiles(outputDirectory, s, output, result.Evaluate(s, output, result.RunInfo{})); err != nil {
			t.Fatal(err)
		}
		encoded, _ := os.ReadFile(filepath.Join(outputDirectory, "result.json"))
		var decoded result.Result
		if err := json.Unmarshal(encoded, &decoded); err != nil || len(decoded.Criteria) != len(s.Criteria) {
			t.Errorf("result.json has %d criteria (error %v), expected %d", len(decoded.Criteria), err, len(s.Criteria))
		}
		page, _ := os.ReadFile(filepath.Join(outputDirectory, "report.html"))
		for text, expected := range map[string]int{`role="img"`: expectedPlotCount, ">kill_gateways<": 1, ">1 starts<": 4, "Failed: max stall_s": 1, ">starved_user_fraction<": 1} {
			if count := strings.Count(string(page), text); count != expected {
				t.Errorf("%d requests: %q occurs %d times, expected %d", requestCount, text, count, expected)
			}
		}
		if match := regexp.MustCompile(`<script|https?:|src=|NaN|[+-]Inf|ZgotmplZ`).Find(page); match != nil {
			t.Errorf("%d requests: the page contains %q", requestCount, match)
		}
	}
}
