// Package cli defines the commands of the complete lirra program: their flags and their output.
package cli

import (
	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/relayapp"
	"lirra.example/lirra/internal/gateway"
)

// BuildFeatures returns the commands of all roles. handler, which may be nil, becomes gateway.Config.HandleUnknownMessage.
func BuildFeatures(handler gateway.MessageHandler) cmdline.Features {
	return cmdline.Features{
		Hint: "Run 'lirra up' to try a whole network on this machine.",
		NewCommands: func(p *cmdline.Program) []*cobra.Command {
			return []*cobra.Command{
				newUpCommand(p), newSenderCommand(p), newConnectCommand(p), newServiceCommand(p), newSupervisorCommand(), relayapp.NewCommand(p), newJoinCommand(p),
				newGatewayCommand(p, handler), newDirectoryCommand(p), newNetworkCommand(), newQRCommand(),
			}
		},
		Describers: describers, ListClusterNodes: listClusterNodes,
	}
}
