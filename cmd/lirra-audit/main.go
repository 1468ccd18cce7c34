//go:build linux

// Command lirra-audit checks Lirra's promises from outside while nodes fail. See docs/audit.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process without waiting for open flows.
	context.AfterFunc(ctx, stop)
	root := &cobra.Command{Use: "lirra-audit", Short: "Check Lirra's promises from outside while nodes fail", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newRunCommand(), newOriginCommand(), newClientCommand(), newCheckCommand(), newProvisionCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "lirra-audit:", err)
		os.Exit(1)
	}
}

func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage+" (required)")
	_ = command.MarkFlagRequired(name) // It fails only for an undefined flag.
	return value
}
