package virtual

import (
	"testing"

	"lirra.example/lirra/internal/testing/seeded"
)

// Light users and colluders confirm data through these relays, which must not void the other users' evidence.
func TestSelectiveDroppersSwallowLittle(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenarios have 475 hosts")
	}
	t.Parallel()
	// The scenarios' own limit of 0.3% applies at a larger scale and to a longer run.
	const startS, endS, maxSwallowedFraction = 15, 30, 0.01
	for _, name := range []string{"drop-bursts", "start-after-bytes"} {
		t.Run(name, func(t *testing.T) {
			seeded.Run(t, 1, func(t *testing.T, seed uint64) {
				config := loadSeededConfig(t, "hostile/"+name, seed)
				s := config.Scenario
				s.Run.MeasureStartS, s.Run.MeasureEndS, s.Run.DrainEndS, s.LoadPhases, s.Criteria = startS, endS, endS+1, nil, nil
				if err := s.ApplyScale(0.1); err != nil {
					t.Fatal(err)
				}
				evaluated, _ := evaluateRun(t, config)
				if fraction := float64(evaluated.Summary.SwallowedByteFraction); !(fraction <= maxSwallowedFraction) {
					t.Errorf("the relays swallowed %.4f of the bytes, expected at most %v", fraction, maxSwallowedFraction)
				}
			})
		})
	}
}
