package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lirra.example/lirra/internal/identity"
)

func TestPullNamesTheInvitationsThatAPostdatedRevocationEnds(t *testing.T) {
	initializeNetwork(t)
	stateDirectory := filepath.Join(os.Getenv("HOME"), "network")
	expectOutput(t, "bob,", "alice\nbob\n", "invite", "--from-file", "-")
	if err := os.CopyFS("restored", os.DirFS(stateDirectory)); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"alice", "alice", "bob"} {
		expectOutput(t, "Signed", "", "revoke", name)
	}
	expectOutput(t, "lirra-invitation", "", "invite", "alice", "--reissue", "--state-dir", "restored")
	output := runCommand("", "network", "pull", "--state-dir", "restored", "--manifest", filepath.Join(stateDirectory, identity.ManifestFileName))
	if !strings.Contains(output, `invitation of "alice"`) || strings.Contains(output, "bob") {
		t.Errorf("pull printed %q, expected it to name only alice", output)
	}
}
