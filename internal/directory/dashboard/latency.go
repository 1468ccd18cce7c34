package dashboard

import (
	"cmp"
	"fmt"
	"html"
	"net/url"
	"slices"
	"strings"

	"lirra.example/lirra/internal/chart"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/wire"
)

const (
	// cellParameter is the query parameter that names the cells to plot.
	cellParameter = "cell"
	// maxPlottedCellCount is the number of a chart's colors. It and maxLatencyPointCount bound the page's size.
	maxPlottedCellCount  = 8
	maxLatencyPointCount = 180
)

var phaseNames = [latency.PhaseCount]string{"Connect", "First byte", "Short response"}

var percentileDefinitions = [...]struct {
	name       string
	getSeconds func(latency.Percentiles) float32
}{
	{"p50", func(p latency.Percentiles) float32 { return p.P50Seconds }},
	{"p99", func(p latency.Percentiles) float32 { return p.P99Seconds }},
}

// renderLatency returns the table of all cells and the charts of some. selectedNames may be empty.
func renderLatency(manifest *identity.Manifest, status directory.Status, history []directory.Status, selectedNames []string) string {
	links := []string{`<a href="?">the slowest</a>`}
	for _, gateway := range manifest.Gateways {
		links = append(links, fmt.Sprintf(`<a href="?%s=%s">%s</a>`, cellParameter, url.QueryEscape(gateway.Name), html.EscapeString(gateway.Name)))
	}
	return renderTables(buildLatencyTable(manifest, status)) + "<p>Plotted cells: " + strings.Join(links, ", ") + "</p>" +
		chart.RenderCharts(buildLatencyCharts(selectCells(manifest, history, selectedNames), history))
}

// buildLatencyTable sorts the cells by descending p99 of their short responses.
func buildLatencyTable(manifest *identity.Manifest, status directory.Status) Table {
	table := Table{Title: "Latency over the last " + formatWindow(discovery.HealthWindow), Columns: []string{"gateway"}}
	for _, name := range phaseNames {
		table.Columns = append(table.Columns, strings.ToLower(name)+" p50", "p99", "samples")
	}
	for _, cell := range slices.SortedStableFunc(slices.Values(status.Cells), func(a, b discovery.CellSummary) int {
		return cmp.Compare(b.Health.Latency[latency.Delivery].P99Seconds, a.Health.Latency[latency.Delivery].P99Seconds)
	}) {
		row := []string{GetGatewayName(manifest, cell.Gateway)}
		for _, phase := range cell.Health.Latency {
			if phase.SampleCount == 0 {
				row = append(row, "", "", "0")
			} else {
				row = append(row, formatMilliseconds(float64(phase.P50Seconds)), formatMilliseconds(float64(phase.P99Seconds)), fmt.Sprint(phase.SampleCount))
			}
		}
		table.Rows = append(table.Rows, row)
	}
	return table
}

// selectCells returns the gateways in selectedNames, or without names those whose short responses had the highest mean p99.
// They keep the manifest's order, so that their colors rarely change.
func selectCells(manifest *identity.Manifest, history []directory.Status, selectedNames []string) []identity.GatewayEntry {
	sums := map[wire.GatewayID]float32{}
	for _, sample := range history {
		for _, cell := range sample.Latencies {
			sums[cell.Gateway] += cell.Phases[latency.Delivery].P99Seconds
		}
	}
	ranking := slices.DeleteFunc(slices.Clone(manifest.Gateways), func(gateway identity.GatewayEntry) bool {
		return len(selectedNames) > 0 && !slices.Contains(selectedNames, gateway.Name)
	})
	slices.SortStableFunc(ranking, func(a, b identity.GatewayEntry) int { return cmp.Compare(sums[b.ID], sums[a.ID]) })
	ranking = ranking[:min(len(ranking), maxPlottedCellCount)]
	slices.SortFunc(ranking, func(a, b identity.GatewayEntry) int { return cmp.Compare(a.ID, b.ID) })
	return ranking
}

func buildLatencyCharts(gateways []identity.GatewayEntry, history []directory.Status) (charts []chart.Chart) {
	for phase, phaseName := range phaseNames {
		for _, percentile := range percentileDefinitions {
			built := newHistoryChart(fmt.Sprintf("%s, %s over %s", phaseName, percentile.name, formatWindow(discovery.HealthWindow)), "ms", history)
			for _, gateway := range gateways {
				built.Series = append(built.Series, buildLatencySeries(gateway, history, latency.Phase(phase), percentile.getSeconds))
			}
			charts = append(charts, built)
		}
	}
	return charts
}

// buildLatencySeries interrupts the line where the cell had no sample of phase.
func buildLatencySeries(gateway identity.GatewayEntry, history []directory.Status, phase latency.Phase, getSeconds func(latency.Percentiles) float32) chart.Series {
	series, stride, followsGap := chart.Series{Name: gateway.Name}, 1+(len(history)-1)/maxLatencyPointCount, false
	for index, sample := range history {
		if followsGap = followsGap || sample.FollowsGap; (len(history)-1-index)%stride != 0 {
			continue
		}
		cellIndex := slices.IndexFunc(sample.Latencies, func(cell directory.CellLatency) bool { return cell.Gateway == gateway.ID })
		if cellIndex < 0 || sample.Latencies[cellIndex].Phases[phase].SampleCount == 0 {
			followsGap = true
			continue
		}
		milliseconds := 1000 * float64(max(getSeconds(sample.Latencies[cellIndex].Phases[phase]), 0))
		series.Points, followsGap = append(series.Points, chart.Point{X: getAgeMinutes(history, sample), Y: milliseconds, FollowsGap: followsGap}), false
	}
	return series
}
