package cmdline

import (
	"net/netip"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
)

var defaultAdminAddresses = map[lifecycle.Role]string{
	lifecycle.RoleSender:    "127.0.0.1:7480",
	lifecycle.RoleRelay:     "127.0.0.1:7481",
	lifecycle.RoleGateway:   "127.0.0.1:7482",
	lifecycle.RoleDirectory: "127.0.0.1:7483",
}

// NewAddressValue returns a flag value for a local address.
func NewAddressValue(target *netip.AddrPort, defaultText string) pflag.Value {
	return config.NewValue(target, "IP:PORT", defaultText, config.ParseListenAddress)
}

// BindNode makes command run a node of role, and adds the flags that all roles share.
func (p *Program) BindNode(command *cobra.Command, role lifecycle.RoleConfig, defaultListenAddress, listenUsage string) *lifecycle.NodeConfig {
	node := &lifecycle.NodeConfig{Version: p.version}
	command.Use, command.Args = string(role.GetRole()), cobra.NoArgs
	command.Annotations = map[string]string{TableAnnotation: command.Use}
	command.RunE = func(command *cobra.Command, _ []string) error {
		node.Logger = p.NewLogger(command)
		return lifecycle.Run(command.Context(), *node, role)
	}
	AddStateDirectoryFlag(command.PersistentFlags(), &node.StateDirectory, command.Use, "the node's durable state")
	command.Flags().Var(NewAddressValue(&node.ListenAddress, defaultListenAddress), "listen", listenUsage)
	command.Flags().Var(NewAddressValue(&node.AdminAddress, defaultAdminAddresses[role.GetRole()]), "admin", "HTTP address for status, metrics and health checks; it has no authentication")
	command.Flags().Var(config.NewList(&node.AdminHostNames, "NAME,...", config.ParseHostName), "admin-host", "public DNS names under which clients may address the admin port")
	return node
}
