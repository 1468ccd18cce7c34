package checker

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lirra.example/lirra/internal/testing/fleet/scenario"
)

func TestRunPhasesFollowEventsLoadPhasesAndCriteria(t *testing.T) {
	s := &scenario.Scenario{Run: scenario.Run{MeasureStartS: 30, MeasureEndS: 200, DrainEndS: 230}}
	expected := []RunPhase{{"measurement window", scenario.Window{30, 200}}}
	if phases := ListRunPhases(s); !slices.Equal(phases, expected) {
		t.Errorf("without events: phases are %v, expected %v", phases, expected)
	}
	s.Events = []scenario.Event{
		{AtS: 60, DurationS: 40, Action: "kill_gateways", Target: "all"}, {AtS: 80, DurationS: 40, Action: "kill_relays", Target: "fiber"},
	}
	s.LoadPhases = []scenario.LoadPhase{{WindowS: scenario.Window{0, 59}}}
	s.Criteria = []scenario.Criterion{{WindowS: scenario.Window{170, 230}}}
	expected = append(expected, []RunPhase{
		{"steady", scenario.Window{30, 60}}, {"kill_gateways", scenario.Window{60, 80}},
		{"kill_gateways, kill_relays fiber", scenario.Window{80, 100}}, {"kill_relays fiber", scenario.Window{100, 120}},
		{"after kill_relays fiber", scenario.Window{120, 170}}, {"after kill_relays fiber", scenario.Window{170, 200}},
	}...)
	if phases := ListRunPhases(s); !slices.Equal(phases, expected) {
		t.Errorf("phases are %v, expected %v", phases, expected)
	}
}

func TestRunPhasesPartitionTheArrivals(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := &scenario.Scenario{Run: scenario.Run{MeasureStartS: 10, MeasureEndS: 90, ArrivalEndS: 100, DrainEndS: 120}}
		for range random.IntN(40) {
			s.Events = append(s.Events, scenario.Event{AtS: 120 * random.Float64(), DurationS: 20 * random.Float64()})
		}
		parts, endS := ListRunPhases(s)[1:], 10.0
		if len(parts) == 1 { // The measurement window is not repeated.
			endS = 90
		}
		for _, phase := range parts {
			if phase.Window[0] != endS || phase.Window.GetSeconds() < minRunPhaseS {
				t.Fatalf("seed %d: phase %v follows second %v", seed, phase.Window, endS)
			}
			endS = phase.Window[1]
		}
		if endS != 100 || len(parts) > maxRunPhaseCount {
			t.Fatalf("seed %d: %d phases end at second %v, expected at most %d that end at 100", seed, len(parts), endS, maxRunPhaseCount)
		}
	}
}
