package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/supervisor"
)

// superviseGateway makes command run the gateway in a child process, which it replaces after a crash or for an upgrade.
func superviseGateway(p *cmdline.Program, command *cobra.Command, node *lifecycle.NodeConfig, settings *daemon.GatewayConfig) {
	command.RunE = func(command *cobra.Command, _ []string) error {
		node.Logger = p.NewLogger(command)
		err := supervisor.Run(command.Context(), node.Logger, p.GetConfigPath(), func(ctx context.Context, inheritance *supervisor.Inheritance) error {
			if settings.Inheritance = inheritance; inheritance != nil {
				node.MainPID = inheritance.MainPID
				node.Supervision = lifecycle.Supervision{ServingPID: os.Getpid(), UpgradeAddress: inheritance.UpgradeAddress, CrashCount: inheritance.CrashCount}
			}
			return lifecycle.Run(ctx, *node, settings)
		})
		if errors.Is(err, supervisor.ErrReported) {
			return cmdline.ErrSilent
		}
		return err
	}
}

func newUpgradeCommand(node *lifecycle.NodeConfig) *cobra.Command {
	return &cobra.Command{
		Use: "upgrade", Short: "Switch the running gateway to the installed program, and keep its TCP flows", Args: cobra.NoArgs,
		Long: `Switch the running gateway to the installed program, and keep its TCP flows.

Install the new program at the path from which the gateway was started. It gets the same
command line, and reads the configuration file again. If it fails to start, the previous
program continues.`,
		Example: "  sudo lirra gateway upgrade --state-dir /var/lib/lirra/gateway",
		RunE: func(command *cobra.Command, _ []string) error {
			info, err := lifecycle.ReadProcessInfo(node.StateDirectory)
			if err != nil {
				return err
			} else if info.UpgradeAddress == "" {
				return fmt.Errorf("process %d is no gateway that can be upgraded in place; stop it with SIGTERM and start it again", info.PID)
			}
			if err := supervisor.RequestUpgrade(command.Context(), info.UpgradeAddress); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), "The gateway now runs the installed program.")
			return err
		},
	}
}
