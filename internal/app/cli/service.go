package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lirra.example/lirra/internal/app/autostart"
	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/relayapp"
	"lirra.example/lirra/internal/identity"
)

// serviceAction receives the role's own RunE as runNode.
type serviceAction func(command *cobra.Command, service autostart.Service, runNode func(*cobra.Command, []string) error) error

func newServiceCommand(p *cmdline.Program) *cobra.Command {
	command := newGroupCommand("service", "Run a relay or sender in the background, from every boot or login")
	command.Example = "  lirra service install relay --network lirra-network-2-... --rate 2Mbit\n  lirra service uninstall relay"
	run := newServiceActionCommand(p, "run", "Run under the service manager", runService)
	run.Hidden = true
	command.AddCommand(run,
		newServiceActionCommand(p, "install", "Install and start the service, with the role's usual flags", installService),
		newServiceActionCommand(p, "uninstall", "Stop and remove the service, but keep its state", uninstallService))
	return command
}

// newGroupCommand returns a command that fails unless a subcommand follows.
func newGroupCommand(name, summary string) *cobra.Command {
	return &cobra.Command{Use: name, Short: summary, Run: func(*cobra.Command, []string) {}, Args: func(command *cobra.Command, _ []string) error {
		var names []string
		for _, child := range command.Commands() {
			if !child.Hidden {
				names = append(names, child.Name())
			}
		}
		return errors.New("expected " + strings.Join(names, " or "))
	}}
}

func newServiceActionCommand(p *cmdline.Program, name, summary string, action serviceAction) *cobra.Command {
	group := newGroupCommand(name, summary)
	for _, command := range []*cobra.Command{relayapp.NewCommand(p), newSenderCommand(p)} {
		runNode := command.RunE
		command.RemoveCommand(command.Commands()...)
		command.Short, command.Long, command.Example = summary, "", ""
		command.RunE = func(*cobra.Command, []string) error {
			service, err := autostart.LocateService(lifecycle.Role(command.Name()))
			if err != nil {
				return err
			}
			return action(command, service, runNode)
		}
		group.AddCommand(command)
	}
	return group
}

// checkServiceSettings reports the mistakes with which the service would fail at every start.
func checkServiceSettings(flags *pflag.FlagSet, service autostart.Service) (err error) {
	switch getText := func(name string) string { return flags.Lookup(name).Value.String() }; {
	case flags.Changed("state-dir") && getText("state-dir") != service.StateDirectory:
		err = fmt.Errorf("--state-dir does not apply: the service uses %s", service.StateDirectory)
	case service.UsesTUN && (!service.IsSystemWide || runtime.GOOS != "linux"):
		err = errors.New("--tun needs Linux and root")
	case service.Role == lifecycle.RoleSender:
		_, err = identity.ParseInvitation(getText("invitation"))
	default:
		_, err = identity.ParseNetwork(getText("network"))
	}
	return err
}

func installService(command *cobra.Command, service autostart.Service, _ func(*cobra.Command, []string) error) error {
	service.UsesTUN = config.IsEnabled(command.Flags(), "tun")
	settings, err := config.EncodeSettings(command.Flags(), string(service.Role), "config", "state-dir")
	if err := errors.Join(err, checkServiceSettings(command.Flags(), service)); err != nil {
		return err
	}
	if err := service.Install(settings); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Started the service %s with the settings in %s.\n'lirra status %s' shows its state.\n", service.GetName(), service.ConfigPath, service.Role)
	return err
}

func uninstallService(command *cobra.Command, service autostart.Service, _ func(*cobra.Command, []string) error) error {
	if err := service.Uninstall(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "Removed the service %s. Its state remains in %s.\n", service.GetName(), service.StateDirectory)
	return err
}

func runService(command *cobra.Command, service autostart.Service, runNode func(*cobra.Command, []string) error) error {
	return service.Run(command.Context(), func(ctx context.Context) error {
		command.SetContext(ctx)
		return runNode(command, nil)
	})
}
