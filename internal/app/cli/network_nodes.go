package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/operator"
)

func (n *networkCommands) newNodeCommands() (commands []*cobra.Command) {
	for _, kind := range []struct {
		role        lifecycle.Role
		add, update func(*operator.Network, operator.Node) error
		remove      func(*operator.Network, string) error
	}{
		{lifecycle.RoleGateway, (*operator.Network).AddGateway, (*operator.Network).UpdateGateway, (*operator.Network).RemoveGateway},
		{lifecycle.RoleDirectory, (*operator.Network).AddDirectory, (*operator.Network).UpdateDirectory, (*operator.Network).RemoveDirectory},
	} {
		add := n.newNodeCommand(kind.role, "add-%s NAME --address IP:PORT --key STRING", "Add a %s to the manifest", kind.add)
		requireFlags(add, "address", "key")
		update := n.newNodeCommand(kind.role, "update-%s NAME", "Change a %s's addresses, region or key", kind.update)
		update.MarkFlagsOneRequired("address", "key", "region")
		commands = append(commands, add, update, n.newRemoveCommand(string(kind.role), fmt.Sprintf("Remove a %s from the manifest", kind.role), kind.remove))
	}
	return append(commands, n.newEditCommand("set-carriers DIRECTORY [https://HOST/PATH | dns:ZONE]...", "Replace the ways to a directory for users whose network blocks it", cobra.MinimumNArgs(1),
		func(_ *cobra.Command, network *operator.Network, arguments []string) error {
			return network.SetCarriers(arguments[0], arguments[1:])
		}))
}

func (n *networkCommands) newNodeCommand(role lifecycle.Role, usageFormat, summaryFormat string, edit func(*operator.Network, operator.Node) error) *cobra.Command {
	var node operator.Node
	var region string
	command := n.newEditCommand(fmt.Sprintf(usageFormat, role), fmt.Sprintf(summaryFormat, role), cobra.ExactArgs(1),
		func(command *cobra.Command, network *operator.Network, arguments []string) error {
			if node.Name = arguments[0]; command.Flags().Changed("region") {
				node.Region = &region
			}
			return edit(network, node)
		})
	flags := command.Flags()
	flags.Var(config.NewList(&node.Addresses, "IP:PORT", config.ParseRemoteAddress), "address", "the node's public address; repeat it for IPv4 and IPv6")
	flags.StringVar(&node.PublicKey, "key", "", fmt.Sprintf("the `STRING` that 'lirra %s key' prints on the node's host", role))
	flags.StringVar(&region, "region", "", "`NAME` of the node's region, by which users and their routes select gateways")
	config.RequireExplicit(flags, "region")
	return command
}

func (n *networkCommands) newRemoveCommand(kind, summary string, remove func(*operator.Network, string) error) *cobra.Command {
	return n.newEditCommand("remove-"+kind+" NAME", summary, cobra.ExactArgs(1), func(_ *cobra.Command, network *operator.Network, arguments []string) error {
		return remove(network, arguments[0])
	})
}
