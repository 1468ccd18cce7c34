package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/sender"
)

func TestEveryFlagIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	cmdline.VisitCommands(cmdline.NewRootCommand(BuildFeatures(nil)), func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.Contains(string(page), "`--"+flag.Name+"`") {
				t.Errorf("docs/configuration.md lacks --%s of %s", flag.Name, command.CommandPath())
			}
		})
	})
}

func TestExampleFileIsValidForEveryCommand(t *testing.T) {
	root := cmdline.NewRootCommand(BuildFeatures(nil))
	_ = root.PersistentFlags().Set("config", "../../../deploy/lirra.toml")
	cmdline.VisitCommands(root, func(command *cobra.Command) {
		if err := root.PersistentPreRunE(command, nil); fmt.Sprint(err) != fmt.Sprint(command.ValidateRequiredFlags()) {
			t.Errorf("%s: %v", command.CommandPath(), err)
		}
		if flag := command.Flags().Lookup("data-cap"); flag != nil && flag.Value.String() != "100 GB" {
			t.Errorf("--data-cap is %q, expected the file's value", flag.Value)
		}
	})
}

func TestParseRoute(t *testing.T) {
	for _, text := range []string{"example.com=eu", "*.example.com = eu", ".example.com.=eu"} {
		if route, err := sender.ParseRoute(text); err != nil || route != (sender.Route{Domain: "example.com", Region: "eu"}) {
			t.Errorf("%q gave %+v, %v", text, route, err)
		}
	}
	for _, text := range []string{"example.com", "=eu", "*=eu", "https://example.com=eu"} {
		if route, err := sender.ParseRoute(text); err == nil {
			t.Errorf("%q gave %+v, expected an error", text, route)
		}
	}
}

func TestUsageErrorsNameTheCauseButNoSecret(t *testing.T) {
	const secret = "SecretSecretSecret"
	const invitation = "lirra-invitation-1-" + secret
	for commandLine, expected := range map[string]string{
		invitation:                      "unknown command",
		invitation + "\n" + secret:      "unknown command",
		"sender " + invitation:          "--invitation",
		"sender --listen " + invitation: "IP:PORT",
		"sender --listen socks5://user:" + secret + "@127.0.0.1:1080": "IP:PORT",
		"connect " + invitation:                     "missing port",
		"up --password my " + secret:                "quote",
		"sender -password=" + secret:                "shorthand",
		"sender --password a --password " + secret:  "--password takes one value",
		"relay --rate 1Mbit --rate 2Mbit":           "--rate takes one value",
		"--log-level warn status --log-level debug": "--log-level takes one value",
		"gateway key --state-dir a --state-dir b":   "--state-dir takes one value",
	} {
		root := cmdline.NewRootCommand(BuildFeatures(nil))
		root.SetArgs(strings.Split(commandLine, " "))
		if message := cmdline.RedactSecrets(fmt.Sprint(root.Execute())); !strings.Contains(message, expected) || strings.Contains(message, secret) {
			t.Errorf("%q gave %q, expected %q", commandLine, message, expected)
		}
	}
}

func TestForwardWithoutHostUsesLoopback(t *testing.T) {
	for _, text := range []string{"5432=db:5432", ":5432=db:5432"} {
		if forward, err := parseForward(text); err != nil || forward.Address.String() != "127.0.0.1:5432" {
			t.Errorf("%q gave %+v, %v", text, forward, err)
		}
	}
}
