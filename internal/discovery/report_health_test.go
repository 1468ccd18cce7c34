package discovery

import (
	"bytes"
	"testing"
	"time"

	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/machine"
)

func TestFeedIgnoresHealth(t *testing.T) {
	feed, summary := NewSummaryFeed(), CellSummary{Gateway: 1}
	feed.Publish(machine.Time(time.Hour), []CellSummary{summary})
	cursor := feed.version
	summary.Health = CellHealth{Latency: [latency.PhaseCount]latency.Percentiles{{SampleCount: 1, P50Seconds: 0.5, P99Seconds: 2}}, SilentRelayCount: 3, PeakRelayCount: 4}
	feed.Publish(machine.Time(2*time.Hour), []CellSummary{summary})
	if actual, expected := feed.AppendUpdate(nil, cursor, summary), feed.AppendUpdate(nil, feed.version, CellSummary{Gateway: 1}); !bytes.Equal(actual, expected) {
		t.Errorf("the update after a change of Health is %x, expected %x", actual, expected)
	}
	encoded, _ := CellTable{Summary: summary}.Encode()
	if table, err := ParseCellTable(encoded); err != nil || table.Summary != summary {
		t.Errorf("the pushed summary is %+v with the error %v, expected %+v", table.Summary, err, summary)
	}
}
