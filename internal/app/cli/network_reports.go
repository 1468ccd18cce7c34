package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/directory/dashboard"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

func (n *networkCommands) newReportCommands() []*cobra.Command {
	return []*cobra.Command{
		n.newRankingCommand("users", "List the heaviest and slowest users, and invitations with several sessions", dashboard.BuildUserTables),
		n.newRankingCommand("relays", "List relays by version, NAT class, traffic and failures", dashboard.BuildRelayTables),
		n.newUserCommand(),
	}
}

// fetchReport asks the running network, and adds the names of the users who were invited here.
func (n *networkCommands) fetchReport(command *cobra.Command, network *operator.Network, query discovery.ReportQuery) (discovery.Report, error) {
	users, err := network.ListUsers()
	if err != nil {
		return discovery.Report{}, err
	}
	names := make(map[wire.UserID]string, len(users))
	for _, user := range users {
		names[user.ID] = user.Name
	}
	report, err := discovery.FetchReport(command.Context(), network.GetManifest(), operator.ListSigningKeys(n.stateDirectory), query)
	for _, list := range [][]discovery.UserReport{report.Users, report.HeaviestUsers, report.SlowestUsers, report.SharedUsers} {
		for index := range list {
			list[index].Name = names[list[index].User]
		}
	}
	return report, err
}

func writeReportTables(output io.Writer, manifest *identity.Manifest, report discovery.Report, tables ...dashboard.Table) error {
	t := cmdline.NewTable(output)
	t.AddField("Answering gateways", "%d of %d", len(report.Gateways), len(manifest.Gateways))
	for _, table := range tables {
		if len(table.Rows) == 0 {
			t.AddHeader(table.Title + ": none")
			continue
		}
		t.AddHeader(table.Title)
		t.AddRow(strings.ToUpper(strings.Join(table.Columns, "\t")))
		for _, row := range table.Rows {
			t.AddRow(strings.Join(cmdline.FormatValues(row), "\t"))
		}
	}
	return t.Flush()
}

func (n *networkCommands) newRankingCommand(name, summary string, buildTables func(*identity.Manifest, discovery.Report) []dashboard.Table) *cobra.Command {
	var query discovery.ReportQuery
	var printsJSON bool
	command := n.newCommand(name, summary, cobra.NoArgs, func(command *cobra.Command, network *operator.Network, _ []string) error {
		report, err := n.fetchReport(command, network, query)
		if err != nil {
			return err
		} else if printsJSON {
			return cmdline.WriteJSON(command.OutOrStdout(), report)
		}
		return writeReportTables(command.OutOrStdout(), network.GetManifest(), report, buildTables(network.GetManifest(), report)...)
	})
	command.Flags().Var(config.NewCount(&query.Limit, 10, 1, discovery.MaxReportLength), "limit", "number of rows in each ranking")
	config.AddBoolean(command.Flags(), &printsJSON, "json", false, "print JSON")
	return command
}

func (n *networkCommands) newUserCommand() *cobra.Command {
	var printsJSON, takesID bool
	command := n.newCommand("user NAME", "Show a user's invitations, cell, rates, limit and recent errors", cobra.ExactArgs(1), func(command *cobra.Command, network *operator.Network, arguments []string) error {
		groups, err := findUsers(network, arguments, takesID)
		if err != nil {
			return err
		}
		var query discovery.ReportQuery
		for _, user := range groups[0] {
			query.Users = slices.Compact(append(query.Users, user.ID))
		}
		report, err := n.fetchReport(command, network, query)
		if err != nil {
			return err
		} else if printsJSON {
			return cmdline.WriteJSON(command.OutOrStdout(), report)
		}
		manifest := network.GetManifest()
		return writeReportTables(command.OutOrStdout(), manifest, report,
			buildInvitationTable(manifest, groups[0]), dashboard.BuildUserTable("Cells", manifest, report.Users), buildErrorTable(manifest, report.Users))
	})
	addUserIDFlag(command, &takesID)
	config.AddBoolean(command.Flags(), &printsJSON, "json", false, "print JSON")
	return command
}

func buildInvitationTable(manifest *identity.Manifest, users []operator.User) dashboard.Table {
	table := dashboard.Table{Title: "Invitations on record", Columns: []string{"user", "ID", "invited", "expires", "state"}}
	for _, user := range users {
		state := "valid"
		if err := user.Check(manifest, time.Now()); err != nil {
			state = err.Error()
		}
		if user.Name != "" {
			table.Rows = append(table.Rows, []string{user.Name, fmt.Sprint(user.ID), formatUTC(user.IssueTime), formatUTC(user.ExpiryTime), state})
		}
	}
	return table
}

func buildErrorTable(manifest *identity.Manifest, users []discovery.UserReport) dashboard.Table {
	table := dashboard.Table{Title: "Errors", Columns: []string{"last at", "gateway", "count", "reason"}}
	for _, user := range users {
		for _, failure := range user.Errors {
			table.Rows = append(table.Rows, []string{formatUTC(failure.LastTime), dashboard.GetGatewayName(manifest, user.Gateway), fmt.Sprint(failure.Count), failure.Reason})
		}
	}
	slices.SortFunc(table.Rows, slices.Compare)
	return table
}
