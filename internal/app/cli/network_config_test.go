package cli

import (
	"os"
	"strings"
	"testing"

	"lirra.example/lirra/internal/app/config"
)

func TestConfigurationFileSetsTheFlagOfASubcommand(t *testing.T) {
	initializeNetwork(t)
	if err := os.WriteFile("lirra.toml", []byte("[network]\nexpires = \"2999-01-31\"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	expectOutput(t, "lirra-invitation", "", "invite", "alice", "--config", "lirra.toml")
	expectOutput(t, "2999-01-31", "", "show", "--json", "--config", "lirra.toml")
}

func TestEnvironmentCannotForceAPublication(t *testing.T) {
	t.Setenv("LIRRA_FORCE", "true")
	flags := new(networkCommands).newPublishCommand().Flags()
	if err := config.ApplyEnvironment(flags); err != nil || flags.Changed("force") {
		t.Errorf("LIRRA_FORCE set --force: %t, with error %v", flags.Changed("force"), err)
	}
}

func TestConfigurationFileRefusesKeysThatASubcommandIgnores(t *testing.T) {
	initializeNetwork(t)
	for _, line := range []string{`region = "europe"`, `manifest = "copy.json"`, "restore = true", "force = true"} {
		if err := os.WriteFile("lirra.toml", []byte("[network]\n"+line), 0o600); err != nil {
			t.Fatal(err)
		}
		expectOutput(t, "unknown key", "", "update-gateway", "g", "--address", "192.0.2.3:1", "--config", "lirra.toml")
	}
}

func TestRegionOfASenderDoesNotReachAnAddedGateway(t *testing.T) {
	initializeNetwork(t)
	if err := os.WriteFile("lirra.toml", []byte(`region = "asia"`), 0o600); err != nil {
		t.Fatal(err)
	}
	expectOutput(t, "Signed", "", "add-gateway", "added", "--address", "192.0.2.3:1", "--config", "lirra.toml", "--key", runCommand("", "gateway", "key", "--state-dir", "added"))
	if output := runCommand("", "network", "show", "--json"); strings.Contains(output, `"asia"`) {
		t.Errorf("the added gateway has the region of the file: %s", output)
	}
}
