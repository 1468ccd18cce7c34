package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity"
)

type networkReport struct {
	// NetworkString is empty while the manifest lists no directory.
	NetworkString string             `json:"network_string,omitempty"`
	Manifest      *identity.Manifest `json:"manifest"`
	Users         []operator.User    `json:"users"`
}

func (n *networkCommands) newShowCommand() *cobra.Command {
	var printsJSON, printsString bool
	command := &cobra.Command{Use: "show", Short: "Print the volunteers' network string, the nodes and the users", Args: cobra.NoArgs}
	config.AddBoolean(command.Flags(), &printsJSON, "json", false, "print JSON")
	config.AddBoolean(command.Flags(), &printsString, "string", false, "print only the network string")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var report networkReport
		err := n.runWithNetwork(func(network *operator.Network) (err error) {
			if report.Manifest = network.GetManifest(); len(report.Manifest.Directories) > 0 {
				report.NetworkString = report.Manifest.GetNetwork().String()
			}
			report.Users, err = network.ListUsers()
			return err
		})
		switch output := command.OutOrStdout(); {
		case err != nil:
		case printsString && report.NetworkString == "":
			err = errors.New("a network string needs a directory: run `lirra network add-directory` first")
		case printsString:
			_, err = fmt.Fprintln(output, report.NetworkString)
		case printsJSON:
			err = writeJSON(output, report)
		default:
			err = report.writeText(output)
		}
		return err
	}
	return command
}

func (r networkReport) writeText(output io.Writer) error {
	t := newTable(output)
	t.addRow("Manifest serial", r.Manifest.Serial)
	t.addRow("Network string", r.NetworkString)
	t.addHeader("NODE", "ROLE", "ID", "REGION", "ADDRESSES")
	for _, entry := range r.Manifest.Directories {
		t.addRow(entry.Name, "directory", "", "", strings.Join(formatValues(entry.Addresses), " "))
	}
	for _, entry := range r.Manifest.Gateways {
		t.addRow(entry.Name, "gateway", entry.ID, entry.Region, strings.Join(formatValues(entry.Addresses), " "))
	}
	t.addHeader("USER", "ID", "INVITED", "REVOKED")
	for _, user := range r.Users {
		t.addRow(user.Name, user.ID, user.IssueTime.Format(time.DateOnly), r.Manifest.IsRevoked(user.ID))
	}
	return t.Flush()
}
