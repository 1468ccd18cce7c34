//go:build linux

package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
)

// Target bounds a measurement. The zero value accepts every value.
type Target struct {
	Minimum *float64 `json:"minimum,omitempty"`
	Maximum *float64 `json:"maximum,omitempty"`
}

func requireAtLeast(minimum float64) Target { return Target{Minimum: &minimum} }

func requireAtMost(maximum float64) Target { return Target{Maximum: &maximum} }

func (t Target) acceptsValue(value float64) bool {
	return (t.Minimum == nil || value >= *t.Minimum) && (t.Maximum == nil || value <= *t.Maximum)
}

func (t Target) String() string {
	switch {
	case t.Minimum != nil:
		return fmt.Sprintf(">= %g", *t.Minimum)
	case t.Maximum != nil:
		return fmt.Sprintf("<= %g", *t.Maximum)
	default:
		return ""
	}
}

// Measurement is one figure of one run.
type Measurement struct {
	Name   string  `json:"name"`
	Value  float64 `json:"value"`
	Unit   string  `json:"unit"`
	Target Target  `json:"target,omitzero"`
}

// Result is the outcome of one run of a case.
type Result struct {
	Case string `json:"case"`
	// Directory holds the nodes' state and logs.
	Directory    string        `json:"-"`
	Measurements []Measurement `json:"measurements"`
	// Error describes a broken promise or a failed setup.
	Error string `json:"error,omitempty"`
}

// HasFailed reports whether the run had an error or missed a target.
func (r Result) HasFailed() bool {
	return r.Error != "" || slices.ContainsFunc(r.Measurements, func(m Measurement) bool { return !m.Target.acceptsValue(m.Value) })
}

// computePercentile returns the nearest-rank percentile of values, which must not be empty.
func computePercentile(values []float64, percent float64) float64 {
	rank := int(math.Ceil(percent * float64(len(values)) / 100))
	return slices.Sorted(slices.Values(values))[max(rank, 1)-1]
}

// tableRow holds one measurement's values in all runs of a case.
type tableRow struct {
	caseName  string
	first     Measurement
	values    []float64
	missCount int
}

func groupMeasurements(results []Result) []tableRow {
	var rows []tableRow
	for _, result := range results {
		for _, measurement := range result.Measurements {
			index := slices.IndexFunc(rows, func(row tableRow) bool { return row.caseName == result.Case && row.first.Name == measurement.Name })
			if index < 0 {
				index, rows = len(rows), append(rows, tableRow{caseName: result.Case, first: measurement})
			}
			rows[index].values = append(rows[index].values, measurement.Value)
			if !measurement.Target.acceptsValue(measurement.Value) {
				rows[index].missCount++
			}
		}
	}
	return rows
}

// WriteTable writes the median and the range of each measurement beside its target, then all errors.
func WriteTable(output io.Writer, results []Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CASE\tMEASURE\tMEDIAN\tRANGE\tUNIT\tTARGET\tVERDICT")
	for _, row := range groupMeasurements(results) {
		verdict := ""
		if row.missCount > 0 {
			verdict = fmt.Sprintf("MISSED in %d of %d", row.missCount, len(row.values))
		} else if row.first.Target != (Target{}) {
			verdict = fmt.Sprintf("met in %d of %[1]d", len(row.values))
		}
		fmt.Fprintf(table, "%s\t%s\t%.4g\t%.4g to %.4g\t%s\t%v\t%s\n", row.caseName, row.first.Name,
			computePercentile(row.values, 50), slices.Min(row.values), slices.Max(row.values), row.first.Unit, row.first.Target, verdict)
	}
	for _, result := range results {
		if result.Error != "" {
			fmt.Fprintf(table, "FAILED %s: %s\n", result.Case, result.Error)
		}
	}
	return table.Flush()
}
