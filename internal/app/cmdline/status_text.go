package cmdline

import (
	"cmp"
	"encoding/json"
	"io"
	"time"

	"lirra.example/lirra/internal/app/lifecycle"
)

// Summary describes a node in one row. An empty State stands for its readiness.
type Summary struct{ State, Activity string }

// Describer decodes the details of a status. It returns their summary, and a function that adds all of them to a table.
type Describer func(details json.RawMessage) (Summary, func(Table), error)

// NewDescriber returns the Describer for details of type T.
func NewDescriber[T any](summarize func(*T) Summary, addRows func(Table, *T)) Describer {
	return func(encoded json.RawMessage) (Summary, func(Table), error) {
		details := new(T)
		err := json.Unmarshal(encoded, details)
		return summarize(details), func(t Table) { addRows(t, details) }, err
	}
}

func describeReadiness(status *lifecycle.Status) string {
	if status.Ready {
		return "ready"
	}
	return "not ready (" + status.NotReadyReason + ")"
}

// writeReports writes the details of one node, or one row for each of several nodes.
func writeReports(output io.Writer, reports []NodeReport) error {
	t := NewTable(output)
	if len(reports) == 1 {
		addDetails(t, reports[0])
		return t.Flush()
	}
	t.AddRow("NODE", "ADMIN", "STATE", "ACTIVITY")
	for _, report := range reports {
		if report.Status == nil {
			t.AddRow(report.Name, report.Admin, "no answer", "")
		} else {
			t.AddRow(cmp.Or(report.Name, string(report.Role)), report.Admin, report.State, report.Activity)
		}
	}
	t.AddHeader("For details, select one node by its role or with --admin.")
	return t.Flush()
}

func addDetails(t Table, report NodeReport) {
	t.AddField("Node", "%s %s, up %s", report.Role, report.Version, time.Since(report.StartTime).Round(time.Second))
	t.AddRow("State", report.State)
	AddNonzeroRows(t, "Warning", report.Warnings...)
	t.AddRow("Listen address", report.ListenAddress)
	if report.addRoleRows != nil {
		report.addRoleRows(t)
	}
}
