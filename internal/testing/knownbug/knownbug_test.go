package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const fixtureVariable = "KNOWN_BUG_FIXTURE"

func TestOnlyTheExpectedFailureIsAccepted(t *testing.T) {
	cases := []struct {
		name            string
		mark            func(*testing.T, string, string, func(*testing.T))
		test            func(*testing.T)
		expectedVerdict string
	}{
		{"expected_failure", ExpectFailure, func(t *testing.T) { t.Fatal("lost 5 bytes") }, "PASS"},
		{"other_failure", ExpectFailure, func(t *testing.T) { t.Fatal("setup error") }, "FAIL"},
		{"panic", ExpectFailure, func(*testing.T) { panic("lost 5 bytes") }, "FAIL"},
		{"success", ExpectFailure, func(*testing.T) {}, "FAIL"},
		{"skip", ExpectFailure, func(t *testing.T) { t.SkipNow() }, "SKIP"},
		{"allowed_failure", AllowFailure, func(t *testing.T) { t.Fatal("lost 5 bytes") }, "PASS"},
		{"allowed_success", AllowFailure, func(*testing.T) {}, "PASS"},
		{"other_than_allowed_failure", AllowFailure, func(t *testing.T) { t.Fatal("setup error") }, "FAIL"},
	}
	if os.Getenv(fixtureVariable) != "" {
		for _, c := range cases {
			t.Run(c.name, func(t *testing.T) { c.mark(t, "example-1", `lost \d+ bytes`, c.test) })
		}
		return
	}
	command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), fixtureVariable+"=1")
	output, _ := command.CombinedOutput() // Some cases must fail.
	for _, c := range cases {
		if expected := "\n    --- " + c.expectedVerdict + ": " + t.Name() + "/" + c.name + " "; !strings.Contains(string(output), expected) {
			t.Errorf("expected %q in:\n%s", expected, output)
		}
	}
}
