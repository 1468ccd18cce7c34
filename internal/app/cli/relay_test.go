package cli

import (
	"testing"

	"lirra.example/lirra/internal/app/cmdline"
)

func TestEveryLimitOfARelayAcceptsUnlimited(t *testing.T) {
	command, _, err := cmdline.NewRootCommand(BuildFeatures(nil)).Find([]string{"relay"})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"rate", "data-cap", "max-users"} {
		if err := command.Flags().Set(name, "unlimited"); err != nil {
			t.Error(err)
		}
	}
}
