package seeded

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const fixtureVariable = "SEEDED_FIXTURE"

// failAt returns a test that fails with message on the seeds that isFailing selects.
func failAt(message string, isFailing func(seed uint64) bool) func(*testing.T, uint64) {
	return func(t *testing.T, seed uint64) {
		if isFailing(seed) {
			t.Fatal(message)
		}
	}
}

func TestVerdictsOfRun(t *testing.T) {
	const knownMessage = "lost 5 bytes"
	isSecond, isAny := func(seed uint64) bool { return seed == 1 }, func(uint64) bool { return true }
	isOneOfTwenty := func(seed uint64) bool { return seed%20 == 1 }
	clean, buggy := Counts{SeedCount: 1000}, Counts{SeedCount: 1000, KnownCount: 1000}
	cases := []struct {
		name            string
		recorded        Counts
		test            func(*testing.T, uint64)
		expectedVerdict string
	}{
		{"single_failure", clean, failAt("late", isSecond), "PASS"},
		{"rise", clean, failAt("late", isOneOfTwenty), "FAIL"},
		{"recorded_rate", Counts{SeedCount: 1000, OtherCount: 50}, failAt("late", isOneOfTwenty), "PASS"},
		{"unrecorded_failure", Counts{}, failAt("late", isSecond), "FAIL"},
		{"unrecorded_success", Counts{}, func(*testing.T, uint64) {}, "PASS"},
		{"known_bug", buggy, failAt(knownMessage, isAny), "PASS"},
		{"rise_of_known_bug", clean, failAt(knownMessage, isOneOfTwenty), "FAIL"},
		{"rise_beside_known_bug", buggy, failAt("late", isOneOfTwenty), "FAIL"},
		{"unsafe_beside_known_bug", buggy, failAt(SafetyViolation+": "+knownMessage, isSecond), "FAIL"},
		{"unsafe_in_confirmation", clean, func(t *testing.T, seed uint64) {
			failAt("late", isSecond)(t, seed)
			failAt(SafetyViolation, func(seed uint64) bool { return seed == confirmationSeed })(t, seed)
		}, "FAIL"},
		{"panic", buggy, func(_ *testing.T, seed uint64) {
			if isSecond(seed) {
				panic(knownMessage)
			}
		}, "FAIL"},
		{"panic_after_the_last_seed", buggy, failAt(knownMessage, isAny), "FAIL"},
		{"new_failure_beside_a_tiny_record", Counts{SeedCount: 2, KnownCount: 2}, failAt("late", isAny), "FAIL"},
		{"rise_above_a_small_record", Counts{SeedCount: 30}, failAt("late", func(seed uint64) bool { return seed%4 == 1 }), "FAIL"},
		{"exit", buggy, func(*testing.T, uint64) { os.Exit(1) }, "FAIL"},
	}
	if os.Getenv(fixtureVariable) != "" {
		MarkKnownBug(t, "example-1", `lost \d+ bytes`)
		for _, c := range cases {
			t.Run(c.name, func(t *testing.T) {
				if Run(t, 4, c.test); c.name == "panic_after_the_last_seed" && os.Getenv(caseVariable) != "" {
					panic(knownMessage)
				}
			})
		}
		return
	}
	baseline, directory := Baseline{}, t.TempDir()
	for _, c := range cases {
		if c.recorded.SeedCount > 0 {
			baseline[t.Name()+"/"+c.name] = Record{c.recorded, time.Millisecond}
		}
	}
	if err := baseline.Save(filepath.Join(directory, BaselinePath)); err != nil {
		t.Fatal(err)
	}
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	command := exec.Command(executable, "-test.v", "-test.run=^"+t.Name()+"$")
	command.Dir, command.Env = directory, append(os.Environ(), fixtureVariable+"=1")
	output, _ := command.CombinedOutput() // Some cases must fail.
	for _, c := range cases {
		if expected := "\n    --- " + c.expectedVerdict + ": " + t.Name() + "/" + c.name + " "; !strings.Contains(string(output), expected) {
			t.Errorf("expected %q in:\n%s", expected, output)
		}
	}
}
