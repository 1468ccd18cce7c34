// Package knownbug marks a test as expected to fail because of a bug in docs/known-issues.md.
//
// The testing package cannot undo a failure, so the test runs in a child process of the test binary.
// That process also runs the code before the call: do the setup inside the marked function.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// childVariable holds the name of the test that the child process runs.
const childVariable = "KNOWN_BUG_TEST"

// ExpectFailure runs a deterministic test, and fails t unless it fails with output that matches failurePattern.
func ExpectFailure(t *testing.T, bugID, failurePattern string, test func(*testing.T)) {
	t.Helper()
	if hasPassed := runTest(t, bugID, failurePattern, test); hasPassed {
		t.Errorf("the test of %s passes: remove its mark and its known issue", bugID)
	}
}

// AllowFailure is ExpectFailure for a test that depends on timing or on a seed's trace, and may therefore pass.
func AllowFailure(t *testing.T, bugID, failurePattern string, test func(*testing.T)) {
	t.Helper()
	if hasPassed := runTest(t, bugID, failurePattern, test); hasPassed {
		t.Logf("%s did not show in this run", bugID)
	}
}

// runTest fails t after any failure but the expected one. In the child process it calls test and returns false.
func runTest(t *testing.T, bugID, failurePattern string, test func(*testing.T)) (hasPassed bool) {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		test(t)
		return false
	}
	output, err := buildChildCommand(t).CombinedOutput()
	// A failed test exits with 1, and a panic or timeout with 2.
	exitError, hasExited := errors.AsType[*exec.ExitError](err)
	switch quoted := "| " + strings.ReplaceAll(string(output), "\n", "\n| "); {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of %s was skipped:\n%s", bugID, quoted)
	case err == nil:
		return true
	case hasExited && exitError.ExitCode() == 1 && regexp.MustCompile(failurePattern).Match(output) && !strings.Contains(quoted, "WARNING: DATA RACE"):
		t.Logf("expected failure of %s:\n%s", bugID, quoted)
	default:
		t.Errorf("the test of %s ended with %v, expected a failure that matches %q:\n%s", bugID, err, failurePattern, quoted)
	}
	return false
}

func buildChildCommand(t *testing.T) *exec.Cmd {
	namePattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+namePattern, fmt.Sprint("-test.short=", testing.Short()))
	command.Env = append(os.Environ(), childVariable+"="+t.Name())
	return command
}
