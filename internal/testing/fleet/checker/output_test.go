package checker

import (
	"fmt"
	"slices"
	"testing"
)

func TestBrokenFlowsDoNotDisplaceAViolation(t *testing.T) {
	const violation = "stall at 500.000 s: no upload progress"
	var merged Output
	for index := range 2 * maxMessageCount {
		merged.Merge(&Output{Incidents: []string{fmt.Sprintf("broken flow at %d.000 s: reset", index)}})
	}
	merged.Merge(&Output{Incidents: []string{violation}})
	if len(merged.Incidents) != maxMessageCount+1 || !slices.Contains(merged.Incidents, violation) {
		t.Errorf("incidents = %q, expected %d broken flows and %q", merged.Incidents, maxMessageCount, violation)
	}
}
