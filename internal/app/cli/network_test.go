package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/identity"
)

// runCommand returns the output of a command, or its error.
func runCommand(input string, arguments ...string) string {
	var output strings.Builder
	root := cmdline.NewRootCommand(BuildFeatures(nil))
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	if err := root.Execute(); err != nil {
		return fmt.Sprint("error: ", err)
	}
	return output.String()
}

func expectOutput(t *testing.T, expected, input string, arguments ...string) {
	t.Helper()
	if output := strings.Join(strings.Fields(runCommand(input, append([]string{"network"}, arguments...)...)), " "); !strings.Contains(output, expected) {
		t.Errorf("%q gave %q, expected %q", arguments, output, expected)
	}
}

// initializeNetwork creates one in ~/network, with the gateway g in the region eu.
func initializeNetwork(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("HOME", t.TempDir())
	t.Setenv("LIRRA_STATE_DIR", "~/network")
	t.Setenv("LIRRA_ENTRY_RELAYS", "false") // The directory's address is only an example.
	expectOutput(t, "Created", "", "init")
	expectOutput(t, "Signed", "", "add-directory", "d", "--address", "192.0.2.1:1", "--key", runCommand("", "directory", "key", "--state-dir", "d"))
	expectOutput(t, "Signed", "", "add-gateway", "g", "--address", "192.0.2.2:1", "--region", "eu", "--key", runCommand("", "gateway", "key", "--state-dir", "g"))
}

func TestSettingsAreNeitherLostNorMisapplied(t *testing.T) {
	initializeNetwork(t)
	if _, err := os.Stat(filepath.Join(os.Getenv("HOME"), "network", identity.ManifestFileName)); err != nil {
		t.Errorf("~ was not expanded: %v", err)
	}
	t.Setenv("LIRRA_REGION", "us")
	expectOutput(t, "Signed", "", "update-gateway", "g", "--address", "192.0.2.3:1")
	expectOutput(t, "eu 192.0.2.3:1", "", "show")
	expectOutput(t, "without a comma", "", "update-gateway", "g", "--region", "eu,us")
	t.Setenv("LIRRA_LOGLEVEL", "warn")
	expectOutput(t, "its name is LIRRA_LOG_LEVEL", "", "show")
}

func TestListsAreReadAsPeopleSaveThem(t *testing.T) {
	initializeNetwork(t)
	expectOutput(t, `"Doe, José",lirra-invitation-`, "\"Doe, José\"\r\nعلی\u200cرضا\r\n", "invite", "--from-file", "-")
	expectOutput(t, "already has an invitation", "", "invite", "Doe, Jose\u0301")
	expectOutput(t, "Signed", "", "revoke", "Doe,\u00a0Jose\u0301")
	expectOutput(t, "Signed", "# Reported\nBücher.example\t# spam\n::ffff:192.0.2.0/120\n", "deny", "--from-file", "-")
	expectOutput(t, "Denied domain xn--bcher-kva.example Denied prefix 192.0.2.0/24", "", "show")
}
