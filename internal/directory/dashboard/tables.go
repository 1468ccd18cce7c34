package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	readyState, spareState = "ready", "spare"
	// A cell has lost relays if one in lostRelayDivisor, and at least minLostRelayCount, have stopped being usable.
	lostRelayDivisor, minLostRelayCount = 3, 2
)

func formatWindow(length time.Duration) string { return fmt.Sprintf("%.0f s", length.Seconds()) }

func formatMilliseconds(seconds float64) string { return fmt.Sprintf("%.0f ms", 1000*seconds) }

// Table is a table of text, for the page or a terminal.
type Table struct {
	Title   string
	Columns []string
	Rows    [][]string
}

// GetGatewayName falls back to the ID of a gateway that manifest does not list.
func GetGatewayName(manifest *identity.Manifest, id wire.GatewayID) string {
	if entry := manifest.FindGateway(id); entry != nil {
		return entry.Name
	} else if id == 0 {
		return "several"
	}
	return fmt.Sprint(id)
}

func describeCell(cell discovery.CellSummary, isDuplicated bool) string {
	// Relays that die together stay listed for a while, and others are removed at once.
	expectedCount := max(cell.Health.PeakRelayCount, cell.RelayCount-cell.ExcludedRelayCount)
	switch lostCount := expectedCount - cell.CountUsableRelays(); {
	case isDuplicated:
		return "duplicate key"
	case cell.Draining:
		return "draining"
	case cell.Spare:
		return spareState
	case cell.CountUsableRelays() == 0:
		return "no relays"
	case lostCount >= minLostRelayCount && lostRelayDivisor*lostCount >= expectedCount:
		return fmt.Sprintf("lost %d of %d relays", lostCount, expectedCount)
	case cell.Saturated:
		return "saturated"
	case cell.Impaired:
		return "impaired"
	case cell.LacksRelays:
		return "few relays"
	default:
		return readyState
	}
}

// buildCellTable puts the cells that are not ready first, and returns their number.
func buildCellTable(manifest *identity.Manifest, status directory.Status) (_ Table, notReadyCount int) {
	cells := make(map[wire.GatewayID]discovery.CellSummary, len(status.Cells))
	for _, cell := range status.Cells {
		cells[cell.Gateway] = cell
	}
	var ready, notReady [][]string
	for _, gateway := range manifest.Gateways {
		cell, isReporting := cells[gateway.ID]
		if !isReporting {
			notReady = append(notReady, []string{gateway.Name, "not reporting", gateway.Region, "", "", "", "", "", "", "", ""})
			continue
		}
		state := describeCell(cell, slices.Contains(status.DuplicateGateways, gateway.ID))
		row := []string{
			gateway.Name, state, gateway.Region, strconv.Itoa(cell.RelayCount), strconv.Itoa(cell.ExcludedRelayCount), strconv.Itoa(cell.Health.SilentRelayCount),
			strconv.Itoa(cell.UserCount), strconv.Itoa(cell.FlowCount), config.FormatRate(cell.Load), config.FormatRate(cell.Capacity),
			fmt.Sprintf("%.0f%%", 100*cell.Weight),
		}
		if state == readyState || state == spareState {
			ready = append(ready, row)
		} else {
			notReady = append(notReady, row)
		}
	}
	return Table{"Cells", []string{"gateway", "state", "region", "relays", "excluded", "silent", "users", "flows", "load (1 s)", "capacity", "weight"}, append(notReady, ready...)}, len(notReady)
}

// describeLimit adds the measurement that belongs to the limit, if there is one.
func describeLimit(diagnosis discovery.Diagnosis) string {
	switch diagnosis.Limit {
	case discovery.LimitLoss:
		return fmt.Sprintf("%s (%.0f%%)", diagnosis.Limit, 100*diagnosis.LossFraction)
	case discovery.LimitDistance:
		return fmt.Sprintf("%s (%s)", diagnosis.Limit, formatMilliseconds(diagnosis.RTT.Seconds()))
	case discovery.LimitFewRelays:
		return fmt.Sprintf("%s (%d)", diagnosis.Limit, diagnosis.RelayCount)
	default:
		return string(diagnosis.Limit)
	}
}

// BuildUserTable has one row per element of users.
func BuildUserTable(title string, manifest *identity.Manifest, users []discovery.UserReport) Table {
	current := " (" + formatWindow(discovery.CurrentRateWindow) + ")"
	table := Table{Title: title, Columns: []string{
		"user", "gateway", "sessions", "flows", "limited by (1 min)", "download" + current, "(1 min)", "upload" + current, "(1 min)", "when backlogged (1 min)", "total", "errors",
	}}
	for _, user := range users {
		errorCount, backloggedRate := 0, ""
		for _, failure := range user.Errors {
			errorCount += failure.Count
		}
		if user.BackloggedRate > 0 {
			backloggedRate = config.FormatRate(user.BackloggedRate)
		}
		table.Rows = append(table.Rows, []string{
			cmp.Or(user.Name, fmt.Sprint(user.User)), GetGatewayName(manifest, user.Gateway), strconv.Itoa(user.SessionCount), strconv.Itoa(user.FlowCount),
			describeLimit(user.Diagnosis), config.FormatRate(user.CurrentDownloadRate), config.FormatRate(user.DownloadRate),
			config.FormatRate(user.CurrentUploadRate), config.FormatRate(user.UploadRate), backloggedRate, config.FormatSize(user.TotalBytes), strconv.Itoa(errorCount),
		})
	}
	return table
}

// BuildUserTables returns the rankings of users in report.
func BuildUserTables(manifest *identity.Manifest, report discovery.Report) []Table {
	return []Table{
		BuildUserTable("Heaviest users", manifest, report.HeaviestUsers),
		BuildUserTable("Slowest users", manifest, report.SlowestUsers),
		BuildUserTable("Invitations with several sessions", manifest, report.SharedUsers),
	}
}

// BuildRelayTables returns the classes and rankings of relays in report.
func BuildRelayTables(manifest *identity.Manifest, report discovery.Report) []Table {
	columns := []string{"version", "NAT class", "relays", "excluded", "load (1 s)", "capacity", "failures (since registration)"}
	formatRelay := func(relay discovery.RelayReport) []string {
		return []string{
			cmp.Or(relay.Version, "unknown"), relay.Reachability, strconv.Itoa(relay.RelayCount), strconv.Itoa(relay.ExcludedCount),
			config.FormatRate(relay.Load), config.FormatRate(relay.Capacity), fmt.Sprint(relay.FailureCount),
		}
	}
	const relayCountIndex = 2
	buildRanking := func(title string, relays []discovery.RelayReport) Table {
		table := Table{Title: title, Columns: slices.Concat([]string{"relay", "gateway", "prefix"}, columns[:relayCountIndex], columns[relayCountIndex+1:])}
		for _, relay := range relays {
			cells := slices.Delete(formatRelay(relay), relayCountIndex, relayCountIndex+1)
			table.Rows = append(table.Rows, append([]string{relay.ID, GetGatewayName(manifest, relay.Gateway), relay.Prefix.String()}, cells...))
		}
		return table
	}
	classes := Table{Title: "Relays by version and NAT class", Columns: columns}
	for _, class := range report.RelayClasses {
		classes.Rows = append(classes.Rows, formatRelay(class))
	}
	return []Table{classes, buildRanking("Busiest relays", report.BusiestRelays), buildRanking("Failing relays", report.FailingRelays)}
}
