package cli

import (
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/joinpage"
	"lirra.example/lirra/internal/app/lifecycle"
)

const joinCommandName = "volunteer"

// SelectDefaultCommand makes a start without arguments, which is how a double click starts a program, open the volunteer's page on a desktop system.
func SelectDefaultCommand() {
	if len(os.Args) == 1 && (runtime.GOOS == "windows" || runtime.GOOS == "darwin") {
		cobra.MousetrapHelpText = "" // Otherwise cobra exits if Explorer has started the program.
		os.Args = append(os.Args, joinCommandName)
	}
}

func newJoinCommand(p *cmdline.Program) *cobra.Command {
	command := &cobra.Command{
		Short: "Run a relay, and open a page in the browser that sets it up",
		Long:  "Run a relay, and open a page in the browser that sets it up.\n\nOn Windows and macOS, 'lirra' without arguments does the same.",
	}
	role := &joinpage.Config{}
	node := p.BindNode(command, role, "[::]:0", "local UDP address; port 0 selects a free port")
	runNode := command.RunE
	command.Use = joinCommandName
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if running, err := lifecycle.ReadProcessInfo(node.StateDirectory); err == nil {
			openPage(command, running.AdminAddress)
			return nil
		}
		role.HandleStart = func() {
			address := node.AdminAddress
			if own, err := lifecycle.ReadProcessInfo(node.StateDirectory); err == nil {
				address = own.AdminAddress
			}
			go openPage(command, address) // Some systems' launchers return only when the browser exits.
		}
		return runNode(command, arguments)
	}
	return command
}

func openPage(command *cobra.Command, address netip.AddrPort) {
	url := fmt.Sprintf("http://%s/", address)
	_, _ = fmt.Fprintf(command.OutOrStdout(), "The relay's page is %s\nThe relay stops when its window closes. 'lirra --help' lists the other commands.\n", url)
	if err := browser.OpenURL(url); err != nil {
		_, _ = fmt.Fprintf(command.OutOrStdout(), "Open that address yourself: no browser started (%v).\n", err)
	}
}
