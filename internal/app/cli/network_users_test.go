package cli

import (
	"errors"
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
	command.SetIn(strings.NewReader("carol\nbob\n"))
	command.SetOut(new(strings.Builder))
	command.SetErr(&notices)
	if err := command.Execute(); err != nil || !strings.Contains(notices.String(), `"carol" had no invitation`) || strings.Contains(notices.String(), `"bob"`) {
		t.Errorf("the notices are %q with error %v, expected one for carol only", notices.String(), err)
	}
}

func TestReissueRefusesAnotherSpellingOfARecordedName(t *testing.T) {
	initializeNetwork(t)
	expectOutput(t, "lirra-invitation", "", "invite", "alice")
	expectOutput(t, `error: no user has the name "Alice", but "alice"`, "", "invite", "Alice", "--reissue")
	expectOutput(t, "lirra-invitation", "", "invite", "Alice")
	expectOutput(t, "lirra-invitation", "", "invite", "Alice", "--reissue")
}

func TestInviteRefusesAHeaderRow(t *testing.T) {
	initializeNetwork(t)
	for _, header := range []string{"Name", `"Full name"`, "username", "E-mail address", "Names:"} {
		expectOutput(t, "looks like a header", header+"\nalice\n", "invite", "--from-file", "-")
	}
	expectOutput(t, "alice,", "# Name\nalice\nname\n", "invite", "--from-file", "-")
}

func TestRevokeNamesAFormat1UserWhoseKeyIsAbsent(t *testing.T) {
	stateDirectory := t.TempDir()
	if err := os.CopyFS(stateDirectory, os.DirFS("../operator/testdata/v1/network")); err != nil {
		t.Fatal(err)
	}
	for _, hasRootKey := range []bool{true, false} {
		var notices strings.Builder
		command := newNetworkCommand()
		command.SetArgs([]string{"revoke", "alice", "--state-dir", stateDirectory})
		command.SetOut(new(strings.Builder))
		command.SetErr(&notices)
		err := errors.Join(command.Execute(), os.RemoveAll(filepath.Join(stateDirectory, "root.key")))
		if err != nil || strings.Contains(notices.String(), "stays valid") == hasRootKey || strings.Contains(notices.String(), "revoked too") {
			t.Errorf("with the root key: %t, the notices are %q with error %v", hasRootKey, notices.String(), err)
		}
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
