package virtual

import (
	"testing"

	"lirra.example/lirra/internal/testing/seeded"
)

// These relays pass all packets of light users, which must not void the other users' loss reports.
func TestRelaysThatDropBurstsSwallowLittle(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenario has 700 hosts")
	}
	// The scenario's own limit of 0.3% applies to a larger and longer run.
	const startS, endS, maxSwallowedFraction = 15, 30, 0.008
	seeded.Run(t, 1, func(t *testing.T, seed uint64) {
		config := loadSeededConfig(t, "hostile/drop-bursts", seed)
		s := config.Scenario
		s.Run.MeasureStartS, s.Run.MeasureEndS, s.Run.DrainEndS, s.LoadPhases, s.Criteria = startS, endS, endS+1, nil, nil
		if err := s.ApplyScale(0.15); err != nil {
			t.Fatal(err)
		}
		evaluated, _ := evaluateRun(t, config)
		if fraction := float64(evaluated.Summary.SwallowedByteFraction); !(fraction <= maxSwallowedFraction) {
			t.Errorf("the relays swallowed %.4f of the bytes, expected at most %v", fraction, maxSwallowedFraction)
		}
	})
}
