// Package relayapp defines the relay's command, service and status, without importing another role.
package relayapp

import (
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/volunteer"
)

// Features has only the commands of a volunteer.
var Features = cmdline.Features{
	Hint:          "This build runs only a relay.",
	NewCommands:   func(p *cmdline.Program) []*cobra.Command { return []*cobra.Command{NewCommand(p)} },
	Describers:    map[lifecycle.Role]cmdline.Describer{lifecycle.RoleRelay: Describer},
	IgnoredTables: []string{"sender", "gateway", "directory", "network", "up"},
}

// storedFlags keep their values from the previous start unless they are given again.
var storedFlags = map[string]volunteer.Settings{
	"rate": volunteer.SettingRate, "data-cap": volunteer.SettingDataCap, "data-cap-period": volunteer.SettingDataCapPeriod,
	"max-users": volunteer.SettingMaxSenderCount, "port-mapping": volunteer.SettingPortMapping,
}

// NewCommand returns the command `relay`.
func NewCommand(p *cmdline.Program) *cobra.Command {
	command := &cobra.Command{
		Short: "Run a volunteer relay, which forwards encrypted datagrams to a gateway",
		Long: "Run a volunteer relay, which forwards encrypted datagrams to a gateway.\n\n" +
			"The limits and --port-mapping keep their values from the previous start. To remove a limit, set it to 'unlimited'.",
		Example: `  lirra relay --network lirra-network-2-... --rate 2Mbit --data-cap "50 GB"`,
	}
	settings := &RelayConfig{}
	p.BindNode(command, settings, "[::]:0", "local UDP address; port 0 selects a free port")
	flags := command.Flags()
	flags.StringVar(&settings.Network, "network", "", "the operator's network `STRING`; required for the first start")
	flags.Var(config.NewValue(&settings.RateBytesPerSecond, "RATE", "unlimited", ParseRate), "rate", "limit on the total upload rate, such as 2Mbit")
	flags.Var(config.NewValue(&settings.DataCapBytes, "SIZE", "unlimited", config.ParseSize), "data-cap", "limit on the sent plus received bytes per period, such as 50GB")
	flags.Var(config.NewValue(&settings.DataCapPeriod, "PERIOD", "monthly", volunteer.ParsePeriod), "data-cap-period", "daily or monthly")
	flags.Var(config.NewCountLimit(&settings.MaxSenderCount, relay.MaxSenderLimit), "max-users", "limit on simultaneous users (default: derived from --rate)")
	config.AddBoolean(flags, &settings.EnablePortMapping, "port-mapping", true, "ask the router for a port by PCP, NAT-PMP or UPnP, so that all users can reach the relay")
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		for name, setting := range storedFlags {
			if !flags.Changed(name) {
				settings.InheritedSettings |= setting
			}
		}
		if flags.Changed("data-cap") && settings.DataCapBytes == 0 {
			settings.DataCapBytes = volunteer.NoDataCap
		}
		return run(command, arguments)
	}
	command.AddCommand(
		newRelayControlCommand(p, "pause", "Make the running relay leave the network until 'resume' or a restart", PausePath),
		newRelayControlCommand(p, "resume", "Make the running relay join the network again", ResumePath),
	)
	return command
}

func newRelayControlCommand(p *cmdline.Program, name, summary, path string) *cobra.Command {
	var selector *cmdline.NodeSelector
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			reports, err := selector.FetchReports(command.Context())
			if err != nil {
				return err
			}
			if len(reports) > 1 {
				return fmt.Errorf("found %d relays: select one with --admin or --state-dir", len(reports))
			}
			if _, err := admin.SendRequest(command.Context(), http.MethodPost, reports[0].Admin, path); err != nil {
				return err
			}
			reports, err = selector.FetchReports(command.Context())
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), "Relay state:", reports[0].State)
			}
			return err
		},
	}
	selector = p.NewNodeSelector(command.Flags(), lifecycle.RoleRelay)
	return command
}

// ParseRate parses a relay's rate limit.
func ParseRate(text string) (int64, error) {
	rate, err := config.ParseRate(text)
	if err == nil && rate != 0 && rate < volunteer.MinRateBytesPerSecond {
		err = fmt.Errorf("expected at least %s", config.FormatRate(volunteer.MinRateBytesPerSecond))
	}
	return rate, err
}
