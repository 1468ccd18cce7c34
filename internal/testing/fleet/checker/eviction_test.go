package checker

import "testing"

func TestIncidentListsFirstAndOffendingBursts(t *testing.T) {
	var interval dropInterval
	interval.addToBursts(Drop{WireBytes: 1000, Gateway: 1}, false)
	interval.addToBursts(Drop{WireBytes: 200, Gateway: 1}, false)
	for _, seconds := range []float64{20, 30} {
		interval.lastDropS = seconds
		interval.addToBursts(Drop{WireBytes: 5000, Gateway: 2, IsToUser: true}, true)
		interval.lastExcessS = seconds
	}
	if actual, expected := interval.formatBursts(), "+0.00 s 2/1200 B to gateway 1, +20.00 s 1/5000 B from gateway 2 (excess)"; actual != expected {
		t.Errorf("bursts = %q, expected %q", actual, expected)
	}
}
