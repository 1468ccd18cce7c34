package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMonthsAreNotReadAsMinutes(t *testing.T) {
	initializeNetwork(t)
	for _, duration := range []string{"1M", " 6 M ", "1.5M"} {
		expectOutput(t, "error: invalid retention", "", "set-flow-log", duration)
		expectOutput(t, "expected a positive duration", "", "invite", "alice", "--expires", duration)
	}
	for _, duration := range []string{"90m", "90 MIN", "1H30M", "30D"} {
		expectOutput(t, "Signed", "", "set-flow-log", duration)
	}
}

func TestReissueNamesUsersWithoutARecord(t *testing.T) {
	initializeNetwork(t)
	expectOutput(t, "bob,", "alice\nbob\n", "invite", "--from-file", "-")
	var notices strings.Builder
	command := newNetworkCommand()
	command.SetArgs([]string{"invite", "--reissue", "--from-file", "-", "--state-dir", filepath.Join(os.Getenv("HOME"), "network")})
	command.SetIn(strings.NewReader("Alice\nbob\n"))
	command.SetOut(new(strings.Builder))
	command.SetErr(&notices)
	if err := command.Execute(); err != nil || !strings.Contains(notices.String(), `"Alice" had no invitation`) || strings.Contains(notices.String(), `"bob"`) {
		t.Errorf("the notices are %q with error %v, expected one for Alice only", notices.String(), err)
	}
}

func TestRemovedIssuerNeedsTheRestoreFlag(t *testing.T) {
	initializeNetwork(t)
	addition := []string{"add-issuer", "sign-up", "--key", runCommand("", "network", "issuer-key")}
	expectOutput(t, "Signed", "", addition...)
	expectOutput(t, "Signed", "", "remove-issuer", "sign-up")
	expectOutput(t, "error: this key was removed", "", addition...)
	expectOutput(t, "Signed", "", append(addition, "--restore")...)
}
