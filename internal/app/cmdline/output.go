package cmdline

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// Table aligns the columns of consecutive rows. Flush returns any write error.
type Table struct{ *tabwriter.Writer }

// NewTable returns an empty table.
func NewTable(output io.Writer) Table { return Table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

// AddRow adds one row.
func (t Table) AddRow(cells ...any) { fmt.Fprintln(t, strings.Join(FormatValues(cells), "\t")) }

// AddField adds a row with a label and one formatted value.
func (t Table) AddField(label, format string, arguments ...any) {
	t.AddRow(label, fmt.Sprintf(format, arguments...))
}

// AddHeader starts a group of rows with its own column widths.
func (t Table) AddHeader(cells ...any) {
	t.AddRow()
	t.AddRow(cells...)
}

// FormatValues returns the text of each value in a table.
func FormatValues[T any](values []T) []string {
	texts := make([]string, len(values))
	for index, value := range values {
		switch any(value) {
		case "":
			texts[index] = "-"
		case true:
			texts[index] = "yes"
		case false:
			texts[index] = "no"
		default:
			texts[index] = fmt.Sprint(value)
		}
	}
	return texts
}

// WriteJSON writes value as one line.
func WriteJSON(output io.Writer, value any) error { return json.NewEncoder(output).Encode(value) }

// AddNonzeroRows adds one row with label for each value that is not zero.
func AddNonzeroRows[T comparable](t Table, label string, values ...T) {
	for _, value := range values {
		if value != *new(T) {
			t.AddRow(label, value)
		}
	}
}
