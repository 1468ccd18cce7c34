package cli

import (
	"net/netip"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
)

var defaultAdminAddresses = map[daemon.Role]string{
	daemon.RoleSender:    "127.0.0.1:7480",
	daemon.RoleRelay:     "127.0.0.1:7481",
	daemon.RoleGateway:   "127.0.0.1:7482",
	daemon.RoleDirectory: "127.0.0.1:7483",
}

func newAddressValue(target *netip.AddrPort, defaultText string) pflag.Value {
	return config.NewValue(target, "IP:PORT", defaultText, config.ParseListenAddress)
}

// bindNode makes command run a node of role, and adds the flags that all roles share.
func (p *program) bindNode(command *cobra.Command, role daemon.RoleConfig, defaultListenAddress, listenUsage string) *daemon.NodeConfig {
	node := &daemon.NodeConfig{Version: p.version}
	command.Use, command.Args = string(role.GetRole()), cobra.NoArgs
	command.Annotations = map[string]string{tableAnnotation: command.Use}
	command.RunE = func(command *cobra.Command, _ []string) error {
		node.Logger = p.newLogger(command)
		return daemon.Run(command.Context(), *node, role)
	}
	addStateDirectoryFlag(command.PersistentFlags(), &node.StateDirectory, command.Use, "the node's durable state")
	command.Flags().Var(newAddressValue(&node.ListenAddress, defaultListenAddress), "listen", listenUsage)
	command.Flags().Var(newAddressValue(&node.AdminAddress, defaultAdminAddresses[role.GetRole()]), "admin", "HTTP address for status, metrics and health checks; it has no authentication")
	command.Flags().Var(config.NewList(&node.AdminHostNames, "NAME,...", config.ParseHostName), "admin-host", "public DNS names under which clients may address the admin port")
	return node
}
