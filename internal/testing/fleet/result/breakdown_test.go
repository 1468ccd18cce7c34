package result

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

func TestBreakdownListsTheSlowestRequestsEvenIfAllOfThemFailed(t *testing.T) {
	s, err := scenario.Parse("machines.toml", []byte(machineScenario))
	if err != nil {
		t.Fatal(err)
	}
	recorder := checker.NewRecorder(s, 0)
	user := recorder.AddUser(0)
	user.RecordRequest(checker.RequestOutcome{FailureReason: "timeout"})
	for duration, count := range map[time.Duration]int{100 * time.Millisecond: 40, 300 * time.Millisecond: 20, 900 * time.Millisecond: 39} {
		outcome := checker.RequestOutcome{Actual: checker.Phases{Transfer: duration}, Bound: duration / 2}
		outcome.Breakdown.Stages[checker.StageOpen], outcome.Breakdown.Stages[checker.StageTransfer] = duration/3, duration*2/3
		for range count {
			user.RecordRequest(outcome)
		}
	}
	table := Evaluate(s, recorder.Finish(), RunInfo{}).buildBreakdownTable("stages", []string{"open", "transfer"}, func(group *RequestGroup) map[string]Number { return group.StagesS })
	expectRows(t, table, "0-20 | probe | typical | 0 | 300 | 150 | 100 | 200", "0-10 | probe | slowest 1% | 100 | - | - | - | -")
}
