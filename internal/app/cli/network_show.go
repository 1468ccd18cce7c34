package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

type networkReport struct {
	// NetworkString is empty while the manifest lists no directory.
	NetworkString string                `json:"network_string,omitempty"`
	Manifest      *identity.Manifest    `json:"manifest"`
	Restrictions  identity.Restrictions `json:"restrictions"`
	Users         []userReport          `json:"users"`
}

type userReport struct {
	operator.User
	// IsRevoked includes the removal of the issuer.
	IsRevoked bool `json:"revoked"`
}

func buildNetworkReport(network *operator.Network, listsUsers bool) (report networkReport, err error) {
	manifest := *network.GetManifest()
	manifest.History = nil
	if report.Manifest, report.Restrictions = &manifest, manifest.Policy.Restrictions; len(manifest.Directories) > 0 {
		report.NetworkString = manifest.GetNetwork().String()
	}
	if !listsUsers {
		return report, nil
	}
	users, err := network.ListUsers()
	isValid := map[wire.UserID]bool{}
	for _, user := range users {
		isValid[user.ID] = user.Check(&manifest, time.Time{}) == nil
		user.Digest = nil
		report.Users = append(report.Users, userReport{user, !isValid[user.ID]})
	}
	manifest.Serial, manifest.RevokedUsers = manifest.GetLatestSerial(), nil
	for _, revocation := range manifest.Policy.Revocations {
		if !isValid[revocation.User] {
			manifest.RevokedUsers = append(manifest.RevokedUsers, revocation.User)
		}
	}
	return report, err
}

func (n *networkCommands) newShowCommand() *cobra.Command {
	var printsJSON, printsString bool
	command := n.newCommand("show", "Print the volunteers' network string, the nodes, the policy and the users", cobra.NoArgs, func(command *cobra.Command, network *operator.Network, _ []string) error {
		report, err := buildNetworkReport(network, !printsString)
		switch output := command.OutOrStdout(); {
		case err != nil:
		case printsString && report.NetworkString == "":
			err = errors.New("a network string needs a directory: run `lirra network add-directory` first")
		case printsString:
			_, err = fmt.Fprintln(output, report.NetworkString)
		case printsJSON:
			err = cmdline.WriteJSON(output, report)
		default:
			err = report.writeText(output)
		}
		return err
	})
	config.AddBoolean(command.Flags(), &printsJSON, "json", false, "print JSON")
	config.AddBoolean(command.Flags(), &printsString, "string", false, "print only the network string")
	return command
}

func (r networkReport) writeText(output io.Writer) error {
	t := cmdline.NewTable(output)
	t.AddRow("Manifest serial", r.Manifest.Serial)
	t.AddRow("Network string", r.NetworkString)
	addPolicy(t, r.Manifest)
	t.AddHeader("NODE", "ROLE", "ID", "REGION", "ADDRESSES")
	for _, entry := range r.Manifest.Directories {
		t.AddRow(entry.Name, "directory", "", entry.Region, strings.Join(append(cmdline.FormatValues(entry.Addresses), entry.Carriers...), " "))
	}
	for _, entry := range r.Manifest.Gateways {
		t.AddRow(entry.Name, "gateway", entry.ID, entry.Region, strings.Join(cmdline.FormatValues(entry.Addresses), " "))
	}
	t.AddHeader("USER", "ID", "INVITED", "REVOKED", "EXPIRES")
	for _, user := range r.Users {
		t.AddRow(user.Name, user.ID, user.IssueTime.Format(time.DateOnly), user.IsRevoked, formatUTC(user.ExpiryTime))
	}
	return t.Flush()
}

// formatUTC returns the empty string for the zero time.
func formatUTC(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.UTC().Format(time.RFC3339)
}

// addPolicy adds a row for each setting and list entry that differs from a new network's.
func addPolicy(t cmdline.Table, manifest *identity.Manifest) {
	for _, issuer := range manifest.Issuers {
		t.AddRow("Issuer", issuer.Name)
	}
	cmdline.AddNonzeroRows(t, "Required sender", manifest.SenderRelease.Required)
	cmdline.AddNonzeroRows(t, "Available sender", manifest.SenderRelease.Available)
	cmdline.AddNonzeroRows(t, "Required relay", manifest.RelayRelease.Required)
	cmdline.AddNonzeroRows(t, "Available relay", manifest.RelayRelease.Available)
	cmdline.AddNonzeroRows(t, "Flow log retention", manifest.FlowLogRetention)
	cmdline.AddNonzeroRows(t, "Banned relay", manifest.Policy.BannedRelays...)
	cmdline.AddNonzeroRows(t, "Banned prefix", manifest.Policy.BannedPrefixes...)
	cmdline.AddNonzeroRows(t, "Denied domain", manifest.Policy.DeniedDomains...)
	cmdline.AddNonzeroRows(t, "Denied prefix", manifest.Policy.DeniedPrefixes...)
	cmdline.AddNonzeroRows(t, "Denied port", manifest.Policy.DeniedPorts...)
}
