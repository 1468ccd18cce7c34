package population

import (
	"testing"

	"lirra.example/lirra/internal/sender"
)

func TestEmbeddedCountersKeepTheirNames(t *testing.T) {
	var counters sender.Counters
	counters.Transport.BrokenFlows, counters.Transport.SentBytes = 1, 2
	values := map[string]float64{}
	VisitCounters("sender", counters, func(name string, value float64) { values[name] = value })
	if values["sender.transport.broken_flows"] != 1 || values["sender.transport.sent_bytes"] != 2 {
		t.Errorf("expected broken_flows 1 and sent_bytes 2 in %v", values)
	}
}
