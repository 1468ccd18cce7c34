package result

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"lirra.example/lirra/internal/testing/fleet/checker"
)

// Table is a part of the result as text, for the terminal and the report.
type Table struct {
	Title   string
	Columns []string
	Rows    [][]string
	// Note explains the table in the report.
	Note string
	// EndsWithText marks a last column of sentences.
	EndsWithText bool
}

func (t *Table) addRow(cells ...any) {
	row := make([]string, len(cells))
	for index, cell := range cells {
		row[index] = fmt.Sprint(cell)
	}
	t.Rows = append(t.Rows, row)
}

// FormatValue returns the value with its reference, if it is a ratio.
func (c Criterion) FormatValue() string {
	switch window := c.RelativeToWindowS; {
	case c.NoSamples:
		return fmt.Sprintf("%v (no samples)", c.Value)
	case c.RelativeToIdeal:
		return fmt.Sprintf("%v x ideal", c.Value)
	case window[1] > 0:
		return fmt.Sprintf("%v x %v-%v", c.Value, window[0], window[1])
	default:
		return c.Value.String()
	}
}

// BuildCriteriaTable returns one row for each criterion.
func (r *Result) BuildCriteriaTable() Table {
	table := Table{Title: "Criteria", Columns: []string{"metric", "scope", "statistic", "window (s)", "value", "limit", "basis", "result"}}
	for _, criterion := range r.Criteria {
		scope := criterion.Scope
		if criterion.Cells != "" {
			scope += ", " + criterion.Cells + " cells"
		}
		table.addRow(criterion.Metric, scope, criterion.Statistic, FormatWindow(criterion.WindowS),
			criterion.FormatValue(), criterion.Operator+" "+Number(criterion.Limit).String(), criterion.Basis, criterion.GetVerdict())
	}
	return table
}

// BuildDetailTables returns the summary's tables that have rows.
func (r *Result) BuildDetailTables() []Table {
	summary := &r.Summary
	traffic := Table{Title: r.AddWindow("Traffic classes"), Columns: []string{
		"traffic class", "requests", "p50 (s)", "p99 (s)", "failed", "late", "offered (Mbit/s)", "goodput (Mbit/s)", "per request (Mbit/s)",
	}}
	for _, class := range summary.TrafficClasses {
		traffic.addRow(class.Name, class.RequestCount, class.P50S, class.P99S, class.FailedFraction, class.LateFraction,
			class.OfferedMbitS, class.GoodputMbitS, class.RequestGoodputMbitS)
	}
	relays := Table{Title: r.AddWindow("Relay classes"), Columns: []string{"relay class", "capacity (Mbit/s)", "utilization", "collapsed"}}
	for _, class := range summary.RelayClasses {
		relays.addRow(class.Name, class.CapacityMbitS, class.Utilization, class.CollapsedTimeFraction)
	}
	failures := Table{Title: "Failed requests in the whole run", Columns: []string{"failure reason", "requests"}}
	for _, reason := range slices.Sorted(maps.Keys(summary.FailureReasons)) {
		failures.addRow(reason, summary.FailureReasons[reason])
	}
	return removeEmptyTables(r.buildNetworkTable(), traffic, relays, r.buildProbeTable(), failures)
}

// appendKeyColumns appends keys of result.json to columns, as words.
func appendKeyColumns(columns, keys []string) []string {
	for _, key := range keys {
		columns = append(columns, strings.ReplaceAll(key, "_", " "))
	}
	return columns
}

func removeEmptyTables(tables ...Table) []Table {
	return slices.DeleteFunc(tables, func(table Table) bool { return len(table.Rows) == 0 })
}

// AddWindow appends the measurement window to the title of a table, chart or figure.
func (r *Result) AddWindow(title string) string {
	return title + ", seconds " + FormatWindow(r.Phases[0].Window)
}

func (r *Result) buildProbeTable() Table {
	slowest, all := r.Summary.SlowestProbes, r.Summary.AllProbes
	table := Table{
		Title:   r.AddWindow("The slowest 1% of probes"),
		Columns: []string{"probes", fmt.Sprint("slowest ", slowest.Count), "their ideal", fmt.Sprint("all ", all.Count), "their ideal"},
	}
	if all.Count == 0 {
		return table
	}
	table.addRow("share that failed", slowest.FailedShare, "", all.FailedShare, "")
	for index, phase := range slowest.Phases {
		table.addRow(phase.Name+" (mean s)", phase.MeanS, phase.IdealS, all.Phases[index].MeanS, all.Phases[index].IdealS)
	}
	for _, name := range slices.Sorted(maps.Keys(all.UserClassShares)) {
		table.addRow("share of class "+name, slowest.UserClassShares[name], "", all.UserClassShares[name], "")
	}
	for _, name := range slices.Sorted(maps.Keys(all.NATShares)) {
		table.addRow("share with NAT type "+name, slowest.NATShares[name], "", all.NATShares[name], "")
	}
	return table
}

// ListHeadlines returns the main figures as lines of text, each with its window.
func (r *Result) ListHeadlines() []string {
	s := &r.Summary
	var lines []string
	addMeasured := func(subject, format string, values ...any) {
		lines = append(lines, r.AddWindow(subject)+": "+fmt.Sprintf(format, values...))
	}
	addTotal := func(subject, format string, values ...any) {
		lines = append(lines, subject+", whole run: "+fmt.Sprintf(format, values...))
	}
	if probes := r.Phases[0].findProbes(); probes.RequestCount > 0 {
		addMeasured("Probes", "p50 %v s and p99 %v s, beside lower bounds of %v s and %v s", s.ProbeP50S, s.ProbeP99S, probes.BoundP50S, probes.BoundP99S)
		addMeasured("Probes beside the ideal", "%v x the ideal p99 of %v s; each over its own ideal: p50 %v x, p99 %v x",
			s.ProbeP99S/s.IdealProbeP99S, s.IdealProbeP99S, s.ProbeRatioP50, s.ProbeRatioP99)
	}
	addMeasured("Traffic", "goodput %v of %v Mbit/s offered, %v open flows", s.GoodputMbitS, s.OfferedMbitS, s.OpenFlowCount)
	addMeasured("Relays", "%v wire bytes per goodput byte, %v%% swallowed, %v%% offers", s.RelayBytesPerGoodputByte, s.SwallowedByteFraction*100, s.OfferByteFraction*100)
	addTotal("Flows", "%v of %v broken, stall max %v s, eviction p99 %v s and max %v s", s.BrokenFlowCount, s.AcceptedFlowCount, s.StallMaxS, s.EvictionP99S, s.EvictionMaxS)
	if s.ProxyStallMaxS > 0 {
		addTotal("Stalls", "max %v s without the hop between the origin proxy and the origin", s.ProxyStallMaxS)
	}
	if count := s.Counters[checker.CrashCounter]; count > 0 {
		addTotal("Crashes", "%v gateways or directories exited without an event; the incidents have their logs", count)
	}
	if s.OperatorRSSBytes > 0 { // Virtual time measures no process.
		addMeasured("Operator", "%v Gbit/s per core, %v MiB resident", s.OperatorGbitSPerCore, s.OperatorRSSBytes/(1<<20))
		addMeasured("Busiest machine", "%v%% CPU", s.HostCPUFractionMax*100)
		addTotal("Harness", "p99 lag %v ms (load) and %v ms (links)", s.GeneratorLagP99S*1000, s.LinkLagP99S*1000)
	}
	return lines
}

// WriteTable writes the tables, the main figures and the verdict for a terminal.
func (r *Result) WriteTable(writer io.Writer) error {
	var lines []string
	for _, table := range slices.Concat(r.BuildDetailTables(), r.BuildTimeTables(), []Table{r.BuildCriteriaTable()}) {
		lines = append(lines, table.Title)
		for _, row := range slices.Insert(table.Rows, 0, table.Columns) {
			lines = append(lines, strings.Join(row, "\t"))
		}
		lines = append(lines, "")
	}
	lines = append(lines, r.ListHeadlines()...)
	for _, reason := range r.InvalidReasons {
		lines = append(lines, "Invalid: "+reason)
	}
	aligned := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintf(aligned, "%s\nResult: %s\n", strings.Join(lines, "\n"), r.GetVerdict()); err != nil {
		return err
	}
	return aligned.Flush()
}
