package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/operator"
)

// networkCommands builds the subcommands of `lirra network`.
type networkCommands struct{ stateDirectory string }

// networkAction is the body of a command that needs the operator's state directory.
type networkAction func(command *cobra.Command, network *operator.Network, arguments []string) error

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "network",
		Short: "Manage a network's keys, nodes, users and policy",
		Long: `Manage a network's keys, nodes, users and policy.

Each change is signed and stored in the state directory's manifest.json, and takes effect
with 'publish'. That needs no key, so the state directory can stay offline.`,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{cmdline.TableAnnotation: "network"},
		// Without RunE, cobra would accept an unknown subcommand.
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	n := &networkCommands{}
	cmdline.AddStateDirectoryFlag(command.PersistentFlags(), &n.stateDirectory, "network", "the keys, the manifest and the user list")
	command.AddCommand(n.newInitCommand(), n.newPublishCommand(), n.newPullCommand(), n.newShowCommand(), n.newInviteCommand(), n.newRevokeCommand())
	command.AddCommand(slices.Concat(n.newNodeCommands(), n.newKeyCommands(), n.newPolicyCommands(), n.newReportCommands())...)
	return command
}

// newCommand returns a command whose action only reads the state directory, and so takes no lock.
func (n *networkCommands) newCommand(usage, summary string, checkArguments cobra.PositionalArgs, action networkAction) *cobra.Command {
	return &cobra.Command{Use: usage, Short: summary, Args: checkArguments, RunE: func(command *cobra.Command, arguments []string) error {
		network, err := operator.ReadNetwork(n.stateDirectory)
		if err != nil {
			return err
		}
		return action(command, network, arguments)
	}}
}

// restoreStopSignals lets a stop signal end the process, and fails if one has arrived. The state directory survives that at any point.
// A command that caught the signal would sign its change, and take the death of its input's producer for the end of the list.
func restoreStopSignals(command *cobra.Command) error {
	signal.Reset(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	return context.Cause(command.Context())
}

// editNetwork runs edit while the state directory is locked, and returns the closed network. edit must not read
// input or write output: the other end of a pipe may be a pager, or a command that waits for the lock.
func (n *networkCommands) editNetwork(command *cobra.Command, edit func(*operator.Network) error) (*operator.Network, error) {
	if err := restoreStopSignals(command); err != nil {
		return nil, err
	}
	network, err := operator.OpenNetwork(n.stateDirectory)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	return network, edit(network)
}

// newEditCommand returns a command that signs a change through editNetwork. Its PreRunE may read input.
func (n *networkCommands) newEditCommand(usage, summary string, checkArguments cobra.PositionalArgs, edit networkAction) *cobra.Command {
	return &cobra.Command{Use: usage, Short: summary, Args: checkArguments, RunE: func(command *cobra.Command, arguments []string) error {
		network, err := n.editNetwork(command, func(network *operator.Network) error { return edit(command, network, arguments) })
		if err != nil {
			return err
		}
		return writeChangeNotice(command.OutOrStdout(), network)
	}}
}

func writeChangeNotice(output io.Writer, network *operator.Network) error {
	_, err := fmt.Fprintf(output, "Signed manifest %d in %s. 'lirra network publish' sends it to running nodes.\n", network.GetManifest().GetLatestSerial(), network.GetManifestPath())
	return err
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		_ = command.MarkFlagRequired(name) // It fails only for an undefined flag.
	}
}

func (n *networkCommands) newInitCommand() *cobra.Command {
	return &cobra.Command{
		Use: "init", Short: "Create the network's keys and an empty manifest", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := operator.CreateNetwork(n.stateDirectory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created a network in %s. Back up that directory.\n%s\n", n.stateDirectory, successorAdvice)
			return network.Close()
		},
	}
}
