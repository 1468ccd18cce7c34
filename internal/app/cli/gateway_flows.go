package cli

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/gateway/flowlog"
)

// parseDestinationFilter accepts IP:PORT, an IP address or a prefix.
func parseDestinationFilter(text string) (func(netip.AddrPort) bool, error) {
	if address, err := netip.ParseAddrPort(text); err == nil {
		address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
		return func(destination netip.AddrPort) bool { return destination == address }, nil
	}
	prefix, err := config.ParsePrefix(text)
	return func(destination netip.AddrPort) bool { return prefix.Contains(destination.Addr()) }, err
}

func newFlowsCommand(node *lifecycle.NodeConfig) *cobra.Command {
	var center time.Time
	var window time.Duration
	command := &cobra.Command{
		Use: "flows {IP | IP:PORT | PREFIX}", Short: "List the users who connected to an address, from this gateway's flow log", Args: cobra.ExactArgs(1),
		Example: "  lirra gateway flows 192.0.2.7:443 --time 2030-01-31T14:05:00+01:00",
		RunE: func(command *cobra.Command, arguments []string) error {
			isMatch, err := parseDestinationFilter(arguments[0])
			if err != nil {
				return err
			}
			center, directory := cmp.Or(center, time.Now()), filepath.Join(node.StateDirectory, daemon.FlowLogDirectoryName)
			gaps, gapError := flowlog.SearchCurrentGap(directory, center.Add(-window), center.Add(window))
			records, logStart, err := flowlog.Search(directory, center.Add(-window), center.Add(window), isMatch)
			if err = cmp.Or(err, gapError); err != nil {
				return err
			} else if logStart.IsZero() {
				return fmt.Errorf("%s holds no records: `lirra network set-flow-log` enables the log, and --state-dir selects the gateway", directory)
			}
			t := cmdline.NewTable(command.OutOrStdout())
			t.AddField("Searched", "%s to %s", formatUTC(center.Add(-window)), formatUTC(center.Add(window)))
			t.AddRow("Log begins", formatUTC(logStart))
			records = slices.DeleteFunc(append(records, gaps...), func(record flowlog.Record) bool {
				if record.IsUncertain {
					t.AddField("Possibly lost", "%s to %s, unless the gateway was stopped", formatUTC(record.Time), formatUTC(record.LostUntil))
				} else if !record.LostUntil.IsZero() {
					t.AddField("Records lost", "%s to %s", formatUTC(record.Time), formatUTC(record.LostUntil))
				}
				return !record.LostUntil.IsZero()
			})
			t.AddHeader("TIME", "USER ID", "NETWORK", "DESTINATION", "SOURCE")
			for _, record := range records {
				t.AddRow(formatUTC(record.Time), record.User, record.Network, record.Destination, string(record.Source.AppendTo(nil)))
			}
			return t.Flush()
		},
	}
	command.Flags().Var(config.NewValue(&center, "TIME", "", parseTime), "time", "the time in question, in UTC unless it has an offset (default: now)")
	command.Flags().Var(config.NewValue(&window, "DURATION", "10m", parseLongDuration), "window", "list the connections opened up to this long before or after --time")
	return command
}
