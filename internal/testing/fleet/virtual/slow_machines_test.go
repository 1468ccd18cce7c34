package virtual

import "testing"

func TestResultWithSlowMachinesIsIndependentOfThreadCount(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, "every-slow-key")
	config.Regions = placeNodes(config.Scenario, 2, 1)
	evaluated, expected := evaluateRun(t, config)
	for _, name := range []string{"slow_gateway.limited", "shared_link.shallow", "shared_link.deep"} {
		if !evaluated.Passed || evaluated.Summary.Counters[name+".accepted_bytes"] == 0 {
			t.Errorf("a promise failed, or %s accepted no datagram: %s", name, expected)
		}
	}
	config.ThreadCount = 3
	if _, actual := evaluateRun(t, config); actual != expected {
		t.Fatalf("result on 3 threads:\n%s\nexpected:\n%s", actual, expected)
	}
}
