package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/operator"
)

// networkCommands builds the subcommands of `lirra network`.
type networkCommands struct{ stateDirectory string }

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "network",
		Short: "Manage a network's root key, nodes and users",
		Long: `Manage a network's root key, nodes and users.

Each change signs a new manifest in the state directory. Only 'publish' opens a
connection, and it needs no root key, so the state directory can stay offline.`,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{tableAnnotation: "network"},
		// Without RunE, cobra would accept an unknown subcommand.
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	n := &networkCommands{}
	addStateDirectoryFlag(command.PersistentFlags(), &n.stateDirectory, "network", "the root key, the manifest and the user list")
	var region string
	addGateway := n.newAddCommand(daemon.RoleGateway, func(network *operator.Network, node operator.Node) error { return network.AddGateway(node, region) })
	addGateway.Flags().StringVar(&region, "region", "", "`NAME` by which users' routes select the gateway")
	command.AddCommand(
		n.newInitCommand(), addGateway, n.newAddCommand(daemon.RoleDirectory, (*operator.Network).AddDirectory),
		n.newEditCommand("remove-gateway NAME", "Remove a gateway from the manifest", (*operator.Network).RemoveGateway),
		n.newEditCommand("remove-directory NAME", "Remove a directory from the manifest", (*operator.Network).RemoveDirectory),
		n.newEditCommand("revoke NAME", "Revoke a user's invitation", (*operator.Network).RevokeUser),
		n.newInviteCommand(), n.newPublishCommand(), n.newShowCommand(),
	)
	return command
}

func (n *networkCommands) runWithNetwork(action func(*operator.Network) error) error {
	network, err := operator.OpenNetwork(n.stateDirectory)
	if err != nil {
		return err
	}
	defer network.Close()
	return action(network)
}

func (n *networkCommands) newInitCommand() *cobra.Command {
	return &cobra.Command{
		Use: "init", Short: "Create a root key and an empty manifest", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := operator.CreateNetwork(n.stateDirectory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created a network in %s. Back up that directory: its root key cannot be replaced.\n", n.stateDirectory)
			return network.Close()
		},
	}
}

func (n *networkCommands) newEditCommand(usage, summary string, edit func(network *operator.Network, name string) error) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return n.runWithNetwork(func(network *operator.Network) error {
				if err := edit(network, arguments[0]); err != nil {
					return err
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "Signed manifest %d in %s. 'lirra network publish' sends it to running nodes.\n",
					network.GetManifest().Serial, network.GetManifestPath())
				return err
			})
		},
	}
}

func (n *networkCommands) newAddCommand(role daemon.Role, add func(*operator.Network, operator.Node) error) *cobra.Command {
	var node operator.Node
	command := n.newEditCommand(fmt.Sprintf("add-%s NAME --address IP:PORT --key STRING", role), fmt.Sprintf("Add a %s to the manifest", role),
		func(network *operator.Network, name string) error {
			node.Name = name
			return add(network, node)
		})
	command.Flags().Var(config.NewList(&node.Addresses, "IP:PORT", config.ParseRemoteAddress), "address", "the node's public address; repeat it for IPv4 and IPv6")
	command.Flags().StringVar(&node.PublicKey, "key", "", fmt.Sprintf("the `STRING` that 'lirra %s key' prints on the node's host", role))
	for _, name := range []string{"address", "key"} {
		_ = command.MarkFlagRequired(name) // It fails only for an undefined flag.
	}
	return command
}

func (n *networkCommands) newInviteCommand() *cobra.Command {
	return &cobra.Command{
		Use: "invite NAME", Short: "Print a secret invitation for a new user; it works without 'publish'", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return n.runWithNetwork(func(network *operator.Network) error {
				invitation, err := network.InviteUser(arguments[0])
				if err == nil {
					_, err = fmt.Fprintln(command.OutOrStdout(), invitation)
				}
				return err
			})
		},
	}
}
