package cli

import (
	"os"
	"testing"
)

func TestConfigurationFileSetsTheFlagOfASubcommand(t *testing.T) {
	initializeNetwork(t)
	if err := os.WriteFile("lirra.toml", []byte("[network]\nexpires = \"2999-01-31\"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	expectOutput(t, "lirra-invitation", "", "invite", "alice", "--config", "lirra.toml")
	expectOutput(t, "2999-01-31", "", "show", "--json", "--config", "lirra.toml")
}
