package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// table aligns the columns of consecutive rows. Flush returns any write error.
type table struct{ *tabwriter.Writer }

func newTable(output io.Writer) table { return table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

func (t table) addRow(cells ...any) { fmt.Fprintln(t, strings.Join(formatValues(cells), "\t")) }

// addField adds a row with a label and one formatted value.
func (t table) addField(label, format string, arguments ...any) {
	t.addRow(label, fmt.Sprintf(format, arguments...))
}

// addHeader starts a group of rows with its own column widths.
func (t table) addHeader(cells ...any) {
	t.addRow()
	t.addRow(cells...)
}

func formatValues[T any](values []T) []string {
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

// writeJSON writes value as one line.
func writeJSON(output io.Writer, value any) error { return json.NewEncoder(output).Encode(value) }
