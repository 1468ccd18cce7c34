package cli

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity"
)

const minFlowLogRetention = time.Minute

var commentPattern = regexp.MustCompile(`\s+#.*`)

func (n *networkCommands) newPolicyCommands() []*cobra.Command {
	const banEntry, denyEntry = "relay ID, address or prefix", "domain, address, prefix or port"
	return []*cobra.Command{
		n.newRestrictionCommand("ban", "Keep relays out of the network", banEntry, operator.ParseBan, false),
		n.newRestrictionCommand("unban", "Reverse 'ban'", banEntry, operator.ParseBan, true),
		n.newRestrictionCommand("deny", "End and refuse the flows to destinations", denyEntry, operator.ParseDenial, false),
		n.newRestrictionCommand("undeny", "Reverse 'deny'", denyEntry, operator.ParseDenial, true),
		n.newEditCommand("set-flow-log {RETENTION | off}", "Make gateways log who connects where for a time such as 7d; users' status says so", cobra.ExactArgs(1), setFlowLog),
		n.newSetReleaseCommand(),
	}
}

func (n *networkCommands) newRestrictionCommand(name, summary, entryName string, parse func(*identity.Restrictions, string) error, removes bool) *cobra.Command {
	var entries identity.Restrictions
	command := n.newEditCommand(name+" {ENTRY... | --from-file FILE}", summary+", by "+entryName, checkEntryArguments,
		func(_ *cobra.Command, network *operator.Network, _ []string) error {
			return network.EditRestrictions(entries, removes)
		})
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		_, err := readEntries(command, arguments, func(entry string) error {
			if len(arguments) == 0 && strings.HasPrefix(entry, "#") {
				return nil
			}
			return parse(&entries, commentPattern.ReplaceAllString(entry, ""))
		})
		return err
	}
	addEntryFileFlag(command, entryName)
	return command
}

// setFlowLog enables the log with which an operator answers abuse reports. It is off by default because it
// records users' destinations; turn it on only where such reports must be answered (journal/operator-tools.md).
func setFlowLog(_ *cobra.Command, network *operator.Network, arguments []string) (err error) {
	var retention time.Duration
	if !strings.EqualFold(arguments[0], "off") {
		if retention, err = parseLongDuration(arguments[0]); err != nil || retention < minFlowLogRetention {
			return fmt.Errorf("invalid retention %q: expected off, or at least %v in minutes, hours or days, such as 90min, 12h or 7d", arguments[0], minFlowLogRetention)
		}
	}
	return network.UpdateManifest(func(manifest *identity.Manifest) error {
		manifest.FlowLogRetention = retention
		return nil
	})
}

func (n *networkCommands) newSetReleaseCommand() *cobra.Command {
	var required, available string
	command := n.newEditCommand("set-release {sender | relay}", "Tell users or volunteers in their status that a newer version exists", cobra.ExactArgs(1),
		func(command *cobra.Command, network *operator.Network, arguments []string) error {
			return network.UpdateManifest(func(manifest *identity.Manifest) error {
				release := map[lifecycle.Role]*identity.Release{lifecycle.RoleSender: &manifest.SenderRelease, lifecycle.RoleRelay: &manifest.RelayRelease}[lifecycle.Role(arguments[0])]
				if release == nil {
					return fmt.Errorf("invalid role %q: expected sender or relay", arguments[0])
				}
				if command.Flags().Changed("required") {
					release.Required = required
				}
				if command.Flags().Changed("available") {
					release.Available = available
				}
				return nil
			})
		})
	command.Flags().Var(config.NewValue(&required, "VERSION", "", identity.ParseReleaseVersion), "required", "the oldest version that the network will keep serving, or none")
	command.Flags().Var(config.NewValue(&available, "VERSION", "", identity.ParseReleaseVersion), "available", "the newest version, or none")
	command.MarkFlagsOneRequired("required", "available")
	return command
}
