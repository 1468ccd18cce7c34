package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lirra.example/lirra/internal/sender"
)

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		visitCommands(child, visit)
	}
}

func TestEveryFlagIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	visitCommands(new(program).newRootCommand(), func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.Contains(string(page), "`--"+flag.Name+"`") {
				t.Errorf("docs/configuration.md lacks --%s of %s", flag.Name, command.CommandPath())
			}
		})
	})
}

func TestExampleFileIsValidForEveryCommand(t *testing.T) {
	p := new(program)
	root := p.newRootCommand()
	p.configPath = "../../../deploy/lirra.toml"
	visitCommands(root, func(command *cobra.Command) {
		if err := p.applySettings(command); err != nil {
			t.Errorf("%s: %v", command.CommandPath(), err)
		}
		if flag := command.Flags().Lookup("data-cap"); flag != nil && flag.Value.String() != "100 GB" {
			t.Errorf("--data-cap is %q, expected the file's value", flag.Value)
		}
	})
}

func TestParseRoute(t *testing.T) {
	for _, text := range []string{"example.com=eu", "*.example.com = eu", ".example.com.=eu"} {
		if route, err := parseRoute(text); err != nil || route != (sender.Route{Domain: "example.com", Region: "eu"}) {
			t.Errorf("%q gave %+v, %v", text, route, err)
		}
	}
	for _, text := range []string{"example.com", "=eu", "*=eu", "https://example.com=eu"} {
		if route, err := parseRoute(text); err == nil {
			t.Errorf("%q gave %+v, expected an error", text, route)
		}
	}
}
