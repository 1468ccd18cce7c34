package dashboard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/wire"
)

func TestCellStateShowsLostRelays(t *testing.T) {
	for _, test := range []struct {
		relayCount, silentCount, peakCount int
		expected                           string
	}{
		{100, 100, 100, "no relays"},
		{100, 50, 50, "lost 50 of 100 relays"},
		{60, 0, 100, "lost 40 of 100 relays"},
		{95, 3, 100, "ready"},
		{2, 0, 3, "ready"},
		{5, 0, 0, "ready"},
	} {
		cell := discovery.CellSummary{RelayCount: test.relayCount, Health: discovery.CellHealth{SilentRelayCount: test.silentCount, PeakRelayCount: test.peakCount}}
		if state := describeCell(cell, false); state != test.expected {
			t.Errorf("%+v gave the state %q", test, state)
		}
	}
}

func TestUserRowNamesEachLimit(t *testing.T) {
	for _, limit := range discovery.Limits {
		table := BuildUserTable("", &identity.Manifest{}, []discovery.UserReport{{Diagnosis: discovery.Diagnosis{Limit: limit}}})
		if row := table.Rows[0]; len(row) != len(table.Columns) || !strings.HasPrefix(row[slices.Index(table.Columns, "limited by (1 min)")], string(limit)) {
			t.Errorf("the row of the limit %q is %q", limit, row)
		}
	}
}

func TestLatencyChartsOfALargeFleet(t *testing.T) {
	const cellCount = 120
	manifest, history := &identity.Manifest{}, make([]directory.Status, 900)
	var cells []directory.CellLatency
	for id := wire.GatewayID(1); id <= cellCount; id++ {
		manifest.Gateways = append(manifest.Gateways, identity.GatewayEntry{ID: id, Name: fmt.Sprint(`"<`, id)})
		percentiles := latency.Percentiles{SampleCount: 1, P50Seconds: 0.25, P99Seconds: float32(id)}
		cells = append(cells, directory.CellLatency{Gateway: id, Phases: [...]latency.Percentiles{{}, percentiles, percentiles}})
	}
	for index := range history {
		history[index] = directory.Status{Time: time.Unix(2*int64(index), 0), Latencies: cells}
	}
	charts := buildLatencyCharts(selectCells(manifest, history, nil), history)
	series := charts[2*latency.Delivery+1].Series
	if points := series[0].Points; len(series) != maxPlottedCellCount || len(points) != maxLatencyPointCount || points[0].Y != 113_000 || points[len(points)-1].X != 0 {
		t.Errorf("the p99 has %d series, and the first is %v", len(series), series[0])
	}
	if median, empty := charts[2*latency.Delivery].Series[0].Points[0].Y, charts[2*latency.Connect].Series[0].Points; median != 250 || len(empty) > 0 {
		t.Errorf("the p50 is %v ms, expected 250, and a phase without samples has %d points", median, len(empty))
	}
	if selected := selectCells(manifest, history, []string{`"<7`, "unknown"}); len(selected) != 1 || selected[0].ID != 7 {
		t.Errorf("the selection is %v, expected gateway 7", selected)
	}
	if content := renderLatency(manifest, directory.Status{}, history, nil); strings.Contains(content, `"<1`) || len(content) > 200_000 {
		t.Errorf("the section has an unescaped name, or too many bytes: %d", len(content))
	}
}
